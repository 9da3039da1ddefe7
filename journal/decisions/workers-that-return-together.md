# Workers that return together

**Problem.** After a recovery, a hundred `kedge pay` of one bank began together on four cores, with the old certificate and 30 ms from every node. In three runs 0, 1 and 8 of them paid within 20 s.

**The wrong guess.** Each asked a keeper 25 times a second and verified its lineage again, and used seven times its usual processor time. That was the effect. A trace showed that the replicas did not answer.

**Cause.** A bank has two turns at a node for its checkpoints, and two for its look-ups. A turn was held while the replica confirmed with the others that it was current. So a bank got about twenty answers a second. A client that waited 2 s took the node for silent, connected again, and joined the queue's end.

All figures are from a debug build, on a machine with a load of 50 to 600 on 32 cores, so they vary a good deal.

| change, by itself | result |
| --- | --- |
| The turn is taken after the confirmation | 100 of 100 paid, in 3.0 s, with the old client |
| The client verifies a lineage once, and backs off when its timers fire late | 23 of 100 with the old replica. With the new one and 300 workers, 10 and 44 s against the old client's 13 and 31. **Dropped:** the link was full, and the timers did not show it |
| The client verifies a lineage once, backs off when three handshakes in a row are slow, and asks the keepers less after news of a successor | 300 workers took 58, 18 and 13 s, against 70 (161 paid), 35 and 13. A hundred Python workers took 11 s against 13, in one run |

The first and the last are kept. The last one's parts were not measured apart. A thousand workers were not tried.

**One bank alone.** Old and new clients waited through the same unattended recovery, three of each, in ten runs. Their medians differed by at most 0.05 s in Rust, and by -0.14 to +0.11 s in Python. A Python folder's very first call takes one more round trip, for [another reason](../bugs/first-checkpoint-was-lost.md).

That comparison first showed the new Rust client up to 0.5 s later. The likely cause: a look-up had become a read, and a read avoids a node that has refused it, even for a dark one. It now does so only while the other node gives signs of life, and the difference went.

**Tests.** `field/following/test_workers.py`, and the one in `crates/client/src/pace.rs`.
