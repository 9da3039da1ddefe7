# A key that was revoked after a rollback stayed an operator's

**Found by** a model, testing the core.

**How it showed.** Every data directory was put back from a copy, and the service reopened with its alarm. An operator's key was then rotated. The old key
still read everything, and the next lossless recovery listed it again and dropped the new one.

**Cause.** The [note of the operators](operator-keys.md) lies beside the key, and never moves back within an identity. The lost history had changed the
operators at a later seqno, so its note outranked all that the ledger said until it had grown that far.

**Fix.** A node that is being cleared has all that is committed. A note from beyond that is of a lost history, so it is replaced before the node says `open`.
If its keys differ, an alarm says so, since the rollback may have undone a revocation.

**What is left,** by reading. A spare that stays down from the rollback until a recovery still has the old note, and nothing in a note shows which history it is of.

**Cost.** None but that one write.

**Test.** `test_a_key_that_is_revoked_after_every_disk_went_back_stays_out`, in `field/test_old_services.py`.
