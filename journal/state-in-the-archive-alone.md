# After a recovery, the balances were in the archive alone

**Found by** a model, testing recoveries. Under a disk budget every disk was lost, and the archive ended on a sealed segment. The new replicas opened with no snapshot
and no segment, and refused a backup. With the archive lost too, their next restart found no state.

**Cause.** A recovery copies nothing that the archive holds, since its opening writes a snapshot. With no transaction after the last cut it writes none, and under a budget nothing else fetches those files.

**Fix.** In that case a recovery keeps what it restored from, as any start does. That alone failed the test: the archive's newest snapshot was of the last cut, and its
evidence was in the lost part, so the new identity did not endorse it. The recovery then restores again without it. If a gap defeats that, it goes on with the first.

**Cost.** Such a recovery may restore twice, and waits for the copy of a snapshot and the segments after it; with `--full-replay`, of every segment, whatever the budget. This was not timed.

**Test.** `field/test_budget_after_a_recovery.py`.
