# A new folder dated a loss after seqno 0

**Found by** a model, testing the fixes to the clients.

**How it showed.** A folder made its first call just before a loss. Its halt named seqno 0, so the bank would reconcile all of its history.

**Cause.** A halt names only a seqno that the ledger is proved to hold, and the folder had no checkpoint from before the lost part.

**Fix.** At its first call a client asks for one proof from just before its checkpoint. That shows the roots at earlier seqnos, which it keeps with its other earlier checkpoints.

Taking the recovery's word instead would hide a rollback before the loss from a reader. A proof for each power of two back would date it more evenly, but a first call would then wait for old segments, and perhaps for the archive.

**What is left.** Those seqnos are the first one's with its lowest bits cleared. If the lost part spans the ledger's last power of two, none is kept, and the halt names 0.

**Cost.** One more request at a folder's first call, and after each acceptance.

**Test.** `test_a_halt_dates_a_loss_that_took_the_folders_first_checkpoint`. What is left is `test_a_halt_dates_a_loss_that_spans_a_power_of_two`, marked as a known issue.
