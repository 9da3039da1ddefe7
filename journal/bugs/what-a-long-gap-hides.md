# A long gap hid more than was said

**Found by** a model, testing the operator's tools.

**How it showed.** A backup lacked four or more segments in a row. The drill and the recovery named only those as unreadable. The sound
segments before them then gave 503 too.

**Cause.** A segment is proved under today's root by hashes of all that follows it. A manifest repeats those of three segments, so a longer
gap can take the only copy. The warning went by names.

**Fix.** Where there is a gap, the warning tries to prove the last segment before it, and names that stretch if it cannot.

**Cost.** One descent for each of up to eight gaps, in a drill or a recovery that has any.

**Still open.** Those segments cannot be read. Where the gap lies between a backup and a mirror that began from a snapshot, no machine that is
left ever had the hashes, so nothing can tie them to the root; and a retired key's signature shows nothing. Where a disk budget made
the gap, a replica could keep the ranges of what it drops, for the backup to copy and the new replicas to fetch. That was not tried.

**Tests.** `field/archive/test_long_gaps.py`.
