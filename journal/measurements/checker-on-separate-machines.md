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

**What the first rehearsal showed** (23.6 million payments, 11 recoveries, none lost):

| symptom | first guess | cause |
| --- | --- | --- |
| The office hung after its first such recovery | a mirror had not followed | A disk without `standing` serves at once, but says `catching_up` until it has verified its history: 40 s at 11 million transactions. The office now waits for that only between waves of new disks. |
| Five acknowledgements of a loss took 9 s, so the next fault overtook them | a busy client | `/v1/recoveries` slows with each epoch: 0.1 to 0.26 s at 12 epochs, and each bank's turn took over a second just after an opening. The banks now act at once, and the recoveries are 27 s apart, not 22. |
| A bank held a "dangling" identity | a fault in following | It was a true, earlier one. That bank's trial had been overtaken, so it was a recovery behind. |
| Two emptied replicas still had the ledger | the wipe had failed | They restarted 0.1 s before the others were killed, and fetched it. All are now killed 2 s before any is emptied. |
| 2,354 pages differed from the final ledger | the upgrade had changed them | 0.1.0 has no `time`, and later releases give null. No page differed otherwise. |
| On one machine, the cut-off sites lost nothing | | A killed process's sockets deliver what they hold when the partition heals. It now heals after the recovery. |

**The whole run** was made once, on 6d4ee28, with 47 cores: 3 for a replica, 2 for a spare or a mirror, 4 for S3 and 8 for the office.
[The promises](earlier-figures-checker.md#what-the-checker-measured) have its figures. Offering 39,000 payments a second gave about 36,000, since some
requests are resends. The checker's code was changed between parts 1 and 2, for the second and third rows below. Shortened rehearsals, with a network
namespace for each machine, ran a few minutes ahead of it. Each of their three findings would have spoilt it.

| symptom | first guess | cause, and what was done |
| --- | --- | --- |
| In rehearsal, no Python client followed a recovery | the upgrade from 0.1.0 | Its dependencies were missing, and the docs said that Python was enough. The checker now refuses to begin. |
| In rehearsal, an emptied mirror never came back | | Every replica in its `peers` had been replaced. With the other mirror there too, it is back in about a second. |
| One of eight readers hung after the waves, and was killed by hand after 51 s | a replica could not serve that stretch | All seven served it in 0.4 s. The reader had been forked just after a call: see below. Readers are now spawned. |
| The other readers managed 90,000 transactions a second | | So all of history needs 90 s there, and the timetable has 30 to 55. It now reads a tenth, which has run only in rehearsal. |
| In rehearsal, `operator.toml` no longer parsed | | The office dropped lost machines' tables itself, and misread the new list `removed`. The commands now do that work, so that code went. |
| Two of three returning replicas raised no alarm, though `kedge lost` listed the payments | | A fault in the product. It was seen in their logs; no check looks at alarms. |

**The hang after a fork.** When the first node takes over 50 ms, the Python client checks the others in threads, which outlast the call.
On loopback that is rare: none of 15,696 children hung. With those threads forced, most that hung were in `wrap_socket`, on a new client.

| remedy | children that hung |
| --- | --- |
| none | 9 of 2,840 |
| a new `SSLContext` in the child | 25 of 4,080 |
| join the threads before the fork | 1 of 8,968 |
| wait until the system no longer lists them (chosen) | 0 of 23,464, while 3 of 816 hung beside them with no remedy |

**The judge** took 5 min 20 s for the first rehearsal's payments on a virtual machine, and 9 min for the whole run's, with its two passes over the ledger in two processes.
Parsing 250 lines at a time in place of 10,000 takes 3.5 µs a line in place of 5.6.

**Fuzzing the clients' files** found nothing in Rust, where `serde` checks every type. The Python client took any JSON for
its state, and crashed later in 21 different ways. It now checks each field, and begins afresh as the Rust client does.

## The whole timetable on one machine

The timetable had never passed whole, and read only a tenth of history. `checker/check one-machine` now plays it with a network namespace and a
loop device for each machine, and reads all of history from every replica. One machine cannot keep to the clock, so the clock stands still
while an act runs over. The version for separate machines is unchanged.

| run | result | cause |
| --- | --- | --- |
| 1 | failed | The rig: a machine booted faster than the office could see it go. A boot now takes 4 s. |
| 2, on 78759d8 | only `safeguards` failed | The product: [an empty mirror cast doubt on the operator's key](../bugs/mirror-turned-the-key-away.md). |
| 3, on a829793 | all 22 checks that it can make held | |
