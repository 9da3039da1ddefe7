# A plan from before approvals were required lists a revoked key again

**Found by** a model, testing the operators' rights. It is open.

**How it shows.** While one operator is enough, two sign a plan to add a key. The key is added without the plan, and revoked. Approvals are then turned on, and one operator runs the old plan. The same goes for a key that one operator revoked under 0.4.0, and a plan that is run after the upgrade.

**Cause.** Only an approved plan or a reopening moves the version that a plan names.

**Not tried.** The version could move when `operators_needed` rises, and when format 4 begins. Signed policies and the nodes' notes carry it too, and earlier formats must replay as before, so that belongs in the next format. The leader could add a `reopened` today, but that leaf is to go: an intruder can make every plan lapse with it.

**Test.** `test_a_plan_from_before_approvals_lists_no_revoked_key_again`, in `field/keys/test_approved_revocations.py`, as expected to fail.
