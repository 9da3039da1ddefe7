# `apply` succeeded while only a removed replica had some history

**Found by** a model, testing the operator's tools.

**How it showed.** A replica that alone had old history was struck from the file, and fell silent. If a recovery came in between, or the certificate was 0.1.0's, `kedge apply` exited 0. The operator would then give up the only copy.

**Cause.** It waited only for those that the leader called `leaving`. That list is empty in a new epoch, and where there is no roster. It also skipped a leaver that the folder did not know.

**Fix.** It waits as `replica remove` does, for each replica that the leader, the earlier directory or `operator.toml` has and that no longer votes. Where the replicas do not watch for the hand-over, a majority must have all history.

That left a replica which `replica remove` had already filed under `[[removed]]`. So the ledger now keeps each replica that an operator removes, and the leader records `handed_over` once the others have its history. `leaving` names the rest, in every later epoch. Without that record, a hole in the history would have made every replica that ever left leave again.

**A second cause.** Our first version made an older test fail. Until a new epoch had sealed a segment, a hand-over was asked to reach seqno 0, and so was done at once. It now reaches the end of the earlier epochs. That had also told earlier identities' removed replicas to erase their keys too soon.

**Tried and dropped.** Waiting for all under `[[removed]]`: that list also has the machines lost in a disaster, so a ledger with a hole could never apply again. A recovery that leaves a dead replica out gives its disk up, as `--force` does. The ledger knows no removal from before format 4.

**Cost.** One more transaction for each removal. If the history is lost for good, `apply` refuses until `replica remove --force` gives the replica up.

**Test.** `test_apply_waits_for_the_history_of_a_replica_that_the_others_do_not_watch` and the two after it, in `field/membership/test_handovers.py`.
