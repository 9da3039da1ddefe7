# A test's mirror had no gap yet

**Found by** `test_every_disk_is_replaced_in_turn`, which once waited in vain for the alarm about a hole.

**Cause.** The set-up restarts a mirror with no room, so that its history has a gap. A replica offered it an older snapshot, so it
fetched everything, and the disaster came before it had trimmed that. The recovery rightly left no hole.

**Fix.** The rig waits until the gap is there. No assertion changed, and it costs nothing.
