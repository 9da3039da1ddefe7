# Rot that a restore skips was not made up from a mirror

**Found by** a model, attacking [the filling of holes](holes-that-a-mirror-could-fill.md).

**How it showed.** Every replica was lost, and one byte had rotted in an archived segment before the snapshot that the recovery started from. A running
mirror held the same entries. The dry run gave no warning, and the run only `history_unread`. Those 500 payments then gave 503, with an alarm. Balances were right.
With the file deleted instead, the recovery filled the hole from the mirror.

**Cause.** Gaps were found by the segments' names, unless the restore itself failed on one. Once open, replicas refill only from each other and the archive.

**Fix.** While it rehearses a history from files, the holder lists the mirrors' logs, and reads whole each sealed segment that one of them covers. One with no sound
copy is sealed again from the mirror's log, by the code that fills a gap in the identity before, and kept if it leads to the proved root. The new replicas then
mend the archive. Doing it after the opening would cost no time, but a mirror soon deletes log that it believes the archive to hold.

**Cost.** A recovery from files, and its dry run, each list every mirror that answered, and read what their logs cover: about a minute of payments
while the archive keeps up, and 2^25 transactions at most. That runs beside the rehearsal's restore. It was not timed.

**Test.** `test_a_rotted_segment_that_the_restore_skips_is_taken_from_the_mirror` in `field/mirrors/test_holes_and_mirrors.py`.
