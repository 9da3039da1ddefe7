# A dry run said that no machine answered, after 250 ms

**Found by** `test_a_rerun_drops_nothing_that_a_mirror_has_returned_with`, which failed once on a busy machine.

**Cause.** A machine is taken for dark if it is much slower than the first to answer, and that may be a mirror. A run hears the dark ones
out before it refuses. A dry run did not, even with no report at all.

**Fix.** With no report, a dry run waits for them too. One that has some reports still goes on without a machine that is 250 ms late.

**Cost.** If every machine is dark and a mirror answers, the refusal takes 15 s.

**Test.** `test_a_quick_mirror_does_not_make_every_machine_dark`, which fails without the fix.
