# A copy that was cut between two open segments passed for whole

**Found by** a test that failed once, when its backup happened to come before a seal.

**How it showed.** `kedge lost` listed 2,000 of 2,500 payments, and exited 0. The backup had two open segments, and the test had
removed the second and the `reach` note, as an interrupted `kedge backup` leaves it.

**Cause.** A copy that ends in a sealed segment was refused, since an open one must follow. One that ends in a full segment which
was not yet sealed was not, by `lost`, `rehearse`, `inspect` or `audit`. Nor did `lost` mind a copy that ends in the middle of an entry.

**Wrong guess.** That readers missed the second segment of a whole backup. All of them read both.

**Fix.** A copy may end in a full segment only if its `reach` note names that very seqno. For `lost`, so may one that ends in the middle of an entry.
A node's own directory is exempt, since a crash leaves both. A recovery from such a copy always recorded a loss, and is unchanged.

**Not chosen.** To write the newest segment first shows the cut as a gap. But an interrupted refresh would then hide the old log from a recovery.

**Limit.** With no note, a copy that was cut exactly between two entries still looks whole.

**Test.** `test_part_of_the_backup_does_not_pass_for_all`, which fails without the fix.
