# The target at 100 million accounts

**The question,** written before any machine was borrowed. On one machine, a recovery onto seven empty ones takes six times what their links need, at 10 million accounts.
Where does the time go at 100 million, from the oldest snapshot, when each machine has its own link, disk and cores? Fifteen such nodes need 100 GB of memory at rest and
seven more need as much again at their peak, so one machine cannot say.

The least that answers it is a machine for each of 7 replicas, 3 spares, 5 keepers and 7 clean machines, one for the banks and operators, and a few small ones for the archive.

## Where the time went, at 07931fd3

100 million accounts and 24 recoveries, but **27 GB of history and 45 million ids, not 200 GB**, so that the first figures came early. Format 4, with no signed orders.
Every replica and spare falls silent, with two keepers. Seconds from the operators' first command. Every run passed its audit, and no bank halted.

**The limit is 6.3 s:** 19 bytes an account through a link of 300 MB/s. A machine took in 2.0 to 2.2 GB, at up to 340 MB/s, and 400 from keepers. A plain transfer in a ring of the same seven got only 130 to 195.
The processors allow no less: a machine spent 44 to 77 core-seconds of its 8 cores, a third of them outside the node, mostly on its network's tunnel.

| half, 90%, last | oldest snapshot | again | any snapshot |
| --- | --- | --- | --- |
| the restore begins | 3.17, 3.21, 3.21 | 3.90, 3.94, 3.95 | 3.98, 4.03, 4.78 |
| the state is fetched | 13.87, 13.87, 13.90 | 13.50, 13.51, 13.52 | 12.85, 13.27, 14.39 |
| it is indexed, and the machine is ready | 14.74, 14.85, 14.87 | 14.38, 14.43, 14.44 | 14.17, 15.26, 15.76 |
| the last approval | 14.92 | 14.48 | 15.82 |
| the machine is open | 16.27, 16.29, 16.31 | 15.76, 15.78, 15.83 | 17.27, 17.32, 17.34 |
| **a bank has paid** (goal 15) | 16.54, 16.64, **16.76** | 16.02, 16.13, **16.47** | 17.60, 17.72, **18.31** |
| the last bank, from the approval (goal 1.5) | 1.84 | 2.00 | 2.50 |
| a payment before the failure: p50, p99, ms | 114, 211 | 121, 191 | 109, 144 |
| from the opening until p50 is under 300 ms | 21 | 5 | 7 |
| the same, until p99 is first within twice its usual (goal 9) | 28 | 10 | 13 |

Every 100 ms a machine counts as receiving if it takes in 150 MB/s, else as computing if its node uses half a core, else as on disk if a thread waits for one, and else as waiting.

| receiving, computing, on disk, waiting, % | oldest snapshot | again | any snapshot | waiting for |
| --- | --- | --- | --- | --- |
| before the restore | 0, 7, 0, 93 | 0, 4, 0, 95 | 0, 3, 0, 96 | the look, 0.4 s; the survey of the history, 1.4 to 2; three new connections in a row and a keeper's log, 1.1 to 1.8 |
| the fetch | 68, 29, 0, 2 | 71, 26, 0, 3 | 78, 19, 0, 2 | from the oldest snapshot it came in two rounds, and the links fell to a tenth between them |
| the index | 0, 91, 0, 9 | 0, 94, 0, 6 | 2, 55, 0, 43 | in the last run, the slowest machine |
| from the approval to the opening | 0, 61, 0, 39 | 0, 63, 0, 37 | 0, 67, 1, 32 | dark machines in the look, 0.35 s; the open segment, 0.35; mint and record, 0.17; the election, 0.35 to 0.47 |

**Why the last were last.** From the oldest snapshot there is no tail: all seven wait for the same ranges. In the third run one machine began 0.8 s late, and it used the most processor time; its host was probably busier.
The last bank is always a Python one, by 0.1 to 0.6 s.

In a profile of one restore, 16 of 37 processor seconds cleared new pages. That is 6 GB, on a virtual machine whose host has to supply each page too. Unpacking terms took 6.5, Zstandard 1.5 and BLAKE3 1.
**A restore does not peak at twice its memory at this size:** it held 6.2 GiB at most, against 6.0 for a replica at rest.

When two regions fell silent and nobody acted, the last Rust bank paid after 2.27 s, and the last Python one after 2.75, in one run.

## What else the runs showed

| seen | how often | what is known |
| --- | --- | --- |
| **Payments stopped for 8 s,** 10 s after the opening | one run of three | It ended as the leader had written its first snapshot, which takes 17 s. [Mended](../decisions/first-snapshot-apart.md) |
| An import was refused, since the archive "was silent a moment ago" | both tries | Seven replicas each read a snapshot of 4.6 GB from an archive of 10 cores. An import's machines do not share the fetch. We gave them the snapshot in the imported folder instead |
| New keepers verified old history at about 30 MB/s each | throughout | Their [short reads](../decisions/what-a-link-has-to-spare.md) used most of the archive's processors. So it was busy in every run, and we did not wait for the import's command to end |
| "The archive is late", 3 s after the opening | all three | The opening is dated before the outage, and had not yet been uploaded |

## At full size

**The question,** written before machines were borrowed again. What did each change gain, and do the times hold with 200 GB, 560 million ids, format 5 and signed orders? The archive needs 14 machines for that.

## Method

Virtual machines on shared hosts, AMD EPYC, joined by tunnels that use their cores. Speeds vary from run to run, and processors by up to a factor of 2. Nodes and banks have 8 cores and 32 GB.
Replicas stand in regions of 3, 2 and 2, and so do the clean machines. A fourth region has the spares and the archive, one SeaweedFS 4.18 bucket on machines of 2 cores. Regions, each keeper and the banks are 30 ms apart.

1. Start the bucket, and make volumes on each of its machines first. Otherwise all that is written at one time lies on one.
2. `kedge synth --dir h --size 24GB --accounts 100000000 --recoveries 24 --crashed 6 --ids random --snapshots ends --archive s3://kedge/h`. Upload the oldest snapshot and its pieces, and copy `h/data` to each replica's machine.
3. Import it, with `operators_needed = 2`, `recover_after = "1s"` and a disk budget. Start the spares.
4. Prepare and start the clean machines, and give each the oldest snapshot's file. Each machine records its counters, and sends the banks' machine a datagram every 5 ms. The failure is the earliest last one.
5. `kedge bench disaster --json --dir office --accounts 100000000 --ids random --channels 256 --python 2 --before 1 --after 35 -- SCRIPT`. It ends by reading the payments back.
6. After about 10 s, cut the machines off, so that they are silent. Two seconds later the script runs `kedge recover --snapshot FILE --dry-run --plan`, two approvals, and the approved recovery.

The destroyed machines are emptied, and are the next run's clean ones. So only the first run had spares to lose.
