# After a recovery, the balances were in the archive alone

**Found by** a model, testing recoveries. Under a disk budget every disk was lost, and the archive ended on a sealed segment. The new replicas opened with no snapshot
and no segment, and refused a backup. With the archive lost too, their next restart found no state.

**Cause.** A recovery copies nothing that the archive holds, since its opening writes a snapshot. With no transaction after the last cut it writes none, and under a budget nothing else fetches those files.

**Fix.** In that case a recovery keeps what it restored from, as any start does. That alone failed the test: the archive's newest snapshot was of the last cut, and its
evidence was in the lost part, so the new identity did not endorse it. The recovery then restores again without it.

**Cost.** Such a recovery may restore twice, and waits for the copy of a snapshot and the segments after it. This was not timed.

**What the first fix broke.** With `--full-replay` it copied every segment, which filled the disks behind the fence. A model found that, attacking it. What is kept is now what a
plain start would use, whichever way the operator chose. Rot in a segment that only this copy reads also failed every run; now the replica logs that, and goes on.
From an old snapshot the copy could still fill a small disk, so one that fails is removed again.

**Not fixed.** With no sound snapshot and more than four segments, nothing is copied. That needs a snapshot of a cut that has no evidence; it was not tried, and that case is expected to fail.
So is a backup before the next snapshot, where the state was kept as a snapshot and slices: a backup wants unbroken segments.

**Test.** `field/archive/test_budget_after_a_recovery.py`.
