# A replica that missed the archive's move hid it

**Found by** a model, testing the operator's tools.

**How it showed.** One of five replicas crashed before its turn in a move. The others were later destroyed, and it was started, as the runbook says. With an old copy of the operator's folder, the recovery offered a loss, kept 2,524 of 5,524 archived payments, and never named the new place.

**Cause.** The survivor uploaded its last entries to the old place. Any newer run voided the note of the move, and nobody was left to write it again.

**Fix.** The note holds until it is withdrawn or deleted, an operator vouches for the place, or a later epoch uploads there. A second tester showed that a survivor which had ever moved before then withdrew it itself. So a node now withdraws only a note of a place where it has been.

**Two more ways were left,** and each had a test that failed.

*A missed move back.* The survivor has been in the place that the note names, so it withdrew the note. Now each node notes its last move: the epoch and the seqno that it had at that start,
and its own count. The note carries the latest mover's, and only a node whose move is no earlier withdraws it. The ledger's growth is the count that all nodes share, so it needs no new leaf.

*A seat in a recovery.* The survivor uploaded the new epoch to the old place, which ended the note, and the new machines knew of no move. Now a replica reads the note before its first run of an epoch.
If the note is of an earlier epoch and a voter has another archive, the replica renews it first. It lets the run end the note only once a majority of voters has answered and none is elsewhere.
A voter that is heard later has the note renewed within 5 s. A replica that is closed or stopping can ask nobody, so it uploads nothing past such a note, and says why.

**Tried in vain.** At first no upload ended the note. After a recovery through keepers had reopened on the old place, the next one was then sent to the new place, and kept 17 of 117 payments.

**Weighed and dropped.** The note could say how far the movers had come, but they would have to rewrite it for ever.

Renewing was first dropped on paper: a survivor uploads before it hears its peers, and waiting for them would leave a note that sends a recovery to an abandoned place.
But it need only wait for a majority, which any service that pays has, and it uploads nothing meanwhile. So the old place never holds payments under a note that is wrong.

The archive's place could be in the ledger. But operators move an archive by editing each node's file, so either that procedure breaks, or a leader writes the place from its own file, and the leader may be the survivor.

**Limits.** A majority that missed the move, and is lost before it hears any other voter, still ends the note. A replica that missed a move back also writes a note in the current place, until a mover withdraws it.
Both places then refuse. A node of 0.5.0 cannot read the longer note, so it refuses that place, or writes its own note over it.

**Cost.** A clone that is given an archive of its own leaves the note in the real one. Drills and a recovery from that archive then refuse until the note is deleted, as their message says.

**Tests.** `test_a_replica_that_missed_the_move_does_not_hide_it`, `test_a_replica_that_missed_a_second_move_does_not_hide_it`, `test_a_seated_survivor_that_missed_the_move_does_not_hide_it`, and `crates/history/tests/history/moves.rs`.
