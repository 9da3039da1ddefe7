# A stale leader refused a change for good

**Found by** a model, reading the code.

**How it showed.** A leader that had lost a needed site answered `change_refused`, although a recovery there could have gone on with other replicas.

**Cause.** The executor's refusals wait as a read does. Those of the leader's own checks, on removals, keys and stops, were sent at once.

**Fix.** Every refusal of a change waits until the log that it was judged by is released, and the leader is confirmed. Otherwise the caller gets `no_leader`, with the reason.

**Cost.** One round trip for each refusal.

**Test.** `test_a_leader_that_may_have_been_replaced_refuses_no_change_for_good`, in `field/availability/test_lowering_sites.py`.
