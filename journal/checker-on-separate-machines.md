# The checker on separate machines

**The problem.** The checker's faults were all caused by signals and mounts on one machine. Its commands for a remote
service needed a person at each step, and knew nothing of sites, spares or approvals. A run of 20 minutes with 25 recoveries
has several hundred steps on 15 machines, and nothing may send those machines commands.

| option | why not, or what it cost |
| --- | --- |
| A person, or a script outside, runs each step | Each call takes seconds, and one that is refused shifts all later ones. |
| The machines react to what they see in the ledger | That is a channel for commands by another name, and it stalls when the service does. |
| **One fixed timetable, which each machine follows by its own clock** | Chosen. The office waits for what it can see, such as closed replicas. An overrun is not absorbed: the next fault lands in the last one's trials. |

**24 approved recoveries in ten minutes.** Losing two sites takes a minute with the rebuilding. Deleting `standing` on three to
seven disks gives the same recovery, with a loss accepted and approvals to follow, and no machine has to be prepared again.
Two of the 24 are real losses of sites.

**What the rehearsal showed** (23.6 million payments, 11 recoveries, none lost):

| symptom | first guess | cause |
| --- | --- | --- |
| The office hung after its first such recovery | a mirror had not followed | A disk without `standing` serves at once, but says `catching_up` until it has verified its history: 40 s at 11 million transactions. The office now waits for that only between waves of new disks. |
| Five acknowledgements of a loss took 9 s, so the next fault overtook them | a busy client | `/v1/recoveries` slows with each epoch: 0.1 to 0.26 s at 12 epochs, and each bank's turn took over a second just after an opening. The banks now act at once, and the recoveries are 27 s apart, not 22. |
| A bank held a "dangling" identity | a fault in following | It was a true, earlier one. That bank's trial had been overtaken, so it was a recovery behind. |
| Two emptied replicas still had the ledger | the wipe had failed | They restarted 0.1 s before the others were killed, and fetched it. All are now killed 2 s before any is emptied. |
| 2,354 pages differed from the final ledger | the upgrade had changed them | 0.1.0 has no `time`, and later releases give null. No page differed otherwise. |
| On one machine, the cut-off sites lost nothing | | A killed process's sockets deliver what they hold when the partition heals. It now heals after the recovery. |

**The judge** took 5 min 20 s for those payments on a virtual machine, with its two passes over the ledger in two processes.
Parsing 250 lines at a time in place of 10,000 takes 3.5 µs a line in place of 5.6.

**Fuzzing the clients' files** found nothing in Rust, where `serde` checks every type. The Python client took any JSON for
its state, and crashed later in 21 different ways. It now checks each field, and begins afresh as the Rust client does.
