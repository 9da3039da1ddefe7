# A new folder dated a loss after seqno 0

**Found by** a model, testing the fixes to the clients.

**How it showed.** A folder made its first call just before a loss. Its halt named seqno 0, so the bank would reconcile all of its history.

**Cause.** A halt names only a seqno that the ledger is proved to hold, and the folder had no checkpoint from before the lost part.

**Fix.** At its first call a client asks for one proof from just before its checkpoint. That shows the roots at earlier seqnos, which it keeps with its other earlier checkpoints.

Taking the recovery's word instead would hide a rollback before the loss from a reader. A proof for each power of two back would date it more evenly, but a first call would then wait for old segments, and perhaps for the archive.

**Across a power of two.** Those seqnos are the first one's with its lowest bits cleared, so a loss that took the ledger's last power of two left none. A second proof now begins just before that power, if it is within 2^20 transactions. It reaches back to half of it.

**What is left.** A deeper loss can still be dated after 0. Only a root from before the loss can prove what was kept, and it must be fetched before the loss is known. So to date every loss, each new folder would need proofs from the whole history, and its first payment would wait for the archive.

**Cost.** One or two more requests at a folder's first call, and after each acceptance.

**Test.** `test_a_halt_dates_a_loss_that_took_the_folders_first_checkpoint`, and `test_a_halt_dates_a_loss_that_spans_a_power_of_two`.

**If that request failed.** The client went on without the roots, and never asked again. So one 503 in an election had a later loss dated from seqno 0. That failure now fails the check of the
connection, which is repeated like any other. Only `history_unread` is passed over, since no payment waits for the archive. Tests: `test_a_halt_dates_a_loss_although_the_folders_first_proof_failed`, and `a_new_folder_asks_again_for_the_roots_that_would_date_a_loss`.
