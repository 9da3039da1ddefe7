# Latency and throughput of the write path

All runs are 7 replicas and the load on one quiet 32-core machine, 4 to 14 s each and not repeated, unless said otherwise. They chose between options; the figures to quote are in `docs/performance/payments.md`. Latencies are p50 / p99 in ms at 30,000 payments a second.

## The first version (413e4af)

| change, by environment variable | single payments, 200 accounts | mixed, 200 accounts | mixed, 10 million |
| --- | --- | --- | --- |
| none | 5.7 / 46.1 | 5.7 / 23.0 | |
| no transparent huge pages | 5.2 / 13.8 | 5.9 / 14.8 | 8.4 / 39.2 |
| and 4 async threads, not 32 | 4.9 / 11.1 | 5.3 / 14.7 | |
| and 8 async threads | 4.9 / 11.0 | | |
| no huge pages, 2 parallel threads, not 32 | | | 7.1 / 20.6 |

The guess had been JSON, signatures and fsync. The profile said otherwise: the kernel's zeroing of pages was 13% of the leader's samples and 38% of a follower's.

**Huge pages.** The allocator asks for them, and a thread that touches a new one stalls while 2 MiB is zeroed. With 32 async threads, each with its own heap, a replica of 200 accounts held over 500 MiB; without them, 116 to 251. A restore still wants them for its large arrays, so a node turns them off when it opens and on again when it closes. The state keeps the ones it has.

**Threads.** Seven processes each woke 32 threads for every large block and every snapshot. At peak, on a busy machine, switching tasks was 22% of the leader's samples and 29% of a follower's. Peak on 10 million accounts went from 427,000 to 587,000 a second with 4 threads and no huge pages. Blocks and snapshots now have small pools of their own, so a block never queues behind a snapshot's hashing, and the global pool is left to restores.

## Spacing blocks

With a sync that costs nothing (a RAM disk) and three blocks in flight, a follower used 1.2 cores at 30,000 single payments a second, nearly all of it overhead for each block. So a block was made to wait for the one before it (e58e7fe):

| spacing | single payments | mixed |
| --- | --- | --- |
| none | | 5.0 / 13.1 |
| 1 ms | 4.2 / 8.0 | 7.0 / 21.4 |
| 4 ms | 7.3 / 12.7 | 6.7 / 19.2 |

Waiting helps single payments and hurts batches, which are worth a block as they are. Now only a block under 16 KiB waits.

## Peak

| accounts | threads for blocks, snapshots | payments a second | the leader executes |
| --- | --- | --- | --- |
| 200 | 4, 2 | 1,632,000 | 62% of the time |
| 10 million | 4, 2 | 757,000 | 62% |
| 10 million | 6, 4 | 875,000 | 54% |

On 10 million accounts both runs stood still for about a second. Every 64 snapshots each replica writes a whole new base, which took 2.3 s with seven sharing a busy disk, and the 256 MiB that may queue behind the snapshot thread ran out. That queue is now 512 MiB. Writing the base on a thread of its own would be better, and was not built.

## Separate machines

Spacing made no clear difference there. Single payments cost far more than on loopback: the client sent about two packets for each that it received, through a tunnel in user space. Holding back a busy connection's writes for a millisecond should cut the packets, at the price of that millisecond everywhere else. It was not tried.

## Measuring

- The async timer rounds to a millisecond, so the open loop is paced by a thread that sleeps.
- Making up 1,000 payments was at first counted in their latency. They are now made ahead of time.
- The audit keeps a sum of hashes rather than every acknowledgement, so a long run needs no more memory than a short one.
