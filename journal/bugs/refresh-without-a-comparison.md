# A refresh went ahead where it could not compare

**Found by** a model, attacking the fixes to the operator's tools.

**How it showed.** After a loss or a rollback, a replica under a disk budget had dropped the segment that would show the backup to hold
another branch. The refresh went ahead, and removed the lost branch's snapshots.

**Cause.** "Cannot tell" was taken for "holds it". The backup's unbroken history was also judged by names, which a lost branch's files fit.

**Fix.** Where the roots cannot be compared, the replica's links are: a recovery that may have dropped what the backup has as committed
refuses the refresh. A rollback leaves no link, so nothing is destroyed either way: the unbroken history is followed by roots, and
the newest snapshot of each stretch before it stays.

A model that attacked this found two faults in it. Every snapshot before a gap stayed, so a backup under a budget grew by nine with each
refresh. And a segment that had rotted in the backup passed for a gap, which the backup then noted, so that drills passed. Such a segment
is now copied again, or named. [So is rot in its body](rot-in-a-backup.md).

The seeded test of refreshes, once it had budgets and kills, found that a refresh which was killed between a log beyond a gap and its
snapshot left a backup that served no recovery. Snapshots now go first.

**Considered.** Refusing whenever it cannot compare would stop the nightly backups of every replica whose budget is under a day's payments.

**Cost.** A refresh reads each sealed segment's summary once, and a backup with gaps keeps a snapshot for each.

**Tests.** `field/backups/test_backup_refresh.py`, `field/backups/test_backup_storm.py`.

## A rival of the same epoch

**Found by** a model reading the guard. The operators went back to an earlier certificate, so the backup and the replica both had an epoch 1.
The replica lacked the segment to compare, no link was of a later epoch, and the refresh went ahead. The replica's identity of the backup's
epoch must now be the backup's own. It costs nothing. `test_a_backup_of_an_abandoned_identity_is_not_refreshed_from_its_rival` failed first.

A refresh onto a full disk has its own test, `field/backups/test_backup_full_disk.py`. It fails on 0.3.0, which left a backup that no drill took.
