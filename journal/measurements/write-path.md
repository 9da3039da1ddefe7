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

On 10 million accounts both runs stood still for about a second. Every 64 snapshots each replica writes a whole new base, which took 2.3 s with seven sharing a busy disk, and the 256 MiB that may queue behind the snapshot thread ran out. That queue is now 512 MiB. Bases are now [written a little at a time](../decisions/quiet-snapshots.md).

## Where the milliseconds went

After all of the above, ten minutes of single payments still had a p99 of 11 ms and a p99.9 of 88. Profiles were flat, so every process was made to log the time at each stage of each block. One request of 1,000 payments on an idle service took 9.0 ms:

| stage | ms |
| --- | --- |
| the bank writes JSON, and it reaches the handler | 1.5 |
| parsing | 1.0 |
| the leader executes and signs | 1.1 |
| to a follower | 1.1 |
| the follower executes | 1.0 |
| writing and syncing, with six others on the same disk | 2.2 |
| the commit, and the reply | 1.0 |

No stage dominated. And 30,000 single payments a second kept 10.7 cores busy, mostly waking threads and missing the cache. So the work was to do less, and to take things off the path.

**The disk was the wrong guess.** Seven writers at once, milliseconds for a write and its sync at the median:

| | 9 KB | 200 KB | 2 MB |
| --- | --- | --- | --- |
| appending (kept) | 0.74 | 1.45 | 6.5 |
| into allocated space | 0.73 | 1.53 | 6.5 |
| over zeros written before | 0.41 | 1.08 | 6.2 |
| appending, direct I/O | 0.64 | 1.63 | 10.0 |

Writing zeros first would save a third of a millisecond, write every byte twice, and blur the line between a torn end and damage. It was not built.

**Callers got threads of their own.** On one shared runtime a request's tasks hopped between cores, and Raft's messages queued behind them: with two threads, a commit waited 1.2 ms at the median just to be noticed. Now a connection stays on one thread, and consensus has three to itself. The sequencer also no longer wakes for each request while it spaces blocks, and news of a commit waits up to 3 ms for an entry to travel with, where it used to double the messages. On 200 accounts, 12 s each:

| threads for consensus | followers that get a block at once | single payments | mixed |
| --- | --- | --- | --- |
| 8 | 6 | 5.0 / 12.0 | 5.4 / 13.4 |
| 3 | 6 | 4.6 / 7.9 | 4.7 / 12.0 |
| 3 | 3 | 4.9 / 8.5 | 5.5 / 12.6 |
| 2 | 3 | 4.6 / 9.5 | 5.4 / 13.4 |

**A majority first.** Sending to three followers first gains nothing on loopback, as the table shows. It was kept for the leader's network, where six copies of a large block queue behind each other, and because a slow replica then changes little: the p99 went from 7.4 to 7.6 ms, against 5.6 to 8.6 when all got each block at once. Its first version let a follower sleep through its own promotion, which showed as 3 to 5 ms on the way to a follower. It also held back heartbeats, which the Raft library sends through the same call: a read took 6 ms instead of 0.6. No test noticed; the benchmark's reads did.

**Freed memory.** Entries left memory a segment at a time. The allocator returned those 60 MB to the kernel a second later, and every block then waited for new pages. With returning switched off, a block of 1,000 took 3.9 ms instead of 4.4. Entries now leave one by one, so their memory is reused.

**Memory that rose with mixed batches** looked like a leak, or like entries that pin larger buffers. A counting allocator ruled out both: what the leader had allocated was level from the first minute, while its resident memory went on rising, and further with 16 HTTPS threads than with 4. The cause is mimalloc's 4 MiB pages for objects of 84 to 512 KiB. Built with `CFLAGS=-DMI_ENABLE_LARGE_PAGES=0`, the leader held 265 MiB at 200 s and 287 at 700 s, against 372 and 461 (one run each, 2 replicas). That flag is not set: the rise ends by itself, and the flag's cost in latency and in a restore was not measured.

**A rebuilding replica** wrote its snapshot and history in bursts of tens of megabytes, and the others' syncs waited up to 90 ms. It also restored on all 32 cores. With a sync every 512 KiB and four threads at a low priority, the p99 went from 7.9 to 9.9 ms while it rebuilt, where it had risen up to tenfold, and it was open again in 3.2 s, as before.

