# A drill passed a copy with a cut segment before a gap

**Found by** a model, testing the operator's tools.

**How it showed.** A backup had a gap, as under a disk budget. In a copy of it an older segment was empty, or cut in half. `rehearse` exited 0.

**Cause.** The drill looked only at the segments from the seqno at which the backup says that it is unbroken.

**Fix.** Each older segment of which the backup has a file must be whole in some place.

**Cost.** A small read for each. A lost branch's file that is cut short there fails the drill too, until it is put back or removed.

**What remains.** An older file that a copy lacks altogether looks like one that the backup never had, and is only warned of. The backup would have to note its gaps; that was not tried.

**Test.** `test_a_copy_that_cut_a_segment_before_the_gap_fails_the_drill`, which fails without the fix.
