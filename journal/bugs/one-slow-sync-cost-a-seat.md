# One slow sync cost a sound replica its seat

**Found by** `test_replicas_that_were_only_out_of_reach_rejoin_as_spares_and_erase_their_key`, which failed once on starved cores with uneven syncs.

**Cause.** A node shows that it can write before it reports. An unattended run waited 250 ms for reports, and then seated a spare in
the place of the very replica that ran it. Nothing was lost.

**Fix.** A replica that shows signs of life gets 2 s.

**Cost.** A live replica whose disk hangs delays an unattended recovery by 1.75 s more.

**Test.** `test_a_replica_with_slow_syncs_keeps_its_seat`, which fails without the fix.
