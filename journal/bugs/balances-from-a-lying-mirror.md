# A mirror that has been taken over gives its readers any balance

**Open. Found by** a model, checking the manual's limits for a proof. This one had none.

**How it shows.** A server with an admitted mirror's key passes on the service's word that it is admitted, and changes the balance. The client returns that balance.

**Cause.** The service signs transactions, and the state only at a snapshot. So nothing that a mirror can show proves a balance between two snapshots.

**Fix.** None has been tried. A client could confirm each balance at a replica, which ends the use of mirrors for those reads. Or each block could sign a root of the state, which takes a new format and work on every payment.

**Test.** `test_a_mirror_that_has_been_taken_over_gives_no_false_balance`, marked as a known issue.
