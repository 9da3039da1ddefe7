# Measuring a disaster as it comes, and the default of `sites_needed`

## The problem

Release 0.2.0 was timed with five disks alive, from the last command. A disaster that forces a recovery leaves fewer. Then the
dry run took 6 s, a loss had to be accepted, and every bank halted. So the clock now starts at the first command and stops at
the last bank, with machines dark, sites apart and banks that hold only the old certificate. The figures that stand are in
[a page of their own](without-keepers.md).

## The default

| `sites_needed` | p50, ms | two sites lost at once | cut off 3 s first |
| --- | --- | --- | --- |
| 1 | 10 to 16 | 940 payments lost in one run of 24 | 47,690 to 117,940 lost, in all 19 |
| 3 | 20 to 30 | none in 22 | none in 22 |

We expected a sudden loss to be harmless with 1, since every entry leaves for all sites at once. It nearly is, and one run in 24 is
too many for a ledger. The price of 3 is the 12 ms to the third site. So 3 is the default wherever four sites are named; with three
sites it would stop payments at the loss of any one.

With 1, we made 28 runs of each kind. Those left out of the table did not report, or overlapped the next run's start: the
machines' scripts had slipped. One exception was a fault. A merge hung for 17 s on mirrors that were ahead of every disk, which we
could not reproduce, and stalled mirrors are now passed over after a second.

Repeated at 10 million accounts, [the result](without-keepers.md#what-sites_needed-buys) was the same, but that no sudden loss cost a payment
with 1, and that 3 added only 2 to 3 ms to a typical p50. The twentieth cut with 1 was not read before its machines went.

## What the time went to

| build | two sites lost, 10 million accounts | cause |
| --- | --- | --- |
| 8803049 | 1.55 s, and then 10 s | The first run was lucky: a segment had just been sealed. With 30 to 45 MB unsealed, every machine read it from one S3 server, in each of three commands. |
| db9993b, and later | 1.25 to 3.02 s in 44 runs, on 100,000 accounts | One machine reads each archive, and verified entries are not fetched again. |
| cec09b2 | 0.7 s less, in some runs | A second replica called a rival roll from stale answers. |
| f70263f, command within a second of the loss | 2.13, 2.56, 3.41 s | The machines were still going dark during the dry run. Two runs with all seven lost were refused for that reason. |
| f70263f, bucket being compacted | 3.47, 3.86, 5.00 s | Each search took 0.4 to 1.7 s. With the large site lost they took up to 12 s, and the whole 13 to 26 s. |
| f70263f, three services in one bucket | 4.96, 5.40, 5.81 s | Each search took 0.6 to 2.1 s. |
| 1af8ebb, alone in its bucket, 500 mirrors, 18 s after the loss | 5.22 s | Each search took about 1 s, so sharing the bucket was not the cause. |

We had guessed that the restore would be the cost. With warm spares it takes 0.05 s. What is left is the search: a recovery that
accepts a loss looks in the archive in both dry runs, at its look, and again before it mints. We have not found why a repeated search
costs 0.6 s or more on SeaweedFS, where on a folder it reads almost nothing. Survivors upload their unsealed entries 8 s after the
last commit, and the slow runs all began after that, the quick series on 100,000 accounts before. A second is what reading that upload whole would take, so `runs::beyond_known` giving up is the first suspect.

[The cause was another](../decisions/searches-in-one-round-trip.md).

## Empty machines

| build | seconds | change |
| --- | --- | --- |
| first | 19 | Every machine searched, and then fetched the open segment. |
| 1c3bccd | 9.6 | One reader; the others fetch while the operators approve. |
| f70263f | 7.7 to 9.7, to the command's end | A fetch goes on from an earlier one. The restore fell from 4.4 s to 2, and the dry runs grew. |

Banks did not resume at all in the first runs. They had only the replicas' and spares' addresses, and all of those were dark. The manual now
tells them to keep some mirrors' too.

## The last series

All on separate machines, with 10 million accounts and 20 mirrors. The first column is what the manual gave before the search took one round trip,
and the runbook one dry run.

| disaster | f70263f | 9a328e0 | 6eed21d |
| --- | --- | --- | --- |
| the large site, and one more replica | 1.47, 2.56, 2.48 | 2.71, 1.62, 1.44 | 1.64, 1.57, 1.79 |
| two sites | 5.81, 5.40, 4.96 | 1.29, 1.23, 1.76 | |
| all seven replicas | 3.91, 1.91, 1.20 | 1.25, 1.30, 1.22 | |
| empty machines, 204 GB | none, 10.12, 8.82 | 5.53, 6.14, 5.89 | |

The power cut and the 500 mirrors were not run again.

**The run of 2.71 s** spent exactly 1.0 s between the election and the opening. We suspected the roll's timeout on dark replicas, the wait for clocks,
a full pipeline and a repeated handover, and eleven runs on one machine did not show it. The simulation did, once one site opened late. The new leader was
taking in the spare that had no seat, which needed that site; that site's replicas needed a block to be vouched for; and no block is made during a change
of members. Only the leader's second of grace ended it. Three runs on machines cannot show that it is gone, but the story failed on 4 seeds of 4 and now passes on 40.

**Empty machines still miss 5 s.** The dry run's merge takes 2.0 to 2.2 s for 72 MB of a mirror's log. The recovery merges again, reads 1 MB in 24
requests, and still takes 1.1 s; we did not find out why. The restore then takes another second.

**An earlier three runs of that row are not in the table,** since the mirrors were not ready. They had started on empty disks just after an import, when the only
snapshot was the oldest, and so could not catch up until the first cut, a few seconds before the loss.

| what the mirrors had | the commands took | outcome |
| --- | --- | --- |
| a log that joined the archive | 4.2 s | 640 payments lost, and all banks halted |
| a log that began after a segment which the archive still lacked | 24.2 s | Seven merges, in each command, found no way across the gap. It warned that mirrors showed more, and lost 299,000 transactions that banks had been told of |
| no state yet | 3.9 s | It named all 20 as silent, and lost what the archive lacked. Banks had nobody to show them the way |

So a mirror protects only the payments after a point that the archive has. A merge that fails for a gap could stop after the first try.

## The cold reopen

Reading 231 MB for 491 took the restore from 2.4 to 4.3 s down to 1.75 to 2.3, and banks that are new to the service gave 0.7 s of that back. We
blamed the benchmark's banks for sharing one folder and its lock. With a folder each, the 0.7 s stayed. Banks that follow a recovery do not pay it.

The cause was the sealer's first snapshot, in the way of the first payment. At 204 GB, 0.2.0 took 3.20 to 5.09 s and that build 3.40 to 4.16. With it mended, another
set of machines took 2.36 to 2.55. The earlier releases ran there on 8 GB only, which spares them the most.

## A flaw in the benchmark

With every bank halted it reported a first payment at 0.00 s. It now reports none.
