# Tests dated a loss before the crash that made it

**Found by** `a_bank_that_slept_through_24_approved_recoveries_catches_up_in_one_step`, which failed 2 of 12 runs with uneven syncs.

**Cause.** Its set-up asked the leader for the commit point, and then killed every node. The service had just added a record of its own,
which the surviving log could not yet show to be committed. The recovery rightly refused that number.

**Tried in vain.** Waiting for the record that the epoch had opened. Others follow it.

**Fix.** The set-up reads the number from the surviving disk. Two files had a copy of it, and now share one. No assertion changed.
