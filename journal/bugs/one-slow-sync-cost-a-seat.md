# One slow sync cost a sound replica its seat

**Found by** `test_replicas_that_were_only_out_of_reach_rejoin_as_spares_and_erase_their_key`, which failed once on starved cores with uneven syncs.

**Cause.** A node shows that it can write before it reports. An unattended run waited 250 ms for reports, and then seated a spare in
the place of the very replica that ran it. Nothing was lost.

**Fix.** A replica gets 2 s, unless it is found dark. A first fix waited only for one that had shown a sign of life, which on a
standing connection can take longer than 250 ms: 4 of 20 runs on real processes still lost the seat.

**Cost.** A live replica whose disk hangs delays an unattended recovery by 1.75 s more.

**Test.** The simulation's `a_replica_with_a_slow_disk_keeps_its_seat`, which fails without the fix.
