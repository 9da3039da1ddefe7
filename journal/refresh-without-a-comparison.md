# A refresh went ahead where it could not compare

**Found by** a model, attacking the fixes to the operator's tools.

**How it showed.** After a loss or a rollback, a replica under a disk budget had dropped the segment that would show the backup to hold
another branch. The refresh went ahead, and removed the lost branch's snapshots.

**Cause.** "Cannot tell" was taken for "holds it". The backup's unbroken history was also judged by names, which a lost branch's files fit.

**Fix.** Where the roots cannot be compared, the replica's links are: a recovery that may have dropped what the backup has as committed
refuses the refresh. A rollback leaves no link, so nothing is destroyed either way: the unbroken history is followed by roots, and
snapshots from before it stay.

**Considered.** Refusing whenever it cannot compare would stop the nightly backups of every replica whose budget is under a day's payments.

**Cost.** A refresh reads each sealed segment's summary once, and a backup with gaps keeps more snapshots.

**Test.** `field/test_backup_refresh.py::test_a_replica_that_lacks_the_segment_to_compare_costs_the_backup_nothing`.
