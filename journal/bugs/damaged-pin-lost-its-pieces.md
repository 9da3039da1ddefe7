# One rotted bit in a pinned snapshot cost all its pieces

**Found by** a model, testing the operator's tools.

**How it showed.** A refresh of the backup exited 0 with no warning. With the snapshot's small file put back, its pieces were gone.

**Cause.** A snapshot whose file or outline was damaged was taken to need no piece. A replica's thinning did the same.

**Fix.** A refresh removes no piece while a snapshot that stays cannot be read, and warns. A replica spares the pieces that it had when it
first saw the damage, and logs that. To spare later ones too would fill its disk.

**Cost.** Space, until the file is put back or removed.

**Tests.** `field/backups/test_pinned_snapshots.py`, and `a_pinned_snapshot_that_was_damaged_for_a_while_has_kept_its_pieces`.
