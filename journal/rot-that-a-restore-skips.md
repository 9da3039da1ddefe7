# Rot that a restore skips is not made up from a mirror

**Found** by a model, attacking [the filling of holes](holes-that-a-mirror-could-fill.md). **Not fixed,** and no fix was tried.

**How it showed.** Every replica was lost, and one byte had rotted in an archived segment before the snapshot that the recovery started from. A running
mirror held the same entries. The dry run gave no warning, and the run only `history_unread`. Those 500 payments then gave 503, with an alarm. Balances were right.
With the file deleted instead, the recovery filled the hole from the mirror.

**Cause.** Gaps are found by the segments' names, unless the restore itself fails on one. Once open, replicas refill only from each other and the archive.

**What a fix needs.** Either a recovery reads every archived segment that a mirror's log covers, which costs time before its fence, or an open replica seals a
mirror's log of an ended identity, as `seal_earlier` does for a dry run.

**Test.** `test_a_rotted_segment_that_the_restore_skips_is_taken_from_the_mirror` in `field/test_holes_and_mirrors.py`, expected to fail.
