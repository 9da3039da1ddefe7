# No roll call succeeded on slow disks

**Found by** a model, testing the core: with syncs of 600 ms, payments flowed, but after a crash the service never reopened. Four tests
then failed in the same way on a machine whose disk was saturated, each in a recovery, which opens its epoch by a roll call.

**Cause.** A vote takes five syncs. A promise had 3 s to be stored, and a permit lapsed after 2 s, in which the candidate had to store
its own vote. After 4 s without a roll call, the others passed the candidate over.

**Fix.** All three wait longer by three times what this replica's own last vote took, up to 20 s. No rule changes: the model has no
clock, and its permits never lapse.

**Not chosen.** To double the limits after each failure would also serve when only another replica's disk is slow. It needs about four
failed roll calls first, which is most of the minute that a recovery waits.

**Still open.** If the roll call needs a replica whose disk is much slower than the others', it can fail as before.

**Cost.** A roll call whose candidate dies is repeated later by the same margin: milliseconds on a sound disk.

**Test.** `test_the_service_reopens_on_slow_disks_after_a_crash` stayed closed for 90 s without the fix, and takes 16 s with it.
