# What the fixes since 0.3.0 cost

Release builds of 37f2887 and of the fixes ran in turn, three times each, on a 32-core AMD EPYC that ran nothing else. Every run had
7 replicas, a million new accounts, and payments by Zipf's law. The runs are in order.

| | 0.3.0 | with the fixes | commit |
| --- | --- | --- | --- |
| `bench payments --seconds 10`: p99 at 30,000 a second, ms | 17.4, 15.7, 14.1 | 14.6, 15.0, 14.8 | 31c0719 |
| `--peak --batch 8192 --references short --seconds 6`: million a second | 1.16, 1.27, 1.36 | 1.21, 1.16, 1.38 | 31c0719 |
| `--fault recovery --seconds 5`: seconds to reopen | 1.29, 1.48, 0.74 | 1.16, 1.44, 1.28 | 248e963 |
| the quiet stretch before that: p99, ms | 13.2, 14.1, 13.2 | 13.8, 15.2, 13.4 | 248e963 |
| `bench reopen --size 1GB --from oldest`: seconds to the first payment | 0.44, 0.51, 0.36 | 0.46, 0.53, 0.41 | 248e963 |
| the same, until all are open | 0.70, 0.78, 0.67 | 0.82, 0.87, 0.74 | 248e963 |

A cold reopen is slower in every pair, by 0.02 to 0.05 s to the first payment and by about 0.1 s until all are open. The other rows
differ by less than their runs do. In one run with the fixes, the quiet stretch's p99.9 was 1.1 s. That is as long as the outage which
followed it, so those payments were probably in flight when the replicas were killed; it was not looked into.

These runs have no mirrors, sites or approvals, so they do not show the waits that were added there: half a second for a dark mirror
before a fence, a second for a dark node before a roll call, and a second, not a quarter, before a bank follows an approved recovery.
Nor do they time `rehearse`, which now reads every segment's head, or storms of mirrors.

## With pledges, notices and the search for a file's rows

The same method, after those fixes. The host was busy during the later runs of the last three rows, for both programs.

| | 0.3.0 | with the fixes | commit |
| --- | --- | --- | --- |
| p99 at 30,000 a second, ms | 29.7, 14.5, 16.6 | 15.1, 13.9, 14.3 | 5765971 |
| peak, million a second | 1.13, 1.34, 1.24 | 1.16, 1.26, 1.19 | 5765971 |
| the largest replica at that peak, MiB | 590, 548, 584 | 759, 795, 834 | 5765971 |
| an old page just after it: p99, ms | 15.8, 9.4, 15.1 | 74.8, 28.2, 13.4 | 5765971 |
| recovery under load, s | 1.43, 1.35, 3.04 | 1.33, 2.17, 1.68 | 611fbf4 |
| cold reopen of 1 GB: seconds to the first payment | 0.42, 0.99, 0.47 | 0.46, 1.12, 0.57 | 611fbf4 |
| the same, until all are open | 0.68, 1.03, 0.75 | 1.37, 2.27, 1.75 | 611fbf4 |

The pledge's write does not show in the latency. The payments' runs took 4% more processor time, and a replica takes about 200 MiB more
at the peak, probably for the index's new keys. After a cold reopen the first payment comes 0.04 to 0.13 s later, and **all replicas are
open 0.7 to 1.2 s later**.

That figure is the end of the command, which waits up to 5 s for `opening_archived`. In 0.3.0 that was true once the opening was uploaded.
Since 6dddbc0 it also needs a snapshot in the archive, or every segment verified there, because the opening alone restores nothing. The
wait decides whether the operator must keep a copy, so it stays. Payments do not wait for it.

To show this, each node's status was polled during `kedge cluster up --replicas 3 --from` on 300 MB, in release builds on a busy machine.

| seconds, in three runs | 0.3.0 | 34e876d |
| --- | --- | --- |
| a node says `opening_archived` | 1.35, 1.46, 1.47 | 2.41, 3.05, 2.25 |
| the command ends | 1.38, 1.40, 1.50 | 2.57, 3.07, 2.27 |

In three more runs the replicas served after 0.9 to 1.0 s under both. An import keeps no `service.opening/`, so that copy plays no part.

These runs have no archive either, so they do not show a lossless recovery's search of it, or the notice. A model, testing the clients,
found once that a page by cursor takes 2.3 to 3.8 times the processor time, since its root is now proved.

## With the pledge synced

The same method, on 12d30be. Each batch of the log now waits for a second sync.

