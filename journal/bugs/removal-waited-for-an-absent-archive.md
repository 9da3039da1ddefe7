# Under a disk budget, a removal waited for an absent archive, with nothing to hand over

**Found by** a model, testing the fixes to archiving. It came with [the stricter hand-over](hand-over-counted-a-lost-archive.md).

**How it showed.** The archive was unmounted. `kedge replica remove` waited, though the others had every segment that the leaver had.

**Cause.** Without its archive a replica misses all that it has dropped. It then said that it was still verifying its disk, which might
so hold all history.

**Fix.** What it has left to the archive, and knows to be absent from its disk, does not count as still to be verified there. What those
that stay must have is unchanged.

**Limits.** A leaver that is dead, or has a segment that the others have dropped, still waits for the archive. The command then says
that the archive is failing, which `field/membership/test_waits.py` shows.

**Cost.** None known.

**Test.** `test_a_replica_with_nothing_to_hand_over_leaves_while_the_archive_is_away`.
