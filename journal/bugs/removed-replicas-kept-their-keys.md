# Removed replicas kept their keys

**Found by** models, testing removals and the operator's tools.

**Cause.** Only a running ledger of the current identity could hear a dismissal, and the others sent one only by that identity's rosters.

| it came back with | fix |
| --- | --- |
| an empty disk | It asks for the rosters, and verifies them from its certificate. It has no history to hand over |
| an earlier certificate | The replicas also dismiss those that earlier identities removed, once a majority has all history. It believes the successor's replicas that it has verified |
| a certificate from 0.1.0 | It erases the service key once the voters of its own log turn it away, and one says that it is unlisted. It erases its own key and exits once a majority of those voters have each dismissed it |
| a recovery that came while it still voted | The ledger records who removed it, so the successor's replicas dismiss it. It takes a majority of their verified roster, and first compares its log with their ledger |

**Tried and dropped.** Looking at the disk before each question failed in 2 of 20 runs: the replica had just fetched the ledger's beginning. It now looks once, at its start.

**What is left.** One with an alarm stays, since it may be the only witness of a loss. The last two rows need a removal in format 4, and a replica that still has its disk and its certificate.

**Cost.** Every replica calls each removed one every 5 s, after recoveries too. A removed replica whose data disk is not mounted erases its keys as an emptied one does.

**Tests.** `test_a_removed_replica_erases_its_keys_whatever_it_returns_with`, `test_a_removed_replica_of_0_1_0_erases_its_keys`, `test_a_removed_replica_that_still_voted_at_a_recovery_erases_its_keys`.
