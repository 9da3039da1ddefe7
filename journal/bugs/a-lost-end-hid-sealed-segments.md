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

**Not fixed.** If a mirror alone is left and has lost its last sealed segment, the one before is not taken either, although a backup's would be. That segment is
proved through the lost one, or through the notes in `ranges/`, which a mirror does not keep. `test_a_mirrors_lost_segment_costs_only_its_own_transactions` shows it.

**Tried and undone.** The machine that took the mirror's segments wrote the ranges in the snapshot's manifest to its own `ranges/`. That test then passed. But `test_every_disk_is_replaced_in_turn` failed twice in CI, and once in 6 runs with a
pause added: an emptied replica never became `open`. The others had verified the segments before a hole, and it could not. Most likely they had proved them through that one file, which went with its disk. A fix must spread the ranges to every member.
