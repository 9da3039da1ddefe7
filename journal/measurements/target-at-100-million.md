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

## What stood in the way then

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

## Every row, three times

**The question,** written before machines were borrowed a third time. Is the pause gone, and what are the times of the rows that have not been run: two regions lost with warm ids, the same with two keepers or the archive hung, and a tenth of the history?
Fifteen such nodes still do not fit on one machine. The cluster is the same as before, but that the bucket's filer has 8 cores.

205 GB and 552 million ids, and then 21 GB and 27 million ids over the same accounts. Every bank signs. Every run passed its audit, and no bank halted. The plain transfer got 144 to 222 MB/s, so these machines were faster than the last. It took 222 core-hours.

### Empty machines

9c8345bc. The limit is 6.3 s on a link of 300 MB/s, and 5 to 11 s by the processor time that the machines spent, the stalled one aside. The unattended runs came first, so the large ledger's chain had 40 to 42 links.

| half, 90%, last | 205 GB | again | again | 21 GB | again | again |
| --- | --- | --- | --- | --- | --- | --- |
| the restore begins | 2.22, 2.28, 2.35 | 1.51, 1.74, 1.80 | 1.41, 1.45, 1.54 | 1.68, 1.75, 1.86 | 1.54, 1.80, 1.84 | 1.22, 1.25, 1.45 |
| the state is fetched | 10.61, 11.12, 11.49 | 9.55, 11.08, 43.52 | 9.74, 10.03, 12.58 | 11.76, 12.20, 12.78 | 11.19, 11.47, 11.52 | 11.14, 11.40, 11.53 |
| it is indexed | 11.77, 12.55, 13.19 | 10.23, 12.83, 45.09 | 10.98, 11.76, 14.36 | 12.71, 13.00, 13.93 | 12.08, 12.62, 12.67 | 12.20, 12.60, 13.04 |
| the last approval | 13.89 | 45.52 | 14.62 | 14.39 | 13.04 | 13.11 |
| the machine is open | 15.48, 15.54, 15.55 | 47.04, 47.07, 47.15 | 15.84, 15.89, 15.93 | 15.66, 15.71, 15.72 | 14.28, 14.33, 14.33 | 14.60, 14.65, 14.66 |
| **a bank has paid** (goal 15) | 15.69, 15.77, **16.11** | 48.25, 48.30, **48.38** | 16.10, 16.12, **16.26** | 15.86, 15.93, **16.03** | 14.61, 14.68, **14.84** | 14.92, 15.02, **15.24** |
| the last bank, from the approval (goal 1.5) | 2.22 | 2.86 | 1.64 | 1.64 | 1.80 | 2.13 |
| its look, restore, mint and open steps | 0.40, 0.32, 0.37, 0.34 | 0.35, 0.34, 0.15, 0.50 | 0.35, 0.18, 0.15, 0.39 | 0.41, 0.22, 0.12, 0.34 | 0.34, 0.20, 0.11, 0.45 | 0.36, 0.12, 0.11, 0.43 |
| receiving, computing, on disk, waiting, % up to the opening | 44, 26, 0, 30 | 14, 11, 0, 75 | 40, 26, 0, 34 | 47, 27, 0, 26 | 45, 30, 0, 25 | 45, 31, 0, 25 |
| a payment before the failure: p50, p99, ms | 130, 160 | 134, 171 | 156, 222 | 116, 157 | 107, 131 | 141, 196 |
| from the opening until p50 is under 300 ms | 4.5 | 17.0 | 4.4 | 2.8 | 4.4 | 4.5 |
| the same, until p99 is within twice its usual | 9.5 | over 23 | 11.4 | 8.8 | 10.4 | over 12 |
| its goal, half the outage | 8.8 | 24.5 | 9.0 | 8.9 | 8.2 | 8.3 |

"Over" means that the run ended first. Ten times the history took 1.07 times as long, by the medians. The Rust banks' backlog is gone in under 5 s, and the Python banks' holds p99 up after that.

Two runs at 205 GB came before these, on b63cea8f. One took 16.18 s, 1.60 from the approval, and then had [the pause](../decisions/the-pause-of-8-seconds.md), which showed its cause. None of the six runs since that mend had it, which alone would prove little.
The other took 21.93 s, and 3.47 from the approval: see the second obstacle below.

### Two regions

Seconds from the failure to the last Rust bank, and to the last of all, which always uses Python. The floor is `recover_after`, 1 s.

| | first | second | third | goal |
| --- | --- | --- | --- | --- |
| nothing else is wrong | 2.04, 2.27 | 2.37, **2.65** | 2.16, 2.41 | 2, missed |
| two keepers are paused, from 2 s before | 1.94, 2.37 | 2.07, 2.39 | 2.36, **2.63** | 5 |
| the archive is paused, from 3 s before | 2.22, 2.26 | 2.10, 2.23 | 2.07, **2.37** | 5 |

