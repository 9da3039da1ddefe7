# One failed read let a rotten backup pass its drill

**Found by** a model, failing each read of a drill in turn.

**How it showed.** A backup with rot in an old segment is refused. With one `EIO` on its note `reach`, or on its open segment, it passed with no warning.

**Cause.** The checks of a copy read both files again after the restore. They took any error for one that the restore had judged, and were left out.

**Fix.** Those errors refuse the drill. A copy with no log is still checked for rot.

**Cost.** None.

**Test.** `test_a_drill_of_a_backup` in `field/unread/`.
