# One operator could add force to an approved removal

**Found by** a model, testing the operator's tools.

**How it showed.** Two operators approved the removal of a spare. The leader refused it, since payments would stop. One operator repeated it with `--force`, and they stopped. A resend with force also gave up a removed replica's history.

**Cause.** Force was a header of the request, and no part of the plan.

**Fix.** A forced plan is a kind of its own, with another hash, and `kedge approve` says so in words. The leader refuses force under any other plan. The resend of a plan that was carried out still succeeds, and gains no force that its plan lacks.

**What is left.** Nodes of 0.4.0 would reject a block with such an approval, so it needs format 4. Until then force is as in 0.4.0: a dead replica that holds up the upgrade may have to be forced out.

**Cost.** To force a removal that was approved without force takes a second round of approvals.

**Tests.** `test_one_operator_forces_no_removal` and `test_a_resend_adds_no_force_to_an_approved_removal`, in `field/keys/test_approved_revocations.py`, and `test_operators_force_out_a_dead_replica_that_holds_up_format_4`.
