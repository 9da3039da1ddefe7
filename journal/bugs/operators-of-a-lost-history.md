# A key that was revoked after a rollback stayed an operator's

**Found by** a model, testing the core.

**How it showed.** Every data directory was put back from a copy, and the service reopened with its alarm. An operator's key was then rotated. The old key
still read everything, and the next lossless recovery listed it again and dropped the new one.

**Cause.** The [note of the operators](../decisions/operator-keys.md) lies beside the key, and never moves back within an identity. The lost history had changed the
operators at a later seqno, so its note outranked all that the ledger said until it had grown that far.

**Fix.** `node/src/replica/lost_operators.rs`. A node that is being cleared has all that is committed, so a note from beyond that is of a lost history. If it agrees with the
ledger, it takes the ledger's seqno. Otherwise an alarm says so, and the node notes with which operators the ledger went on. Once those change, the ledger's word replaces the note.

**A first fix** replaced the note at once. Another model showed that a rotation which the rollback had lost then no longer held: the revoked key could recover, and the current one could not.

**What is left.** Where the two differ, the note is replaced up to a tenth of a second after the change. A node that is away from the rollback until after the
change keeps the old note until the ledger has outgrown it, since nothing in a note shows which history it is of. [A later fix](rollback-past-the-operators.md) leaves all of this to images of whole machines.

**Cost.** One small file, and two writes.

**Tests.** `test_a_key_that_is_revoked_after_every_disk_went_back_stays_out` and `test_a_rotation_that_every_disk_has_lost_still_holds`, in `field/rollbacks/test_old_services.py`.
