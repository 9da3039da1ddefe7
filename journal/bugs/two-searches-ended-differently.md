# Two searches of one damaged archive ended differently

**Found by** a test, run many times on starved cores with uneven syncs.

**How it showed.** The newest run had been merged with the earlier ones, and had rot where an older run was still sound. A recovery offered seqno 319, and then refused that and offered 269.

**Cause.** A search that knows part of the log reads only the end of a run. One that does not rejected the whole run for one bad frame. So the
first search ended with the older run, and the next, which knew that much, went on to the end. For the same reason, one bad byte in the only run cost all of its blocks.

**Fix.** A damaged run, or an unconfirmed end, is read frame by frame. Where no sound run leads on, each of its entries counts that still verifies. A known log
fills a hole if a run goes on after it.

**Rejected.** Taking a damaged run's beginning before the sound runs. It may be a rival's, and would then shut out a longer, whole history.

**Cost.** None on a sound archive. Each run is checked as it is added, where all were checked together.

**Test.** `test_damage_in_a_run_costs_only_what_no_other_run_has`, and `test_a_damaged_run_does_not_make_the_archive_agree`.
