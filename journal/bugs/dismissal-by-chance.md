# A removed replica that restarted left only by chance

`test_a_replica_that_restarts_as_it_is_removed_erases_its_keys` once waited 90 s in vain, in its case with a recovery.

**A wrong guess.** The replica had died 20 ms after the recovery opened, so it might have lacked the new identity's first roster. But the
opening holds that roster, and 400 seeds that killed a replica in the first 200 ms all passed.

**The cause** showed in the times of 152 runs that passed: from its start to its exit the replica took 8.5 s at the median, and 29 s at most.
So it refused most dismissals. It heeds one only if another replica turns it away just then. A stranger is told why only in answer to
a connection's first call, and the connection then lingers for 200 ms. A replica that has restarted calls the roll all the while on the same
connections, and nearly always made that first call. The word comes every five seconds in the end, so 90 s held about 20 tries. The recovery
played no part: `test_a_replica_that_crashes_between_its_answer_and_the_erasure_is_told_again` failed once in the same way.

**The fix.** That question is asked on connections of its own. The same one decides whether a removed newcomer gives up the service key.
Answering each of a stranger's calls would have meant reading its frames, and closing at once can reset the connection before the answer is read.

`a_replica_that_restarts_after_its_removal_leaves_at_the_first_word` failed in 3 of its 8 seeds without the fix. With it, 20 real
replicas took 0.5 s at the median, and 1.3 s at most.

**What is left.** A removed replica that comes back with an empty disk, or an earlier certificate, runs no consensus under the identity,
and so hears no dismissal. The runbook says to destroy its keys.
