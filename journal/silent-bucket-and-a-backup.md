# A silent bucket holds up a recovery from a backup

**Found by** a model, attacking the fixes of recoveries. **Not fixed,** and no fix was tried.

**How it showed.** Every disk was lost, a backup was put back, and the S3 archive took calls and answered none. With `--without-archive` the run took 150 s to its
fence, and 208 s in all. With the bucket up it took 1.4 s. Nothing is lost.

**Cause,** by reading. The flag only waives the refusal; the search, the rehearsal and the restore still ask the archive, and each waits out the bucket's timeouts.
A folder archive fails all reads for 30 s once one is given up. A bucket has no such rule.

**Test.** `test_a_silent_bucket_holds_up_no_recovery_without_the_archive` in `field/test_bucket_listings.py`. One case is expected to fail, and the other shows the way round.
