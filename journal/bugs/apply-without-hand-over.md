# `apply` succeeded while only a removed replica had some history

**Found by** a model, testing the operator's tools.

**How it showed.** A replica that alone had old history was struck from the file, and fell silent. If a recovery came in between, or the certificate was 0.1.0's, `kedge apply` exited 0. The operator would then give up the only copy.

**Cause.** It waited only for those that the leader called `leaving`. That list is empty in a new epoch, and where there is no roster. It also skipped a leaver that the folder did not know.

**Fix.** It waits as `replica remove` does, for each replica that the leader, the earlier directory or `operator.toml` has and that no longer votes. Where the replicas do not watch for the hand-over, a majority must have all history.

A replica that is already under `[[removed]]`, and that a recovery has made the others forget, is not waited for. To wait for all of those would fail every later `apply` of a ledger that has lost history for good.

**Cost.** If the history is lost for good, `apply` refuses until `replica remove --force` has filed the replica as removed.

**Test.** `test_apply_waits_for_the_history_of_a_replica_that_the_others_do_not_watch`, in `field/membership/test_handovers.py`.