**Link-time optimisation** (thin) gave 6.5 / 19.7, 5.6 / 13.4 and 4.5 / 8.4, against 6.0 / 14.5, 4.8 / 12.4 and 4.7 / 8.5 without it, for mixed on 10 million, mixed on 200 and single on 10 million. It is off.

**Not built: writing a block while executing it.** That would take a millisecond off a large block. But a block that no follower can reproduce could then reach a majority of disks, and Raft would be right to commit it.

## Separate machines

On 4-core machines whose network is a tunnel in user space, 30,000 single payments a second left the leader's machine 18% idle, and it sent tens of thousands of packets a second. Spacing blocks made no clear difference there. Single payments on 10 million accounts, 10 to 12 s each:

| | p50 / p99 |
| --- | --- |
| every request and reply is written as it comes | 317 / 1,081 |
| a busy bank's requests are released together, every 2 ms | 223 / 635 |
| writes that are ready together are gathered into one | 74 / 248 |
| both (kept) | 28 / 108 |

Releasing requests together was expected to be enough, and did little by itself: the HTTP/2 library flushes after every body of more than a few hundred bytes, so they still left one by one. Hence the gathering, which waits for no timer and made no clear difference on loopback (3.1 / 4.7 without, 3.1 / 5.1 with).

Releasing together cost mixed traffic 2 ms at the median, where a bank sends too seldom to gain from it. It now applies only to a caller whose requests usually come closer than the gap.

The goal of 20 ms is still far off for single payments there. The leader goes on sending more packets than replies would need if they were gathered well, probably because a thread that keeps up with the commit has only one reply ready at a time. A timer on the server would cure that, and cost every quick network a millisecond of a budget of ten. It was not built. Nagle's algorithm was ruled out without a trial, for its 40 ms stalls with delayed acknowledgements.

## Slower than 0.1.0

On 10 million accounts the program measured slower than release 0.1.0, at peak and at 30,000 single payments a second. Three suspects got a switch in a scratch build of 7949eb8: the worker that indexes accounts, the other maintenance workers, and the sequencer's wait for Raft to append each block. The rows ran in this order, within eight minutes on one fresh machine. Each is one peak run of 4 s and then one run of single payments of 6 s, and all passed their audit.

| program | peak, payments a second | single payments | cores busy on a follower, single payments |
| --- | --- | --- | --- |
| 0.1.0 | 1,090,000 | 4.4 / 7.3 | |
| unchanged | 334,000 | 5.4 / 236.5 | 0.80 to 0.88 |
| no index | 358,000 | 4.4 / 8.8 | 0.51 to 0.55 |
| 0.1.0 | 344,000 | 4.6 / 8.5 | |
| no index, no maintenance, no wait for Raft (busy host) | 389,000 | 8.4 / 15.9 | 0.61 to 0.64 |
| the index rests between stretches (busy host) | 635,000 | 12.5 / 30.6 | 0.82 to 0.86 |
| 0.1.0 (busy host) | 842,000 | 12.7 / 24.2 | |

The machine's cores waited for their host's 2 s in all in the first row, 28 s over the next two, 3 s in the fourth, 221 s over the next two and 109 s in the last. So the last three rows say little.

**The peak is not explained.** The guess was the index, but the peak stayed low without it, and without all three suspects. 0.1.0 fell just as low in between, so the machine alone moves the peak threefold. In the three slow runs of the newer program a follower kept under 0.9 cores busy, against 1.8 at 635,000, which suggests a wait for the disk that all seven share. The disk itself was not measured. The newer program never had the first turn on a fresh machine, which is the next thing to try.

**The index is the likeliest cause of the latency.** It costs a follower about 0.3 cores in these stretches, which follow the opening of 10 million accounts at once, and without it the latency was that of 0.1.0. That rests on one pair of runs, each just after a slow peak run, and the one with the index answered 32,600 a second, so it began with a backlog. The worker does not rest while it follows the ledger. Letting it rest was tried only on the busy host, where it showed no gain and used as much CPU, so it was not kept.

Not tried: the root for each block's checkpoint, and the salts.

## Measuring

- The async timer rounds to a millisecond, so the open loop is paced by a thread that sleeps.
- Making up 1,000 payments was at first counted in their latency. They are now made ahead of time.
- The audit keeps a sum of hashes rather than every acknowledgement, so a long run needs no more memory than a short one.
