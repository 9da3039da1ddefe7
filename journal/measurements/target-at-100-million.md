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
| **Payments stopped for 8 s,** 10 s after the opening | one run of three | It ended about when the first snapshot was written, and we [blamed that](../decisions/first-snapshot-apart.md), wrongly. See below |
| An import was refused, since the archive "was silent a moment ago" | both tries | Seven replicas each read a snapshot of 4.6 GB from an archive of 10 cores. An import's machines do not share the fetch. We gave them the snapshot in the imported folder instead |
| New keepers verified old history at about 30 MB/s each | throughout | Their [short reads](../decisions/what-a-link-has-to-spare.md) used most of the archive's processors. So it was busy in every run, and we did not wait for the import's command to end |
| "The archive is late", 3 s after the opening | all three | The opening is dated before the outage, and had not yet been uploaded |

## At full size

**The question,** written before machines were borrowed again. What did each change gain, and do the times hold with 200 GB, 560 million ids, format 5 and signed orders? The archive needs 14 machines for that.

90d76ac7 with [three changes](../decisions/first-snapshot-apart.md): 205 GB, 552 million ids, and every bank signs. Three runs from the oldest snapshot. Each passed its audit, and no bank halted.
**These machines were slower.** The plain transfer got 83 to 107 MB/s, and the same 2.0 GB cost a machine 59 to 109 core-seconds. So the two tables cannot tell what the history's size or the signatures cost.
The limit is 6.3 s on a link of 300 MB/s, and 7.4 to 13.6 s by the processor time that these machines spent.

| half, 90%, last | first | second | third |
| --- | --- | --- | --- |
| the restore begins | 2.13, 2.27, 2.45 | 1.91, 2.04, 2.13 | 1.72, 1.92, 2.00 |
| the plan is saved, after the survey | 6.6 | 5.8 | 7.6 |
| the state is fetched | 14.75, 16.17, 16.61 | 15.33, 16.10, 16.85 | 15.30, 15.36, 15.65 |
| the machine is ready | 16.39, 18.32, 19.16 | 16.85, 17.85, 18.60 | 16.74, 17.13, 17.20 |
| the last approval | 19.21 | 18.75 | 17.25 |
| the machine is open | 21.65, 21.69, 21.70 | 21.08, 21.11, 21.11 | 20.17, 20.27, 20.44 |
| **a bank has paid** (goal 15) | 22.01, 22.18, **22.73** | 21.44, 21.71, **22.07** | 20.75, 20.86, **21.69** |
| the last bank, from the approval (goal 1.5) | 3.51 | 3.33 | 4.44 |
| the approved run's restore and mint steps | 1.09, 0.41 | 0.90, 0.18 | 1.02, 0.87 |
| receiving, computing, on disk, waiting, % up to the opening | 33, 38, 0, 29 | 33, 34, 0, 32 | 36, 37, 0, 26 |
| a payment before the failure: p50, p99, ms | 203, 312 | 243, 401 | 174, 324 |
| from the opening until p50 is under 300 ms | 18 | 9 | 38 |

The machines that were last had spent the most processor time on the same work, up to 109 core-seconds against 59. The Python banks' backlog kept p99 at seconds for 25 s and more.

| change | its own gain |
| --- | --- |
| restoring beside the survey | The restore begins at 1.7 to 2.5 s, against 3.2 to 4.8. The survey took longer here, beside the fetch, so the gain may be larger |
| pages first | The dip between two rounds is gone. It was about 1 s, and the slower machines hide that in the total |
| the first snapshot apart | **None was shown.** Payments stopped again in the third run |

When two regions fell silent, the last Rust bank paid after 5.72 s and the last Python one after 6.09, in one run. The recovery began only after 3.2 s; why is not known. Payments then stayed slow for 5 s.
That service was not warm: no replica had its ids yet, and three keepers were still fetching or merging theirs. One keeper missed the record, and restored its state from its disk.

## What stands in the way

1. **Payments stop for 7 to 8 s, about 10 s after the opening,** in two runs of six. The keepers are idle, and the leader sends nothing. A look-up of ids is given up after 8 s, so that is where to look first:
   a new leader asks a keeper, and reads the archive too if that takes 250 ms. The archive was busy both times. It has not been reproduced on one machine.
2. **After an import, ids come too slowly.** Fifteen nodes each got 3 to 14 MB/s, while the archive's one filer used all its cores, probably on their reads of 64 KiB. At that rate 6.5 GB take 20 minutes, and until a keeper has them no random id can pay.
   We cut the other nodes off from the archive until the keepers had theirs. Reads of a bucket need a larger least size.
3. **A restore is bound by the processors,** half of it by clearing new pages. The index then takes 0.8 to 2.5 s more, and could be built while the slices arrive.
4. **The approved run executes the open segment.** Its restore step took 0.35 s in format 4, and 1 s here with orders. It could do that while the operators approve.
5. A machine still waits for a keeper's whole log before it fetches the state.
6. The approved command ends 10 s after the opening, with the history `unchecked`, since its survey of a busy archive runs out of time.

## Method

Virtual machines on shared hosts, AMD EPYC, joined by tunnels that use their cores. Speeds vary from run to run, and processors by up to a factor of 2. Nodes and banks have 8 cores and 32 GB.
Replicas stand in regions of 3, 2 and 2, and so do the clean machines. A fourth region has the spares and the archive, one SeaweedFS 4.18 bucket on machines of 2 cores. Regions, each keeper and the banks are 30 ms apart.

1. Start the bucket, and make volumes on each of its machines first. Otherwise all that is written at one time lies on one.
2. `kedge synth --dir h --size 194GB --accounts 100000000 --recoveries 24 --crashed 6 --ids random --snapshots ends --archive s3://kedge/h`. Upload the oldest snapshot and its pieces, and copy `h/data` to each replica's machine.
3. Import it, with `operators_needed = 2`, `recover_after = "1s"` and a disk budget. Start the spares.
4. Prepare and start the clean machines, and give each the oldest snapshot's file. Each machine records its counters, and sends the banks' machine a datagram every 5 ms. The failure is the earliest last one.
5. `kedge bench disaster --json --dir office --accounts 100000000 --ids random --channels 256 --python 2 --before 1 --after 35 -- SCRIPT`. It ends by reading the payments back.
6. After about 10 s, cut the machines off, so that they are silent. Two seconds later the script runs `kedge recover --snapshot FILE --dry-run --plan`, two approvals, and the approved recovery.

The destroyed machines are emptied, and are the next run's clean ones. So only the first run had spares to lose.

## A reading of the pause, not yet tried

In `Ids::search_far`, a keeper's answer that is 250 ms late starts a search of the archive beside it. Each such search holds one of 64 places until its read ends, even after the keeper has answered.
A keeper's answer needs one of the same places whenever it names a transaction to read, and a look-up stops asking keepers after 500 ms. So one late moment can leave every look-up behind a busy archive, until the limit of 8 s.

## Every row, three times

**The question,** written before machines were borrowed a third time. Is the pause gone, and what are the times of the rows that have not been run: two regions lost with warm ids, the same with two keepers or the archive hung, and a tenth of the history?
Fifteen such nodes still do not fit on one machine. The cluster is the same as before, but that the bucket's filer has 8 cores.
