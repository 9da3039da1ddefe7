# A replica that missed the archive's move hid it

**Found by** a model, testing the operator's tools.

**How it showed.** One of five replicas crashed before its turn in a move. The others were later destroyed, and it was started, as the runbook says. With an old copy of the operator's folder, the recovery offered a loss, kept 2,524 of 5,524 archived payments, and never named the new place.

**Cause.** The survivor uploaded its last entries to the old place. Any newer run voided the note of the move, and nobody was left to write it again.

**Fix.** The note holds until it is withdrawn or deleted, an operator vouches for the place, or a later epoch uploads there. A second tester showed that a survivor which had ever moved before then withdrew it itself. So a node now withdraws only a note of a place where it has been.

**Still open.** A survivor that missed a move *back* has been in that place. Notes would need a count of moves that all nodes share. That was not tried. And a survivor that keeps its seat in a recovery through keepers uploads the new epoch to the old place, while the new machines know of no move. The seats would have to compare their archives (`test_a_seated_survivor_that_missed_the_move_does_not_hide_it`).

**Tried in vain.** At first no upload ended the note. After a recovery through keepers had reopened on the old place, the next one was then sent to the new place, and kept 17 of 117 payments.

**Weighed and dropped.** The note could say how far the movers had come, but they would have to rewrite it for ever.

A survivor could renew the note while its peers use the new place. But it uploads the new epoch before it hears them, and to wait for them would leave a note that sends a recovery to an abandoned place.
Either window loses payments, so the archive's place should be in the ledger. This was reasoned, and not built.

**Cost.** A clone that is given an archive of its own leaves the note in the real one. Drills and a recovery from that archive then refuse until the note is deleted, as their message says.

**Tests.** `test_a_replica_that_missed_the_move_does_not_hide_it`, and `test_a_replica_that_missed_a_second_move_does_not_hide_it`, whose move back is expected to fail.
