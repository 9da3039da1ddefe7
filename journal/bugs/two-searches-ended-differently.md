# Two searches of one damaged archive ended differently

**Found by** a test, run many times on starved cores with uneven syncs.

**How it showed.** The newest run had been merged with the earlier ones, and had rot where an older run was still sound. A recovery offered seqno 319, and then refused that and offered 269.

**Cause.** Not proved. A search that knows part of the log reads only the end of a run, and one that does not rejects the whole run.

**Fix.** None yet.

**Test.** `test_a_damaged_run_does_not_make_the_archive_agree`, which excuses that refusal in that scene alone.
