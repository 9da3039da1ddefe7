# The rerun of an older plan raced with the identity that it had published

**Found by** a model, running `test_a_rerun_finishes_a_plan_from_before_an_unattended_recovery[publish]` on starved cores.

**How it showed.** A plan was approved, the service recovered by itself, and the plan's run was killed after it had published. The rerun's look let the new replicas open. Its fence came a moment
later, and was refused with `not_approved`. The service was open, but nobody reported the recovery or brought the operator's files up to date.

**Cause.** A rerun opens what its first run published, and does not fence it. But it knew itself only by a plan for the identity with which that run had begun, and this plan was for an earlier one.

**Fix.** It also knows itself by the plan's hash, which the operator's folder keeps with the unreported recovery.

**Still open: a run that was killed after its record.** The rerun publishes that successor, and then recovers from it, since it lacks what the minter gave. With `recover_after`, the successor's
replicas follow the keepers by themselves. If they open before the rerun's fence, they refuse it, as the plan is used. The rerun used to wait 1 s there, which made that likely, and no longer does. The race remains.

**Cost.** None. **Test.** That test now also requires the rerun to open the identity that was published. After the record, it excuses that one refusal.
