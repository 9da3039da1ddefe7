# A damaged open segment hid the sealed ones before it

**Found by** a model, testing recoveries from damaged sources.

**How it showed.** The only disk, or the only mirror, had a bad bit in the head of its open segment. Beside an old backup, a recovery kept 310 of 2,317 seqnos.
A mirror gave nothing either if that file was deleted, or if the segment before it was.

**Cause.** A disk's names are listed only from where its log begins, and were not listed again when that log was of no use. A mirror's sealed
segments were reached only through the head of the file after them.

**Fix.** A disk without a usable log has all of its names listed. A mirror's walk goes on with the newest sealed segment that it has not read, and
the mirror reports that segment's signed end if it has no later one.

**Cost.** A merge always lists a mirror's sealed segments.

**Test.** `field/recovery/test_damaged_ends.py`.

## A mirror's lost last segment cost the one before

If a mirror alone was left and had lost its last sealed segment, the one before was not taken either. That one is proved through the Merkle range of the lost one. A replica
copies such ranges to `ranges/`, and a mirror does not. But the manifest of its snapshot has the last four, so the machine that takes the mirror's segments first writes those to its own `ranges/`.

**Cost.** One small file. **Test.** `test_a_mirrors_lost_segment_costs_only_its_own_transactions`.
