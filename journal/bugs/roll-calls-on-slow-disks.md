# No roll call succeeded on slow disks

**Found by** a model, testing the core: with syncs of 600 ms, payments flowed, but after a crash the service never reopened. Four tests
then failed in the same way on a machine whose disk was saturated, each in a recovery, which opens its epoch by a roll call.

**Cause.** A vote takes five syncs. A promise had 3 s to be stored, and a permit lapsed after 2 s, in which the candidate had to store
its own vote. After 4 s without a roll call, the others passed the candidate over.

**Fix.** All three wait longer by three times what this replica's own last vote took, up to 20 s. No rule changes: the model has no
clock, and its permits never lapse.

**Not chosen.** To double the limits after each failure would also serve when only another replica's disk is slow. It needs about four
failed roll calls first, which is most of the minute that a recovery waits.

**One slow disk.** A replica's own votes say nothing of another's disk, so one needed replica with syncs of a second still kept the service closed. The
candidate now waits for a promise while that replica answers the roll, and repeats its permits while it stores its own vote. A replica that is
storing a promise says that a roll call is under way. A repeated permit is only a duplicate message.

**Cost.** A roll call whose candidate dies is repeated later by the same margin: milliseconds on a sound disk.

**Test.** `test_the_service_reopens_on_slow_disks_after_a_crash` stayed closed for 90 s without the fix, and takes 16 s with it. `test_the_service_reopens_although_one_needed_disk_is_slow` has the one disk.
