# The rerun of an older plan raced with the identity that it had published

**Found by** a model, running `test_a_rerun_finishes_a_plan_from_before_an_unattended_recovery[publish]` on starved cores.

**How it showed.** A plan was approved, the service recovered by itself, and the plan's run was killed after it had published. The rerun's look let the new replicas open. Its fence came a moment
later, and was refused with `not_approved`. The service was open, but nobody reported the recovery or brought the operator's files up to date.

**Cause.** A rerun opens what its first run published, and does not fence it. But it knew itself only by a plan for the identity with which that run had begun, and this plan was for an earlier one.

**Fix.** It also knows itself by the plan's hash, which the operator's folder keeps with the unreported recovery.

**A run that was killed after its record** had the same race. The rerun published that successor and then recovered from it, since it lacked what the minter gave. The command now keeps that in
`service.minted.json` before it records, so the rerun opens the successor and fences nothing. The file proves nothing: it is used only for the identity that the records name.

**Cost.** One more synced write in each recovery. **Test.** That test now also requires the rerun to open the identity that was published. `field/unattended/test_operators.py` covers the kill after the record.