| | 0.3.0 | with the fixes |
| --- | --- | --- |
| p50 at 30,000 a second, ms | 6.3, 5.6, 6.1 | 6.9, 7.5, 7.4 |
| p99, ms | 21.1, 13.8, 15.3 | 13.6, 18.0, 17.2 |
| peak, million a second | 1.11, 1.35, 1.15 | 1.18, 1.15, 1.12 |
| the largest replica at that peak, MiB | 591, 546, 624 | 653, 738, 847 |
| an old page: p50, ms | 2.8, 2.8, 3.6 | 4.1, 4.9, 4.9 |

The median payment takes 0.6 to 1.9 ms longer, in every pair, and the runs took 6% more processor time. A disk that syncs more slowly than
this one pays more.

A recovery, on 7195073:

| seconds | 0.3.0 | with the fixes |
| --- | --- | --- |
| recovery under load | 1.49, 1.41, 1.37 | 1.32, 1.46, 1.45 |
| cold reopen of 1 GB, to the first payment | 0.55, 0.43, 0.41 | 0.54, 0.77, 0.48 |
| the same, until all are open | 0.79, 0.69, 0.64 | 1.26, 1.49, 1.47 |

The last row is the wait for the archive, as above. These runs have no mirrors, so they do not show the merge that fills a hole.

## With sites, spares, mirrors and an archive

The same method, on 9548db4: `bench payments --seconds 8 --spares 2 --sites a,a,b,b,c,c,d,a,b --mirrors 2 --archive DIR --fault recovery`.

| | 0.3.0 | with the fixes |
| --- | --- | --- |
| p50 at 30,000 a second, ms | 6.7, 6.5, 8.0 | 7.6, 9.0, 7.7 |
| p99, ms | 19.7, 15.1, 19.6 | 18.9, 18.2, 17.8 |
| recovery under load, s | 1.15, 1.73, 1.35 | 1.12, 1.79, 1.22 |
| the longest silence, ms | 619, 733, 824 | 626, 837, 651 |
| an old page: p50, ms | 3.3, 3.9, 3.8 | 4.5, 5.5, 4.8 |

The search of the archive and the mirrors does not show in a lossless recovery while all of them answer.

## With freed memory given back at once

The same method, on 519633d, without sites or mirrors. The last column is that build with `MIMALLOC_PURGE_DELAY=1000`. The host was busy during the third runs.

| | 0.3.0 | with the fixes | with the old delay |
| --- | --- | --- | --- |
| p50 at 30,000 a second, ms | 6.4, 5.9, 7.6 | 7.0, 6.8, 9.4 | 6.1, 7.0, 11.2 |
| p99, ms | 22.5, 14.0, 17.4 | 15.7, 16.1, 21.1 | 12.9, 14.7, 23.8 |
| peak, million a second | 1.15, 1.28, 0.90 | **0.80, 0.77, 0.67** | 1.13, 0.93, 0.90 |
| the largest replica at that peak, MiB | 576, 555, 523 | 356, 373, 362 | 710, 789, 771 |
| cold reopen of 1 GB, worst of three: seconds to the first payment | 0.50, 0.50, 0.93 | 0.60, 0.66, 0.92 | 0.92, 1.01, 0.81 |
| the same, until all are open | 0.70, 0.72, 0.96 | **1.78, 2.08, 2.12** | 1.94, 2.00, 2.08 |

The peak is 26 to 40% below that of 0.3.0, mostly through this change, and a replica takes about a third less memory. The last row does not depend on it.

## Release 0.4.0

The same method, on 26a23e8. The first four rows are with sites, spares, mirrors and an archive.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| p50 at 30,000 a second, ms | 7.3, 7.0, 6.6 | 8.1, 8.6, 7.3 |
| p99, ms | 20.0, 16.6, 16.3 | 17.3, 22.5, 18.4 |
| recovery under load, s | 1.59, 1.41, 1.31 | **1.70, 1.56, 1.86** |
| an old page: p50, ms | 3.2, 3.7, 3.2 | 6.4, 5.7, 5.4 |
| peak, million a second | 1.07, 1.18, 1.34 | **0.75, 0.77, 0.84** |
| the largest replica at that peak, MiB | 610, 558, 563 | 354, 376, 396 |
| cold reopen of 1 GB, worst of three: seconds to the first payment | 0.50, 0.84, 0.44 | 0.79, 0.89, 0.57 |
| the same, until all are open | 0.70, 0.85, 0.66 | **2.33, 1.82, 2.08** |

The recovery under load is now slower in every pair, by 0.1 to 0.6 s. Which fix costs that was not looked into.