The recovery begins at 1.04 to 1.09 s, and takes 0.64 to 1.07. Three runs cannot show "99 of 100", and slow keepers or a slow archive were not tried.
The first run is of b63cea8f, and lost five seats of seven. The others are of cbecac9c, which lacks the keepers' round of acceptance, one more round trip. Each lost all five seats, in two regions, and recovered onto the other two:
`kedge apply` would not bring back seven seats until the imported history was verified.

**Our first series was wrong.** Its runs came a minute apart, and the wait doubles with each recovery within five minutes. They took 3.19, 5.75, 9.94 and 19.25 s, with waits of 2, 4, 8 and 16; the last two had keepers paused. For the table, we restarted the keepers between runs, which resets that.

### Beside 0.5.0, on one machine

d98ae15e and 78bf3de4 ran in turn, on a quiet machine with 32 cores and one disk. Each ran its own benchmark, and only the new one signs. 0.5.0 reads its archive from a folder and takes the newest snapshot. Every disaster passed its audit.

```sh
kedge bench regions every-machine --with keepers-down --round-trip 30 --seconds 3 --afterwards 3 --only-rust --accounts 4000000
kedge bench reopen --from oldest --runs 1
```

| seconds | 0.5.0 | 78bf3de4 |
| --- | --- | --- |
| `regions`, from the first command | **5.53**, 4.91, 5.07 | 4.49, **7.80**, 4.17 |
| the same, from the last approval | **3.41**, 2.99, 3.05 | 1.63, **5.34**, 1.66 |
| `reopen`, to the first payment | 0.50, **0.65**, 0.53 | 9.88, 9.33, **13.82** |

In the slow run the machines were on the one disk for 45% of the time after the approval.
**`reopen` takes 19 times as long.** It times an import, which in 0.5.0 had no keepers, and now opens only once new, empty ones can count. A keeper counts only once its own disk has all that restores its state. From the oldest snapshot that was 1.37 GB of segments, which each of the five copied after a restore of 0.3 s. In memory that took 1.9 s of 2.9. Writing a snapshot of the restored state instead would take about 20 MB, and was not tried.

baf3181 has no keepers and no `regions`, so `reopen` is all that both can do. They ran in turn on another such machine. The restore alone is the same work in both.

| seconds | baf3181 | 78bf3de4 |
| --- | --- | --- |
| `reopen`, to the first payment | **0.75**, 0.67, 0.62 | **7.28**, 6.80, 4.23 |
| its restore from the oldest snapshot | 0.22, 0.22, **0.25** | 0.27, **0.29**, 0.29 |

### Each change's own gain

The machines differed between the two days, and old and new were not run alternately. So these are rough.

| change | before | after |
| --- | --- | --- |
| The dry run executes the open segment | the approved run's restore step: 0.90 to 1.09 s | 0.12 to 0.48 s. The work moves before "ready", so the time from the first command gains nothing |
| A bucket is read 1 MiB at a time for ids | 3 to 14 MB/s a node | 22 to 25 MB/s, and all ids in under 5 minutes. The filer also had four times the cores |
| A look-up outlives a merge | a pause in three runs of eight | none in six |

| passed over | why |
| --- | --- |
| Building the index while slices arrive | The fetch already uses 6 to 8 of the 8 cores, so the 0.6 to 1.6 s would mostly move. |
| Beginning before a keeper's whole log has come | The restore needs the last cut's evidence, which lies well into the log. By our reading of the samples it would gain 0.3 to 0.7 s. |
| The 5 s for a silent archive | The restore runs beside it, and takes longer at this size. |
| The Python banks | They are last by up to 0.5 s, and by 1.3 in one run with a long wait. It was not profiled. |

### What stands in the way now

1. **One machine's fetch stalled,** in one run of eight, while the other six were ready by 13 s. It got little for 20 s, and then fetched alone, since the others had stopped relaying. Our untried reading:
   a few reads of the archive hung, and filled that lane's window, and no other source has the old terms. The dry run and the approved run both wait for all seven.
2. **A disaster just after a cut costs 3 to 7 s more.** A segment whose evidence is not yet recorded is fetched whole, from one source at 33 MB/s, and executed, only after the slices. It could be fetched beside them.
3. The link is idle for the first 1.5 to 3 s: the look, the keeper's log, and the first round trips.
4. The approved run looks again, and waits 0.35 s for the dark machines.

Also seen: `kedge status` took 31 s while the imported history was being verified, and could not read the recoveries. The first recovery after the import warned `hand_out_certificate`, though every bank followed by itself.
