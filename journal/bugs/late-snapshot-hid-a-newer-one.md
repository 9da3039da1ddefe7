# A snapshot that was published late hid a newer one

**Found by** a model, whose test waited in vain for a replica's newest snapshot: one starved run of about 60.

**How it showed.** Two replicas had the snapshot of seqno 2,321 on disk, and their status named that of 1,820 until the next cut.

**Cause.** The evidence of several waiting cuts can be recorded in any order. Whichever snapshot was published last went into the status, and was the one whose state a replica kept for mirrors.

**Fix.** Only a newer snapshot replaces the one that is shown, or is offered to mirrors.

**Cost.** None.

**Test.** `a_snapshot_that_is_published_late_hides_no_newer_one` in `crates/local`. The test that met it no longer waits for snapshots, which it did not need.
