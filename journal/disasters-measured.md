# Measuring a disaster as it comes, and the default of `sites_needed`

## The problem

Release 0.2.0 was timed with five disks alive, from the last command. A disaster that forces a recovery leaves fewer. Then the
dry run took 6 s, a loss had to be accepted, and every bank halted. So the clock now starts at the first command and stops at
the last bank, with machines dark, sites apart and banks that hold only the old certificate. The figures that stand are in
[the manual](../docs/performance/disaster.md).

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

[The cause was another](searches-in-one-round-trip.md).

## Empty machines

| build | seconds | change |
| --- | --- | --- |
| first | 19 | Every machine searched, and then fetched the open segment. |
| 1c3bccd | 9.6 | One reader; the others fetch while the operators approve. |
| f70263f | 7.7 to 9.7, to the command's end | A fetch goes on from an earlier one. The restore fell from 4.4 s to 2, and the dry runs grew. |

Banks did not resume at all in the first runs. They had only the replicas' and spares' addresses, and all of those were dark. The manual now
tells them to keep some mirrors' too.

## The cold reopen

Reading 231 MB for 491 took the restore from 2.4 to 4.3 s down to 1.75 to 2.3, and banks that are new to the service gave 0.7 s of that back. We
blamed the benchmark's banks for sharing one folder and its lock. With a folder each, the 0.7 s stayed. Banks that follow a recovery do not pay it.

## A flaw in the benchmark

With every bank halted it reported a first payment at 0.00 s. It now reports none.
