# Payments and the peak, as measured for release 0.1.0

These runs, in format 1, include the ten-minute runs, the faults, the disk's limit and TigerBeetle, which
have not been repeated on one machine since. `docs/performance/` has today's figures.

## Payments

Unless a section says otherwise: 7 replicas and the load on one virtual machine (32 cores of AMD EPYC, one disk; machine B unless named), commit 9ccddb7, latencies in milliseconds. Every run passed its audit. The most that the service can carry, and TigerBeetle beside it, are in [Peak](#peak).

### 30,000 payments a second

The goals are a p99 of 10 ms and a p99.9 of 25 ms for ten minutes, with no spike at a snapshot and flat memory. **Only single payments on 200 accounts meet both latency goals in every run.** Each row is one run of 600 s: 18 million payments and about 90 snapshots.

| accounts | requests | machine, commit | p50 | p99 | p99.9 | worst second's p99 | largest replica, MiB, at 150 and 600 s | cores waited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 million | single | A, 40cd5c6 | 4.7 | 9.5 | 21.5 | 91 | 1,490, 1,509 | 80 s |
| | | | 6.6 | **35.1** | **62.2** | 176 | 1,517, 1,508 | 2,509 s |
| | | | 4.4 | 8.7 | 16.0 | 40 | 1,485, 1,490 | 48 s |
| 10 million | mixed | A, 40cd5c6 | 5.7 | **21.6** | **58.1** | 146 | 1,641, 1,678 | 127 s |
| | | | 5.9 | **15.3** | 22.8 | 46 | 1,640, 1,698 | 57 s |
| | | C, 18ef9dc | 5.6 | **17.9** | **30.3** | 75 | 1,652, 1,723 | 4 s |
| 200 | single | B, 9ccddb7 | 3.2 | 5.6 | 9.5 | 58 | 209, 224 | |
| | | | 3.9 | 6.2 | 9.9 | 37 | 207, 209 | |
| | | | 4.0 | 6.7 | 10.2 | 45 | 213, 213 | |
| 200 | mixed | B, 9ccddb7 | 4.0 | 9.3 | 11.3 | 24 | 361, 454 | |
| | | C, 18ef9dc | 4.9 | **12.6** | 16.8 | 23 | 435, 465 | 13 s |
| | | | 4.7 | **11.6** | 14.1 | 17 | 402, 488 | 3 s |

Bold figures miss a goal. The three machines share their hosts with other tenants, and the last column is how long all their cores together waited for the host's. B was the quickest machine, although builds or tests ran on up to 8 of its cores during parts of each run.

In mixed traffic the p99 is that of the largest batches. Large spikes come a few to a run, not at each snapshot. A smaller rise is not ruled out: one second in seven holds a snapshot, and on 10 million accounts the slowest tenth of the seconds began 3 to 5 ms above the median second's p99, except in the run that was starved of cores.

#### Memory

Memory is flat with single payments. With mixed ones on 200 accounts, the leader's rises for about 15 minutes and then stays near 500 MiB. What it has allocated stays under 130 MiB, of which 96 MiB is the recent log. The rest is mostly the allocator's: mimalloc serves each size from 84 to 512 KiB, as large batches need, from 4 MiB pages that belong to one thread, and those become resident bit by bit. So the level depends on the number of threads. It is a measured level, not an enforced limit.

| MiB, mean of the 100 s up to | 200 s | 600 s | 1,000 s | 1,400 s | 1,800 s | highest sample |
| --- | --- | --- | --- | --- | --- | --- |
| leader, resident | 372 | 442 | 494 | 506 | 481 | 539 |
| leader, allocated | 113 | 115 | 117 | 118 | 119 | 126 |

This is one run of `kedge bench payments --batch mixed --accounts 200 --replicas 2 --seconds 1800` on 8 cores, with the ledgers in `/dev/shm`. The build was commit 83531e9, changed to count allocations and to use the 16 HTTPS threads of a 32-core machine. With the 4 such threads of an 8-core machine and 3 replicas, the leader held 320 MiB after 900 s. Followers stayed under 250 MiB in both runs.

### Faults

30,000 payments a second in batches of 10, on machine B. Each run has a quiet stretch of 8 s (3 s for the leader's faults), then one as long with the fault. Each figure is the worst of three runs. Nothing was lost or doubled in any, and every goal is met.

| fault | figure | 10 million accounts | 200 accounts | goal |
| --- | --- | --- | --- | --- |
| the leader is killed | longest time with no acknowledgement | 596 | 678 | 1 s |
| the leader is paused | the same | 668 | 654 | 1 s |
| a follower runs a tenth of the time | p99, quiet / faulty | 4.9 / 4.8 | 3.7 / 3.7 | 1.5 times |
| a follower is dead | the same | 4.4 / 4.5 | 3.7 / 3.8 | 1.5 times |
| a follower rebuilds from an empty disk | the same | 4.4 / 4.6 | 4.3 / 4.4 | 1.5 times |
| one bank tries 100 times its share and polls | the others' p99, quiet / faulty | 4.5 / 5.6 | 3.6 / 5.0 | 2 times |
| all replicas are killed and recovered, and every bank resends | seconds from reopening until the backlog is cleared and 30,000 a second flow | under 2 | under 2 | 5 s |

The rebuilding follower was open again within 2.8 s, or 1.2 s on 200 accounts. The flooding bank got about 38,000 of the 214,000 payments a second that it tried. From the kill to reopening took up to 4.1 s, or 1.2 s on 200 accounts.

### Reads

One at a time, 100 of each, after the load, on 200 accounts and machine B: p50 / p99, the worst of three runs. "Old" is the first tenth of the run's payments, and "recent" the last 10,000. A page is 100 of one bank's payments. The files were in the page cache.

| ledger | an account | an old page | a recent page | an old receipt | a recent receipt |
| --- | --- | --- | --- | --- | --- |
| 540,000 transactions | 0.6 / 1.0 | 2.1 / 2.8 | 1.3 / 2.0 | 1.3 / 2.7 | 0.8 / 1.3 |
| 18 million | 0.6 / 1.0 | 3.0 / 4.7 | 1.4 / 2.2 | 1.7 / 2.9 | 1.1 / 1.8 |

### Seven separate machines

Seven virtual machines of 4 cores, and the load on an eighth with 8. Their network is a tunnel in user space, with a round trip of about 3 ms, that uses the machines' own cores; speeds vary between runs, and processors by up to a factor of 2 between machines. 30,000 payments a second, three runs of 8 s, the worst of each figure: p50 / p99 / p99.9.

| requests | 10 million accounts | 200 accounts | goal: p99 20 ms |
| --- | --- | --- | --- |
| 10 payments each | 7.9 / 15.5 / 31.5 | 7.8 / 15.7 / 20.9 | met |
| mixed | 11.8 / 32.3 / 35.6 | 10.9 / 27.4 / 30.3 | missed |
| single payments | 33.5 / 143 / 203 | 63.5 / 209 / 311 | missed |

The rate was carried in every run. Single payments keep the leader's machine about 80% busy, a quarter of that for the tunnel.


## Peak

7 replicas and the load on one virtual machine (32 cores of AMD EPYC, one disk), at commit 40cd5c6, with
TLS, signatures, a sync on a majority and a snapshot every 200,000 transactions. Batches hold 8,192
payments, with one in flight for each of 14 banks, and accounts follow Zipf 0.99. Each run measures 15 s
and passed [its audit](earlier-figures-payments.md#method). On 10 million accounts that includes writing a whole new base.
Light work ran on up to 6 of the cores throughout, and a build on all of them during the run marked †.

### Short references

A payment takes 114 bytes of the ledger. The goal is 1,000,000 a second, and it is **met**.

| accounts | payments a second, each run |
| --- | --- |
| 200 | **1,714,000**, 2,122,000, 2,009,000 |
| 10 million | **1,111,000**, 1,273,000, 1,612,000 |

The processor matters. On 32 older EPYC cores, without AVX-512, an earlier commit (6b4a795) made 369,000
and 519,000 a second on 10 million accounts.

So does the disk. On another machine of the first kind, often on a busy host, most runs on 10 million accounts fell to
500,000 a second or less after a few seconds, and the goal was **missed**. Four alternate runs made 381,000 to 997,000
at that commit, and 429,000 to 658,000 at e492bc8. With the ledgers in memory, three runs of 12 s at 5846a35 made
1,293,000 to 1,515,000 with no such fall.

### 300-byte payments

A payment takes 299 bytes. The goal is 70% of what the disk's synced writes allow 7 replicas. It is
**missed**, except on 200 accounts against the long measurement.

| accounts | payments a second, each run | the disk just before, GB/s | share of that | share of the long measurement |
| --- | --- | --- | --- | --- |
| 200 | 784,000, **644,000**†, 872,000 | 2.45, 2.45, 2.64 | 67%, **55%**, 69% | 90%, **74%**, 100% |
| 10 million | 648,000, 495,000, **493,000** | 2.77, 2.95, 2.68 | 49%, **35%**, 38% | 75%, 57%, **57%** |

The disk was measured by seven writers of synced 2 MiB blocks (`dd oflag=dsync`). Before each run they
wrote 5.9 GB. This virtual disk is slower over longer stretches, so after the last run they also wrote
26 GB, about as much as a run does. That gave 1.13 GB/s during a build, then 1.81 and 1.82. The last
column uses 1.82, which allows 868,000 payments a second. Shares count only the ledger's payments, and no
snapshot.

### Beside TigerBeetle

The goal is twice TigerBeetle's 6 replicas, and it is **met**. Its runs alternated with those for short
references, on the same machine and disk.

| accounts | TigerBeetle, transfers a second, each run | Kedge's worst over TigerBeetle's best | the same with 299-byte payments |
| --- | --- | --- | --- |
| 200 | 238,000, 245,000, 243,000 | **7.0** | 2.6 |
| 10 million | 50,000, 71,000, 75,000 | **14.9** | 6.6 |

TigerBeetle (commit 52ad553, release build) had a 2 GiB grid cache for each replica. It ran its own
benchmark with `zipfian` accounts, 4 clients, full batches and `--no-history`. Its transfers are 128
bytes, which lies between Kedge's two sizes. It made 3 million on 200 accounts, but only 500,000 on
10 million, straight after creating them: its files then held 42 GB, and a trial of 3 million with
balance history filled the disk.

TigerBeetle signs nothing and uses no TLS. It keeps indexes that Kedge does not, and keeps its accounts on
disk, where Kedge needs them all in memory.

```sh
kedge bench payments --peak --batch 8192 --seconds 15 --references short   # or long; --accounts 200
```
