# A note of a clone made a recovery pass over the real archive

**Found by** a model, attacking the fix that takes a disk before an archive to which a clone has written.

**How it showed.** A clone uploaded one payment, and the real service then archived 3,200 more. Every disk was lost, and a backup was
put on one. The recovery offered the backup, and 2,200 acknowledged payments that the archive held were written off. 0.3.0 kept them.

**Cause.** Any open note of a conflict made the archive's history count as the clone's.

**Fix.** It does not if that history lacks the end of a noted run, or if another source has gone past every noted run on the same
history. The archive is still passed over for a backup from before the clone, if the clone paid nothing, if the real service has paid
nothing since, or if the noted runs are gone. The refusal then names the `--floor` that takes the archive.

**Cost.** While a conflict is noted, a search reads the noted runs.

**Test.** `field/test_disputed_archive.py`.
