# What signed orders cost

**The peak is level, but 30,000 single payments a second no longer run on one machine.** Each request has its own signature, and all twelve nodes check it. [Shared orders](../decisions/shared-orders.md) have since cured that for calls by id, and explain the other figures.

07931fd3, which has neither signatures nor the business day, and 55141b24 were timed alternately, three times each, on one virtual machine with 32 cores of AMD EPYC. It ran seven replicas, five keepers and the banks, and five spares too at 30 ms. Ids were random. The later commit required every signature, by `--require-signatures` for `bench payments` and by default in `bench regions`. Every run passed its audit.
The figures are of all 90 commits together. No closing was timed.

```sh
kedge bench payments --keepers 5 --ids random --accounts 1000000 --seconds 8 --peak --batch 8192 --references short
kedge bench payments --keepers 5 --ids random --accounts 1000000 --seconds 8 --batch 1
kedge bench regions nothing --only-rust --round-trip 30 --accounts 100000 --seconds 8 --batch 1
```

Processor time was read from `/proc` over the measured seconds, so it leaves out work that was put off until later.

| | 07931fd3 | 55141b24 |
| --- | --- | --- |
| **peak,** thousands a second | 292, 325, 344 | 309, 332, 336 |
| all nodes' processor seconds for a million | 71, 64, 61 | 73, 70, 68 |
| **30,000 singles a second nearby,** answered a second | 30,051, 30,011, 29,903 | **10,207, 12,355, 13,200** |
| p50, ms | 14.9, 14.3, 13.8 | 12,321, 8,192, 7,569 |
| p99, ms | 54, 70, 35 | 19,661, 13,959, 12,911 |
| the leader's µs for each | 116, 117, 114 | 263, 250, 242 |
| a follower's | 19, 19, 18 | 145, 138, 136 |
| all nodes' | 338, 336, 333 | 1,876, 1,793, 1,743 |
| **the same at 30 ms,** answered a second | 30,278, 30,465, 30,580 | **6,968, 8,583, 8,873** |
| p50, ms | 218, 268, 178 | 17,826, 14,811, 14,090 |
| p99, ms | 350, 469, 395 | 28,443, 24,117, 22,676 |
| seconds that the cores waited for their host, in each round | 24, 36, 2 | 208, 12, 2 |

Times of several seconds are a backlog's, and grow with the length of the run. The earlier commit's 178 to 268 ms are also far above the 108 once measured for 0.5.0, and its peak is below that release's 446,000. Those came from other machines and shorter runs. 0.5.0 was not timed here, so a second slowdown is not ruled out.

## Payments in groups

The same commits, on a second machine, with 100,000 accounts and 5 s a run. Its host was busy: the cores waited 190, 159 and 124 s in the earlier commit's rounds, and 393, 363 and 214 s in the later's, which were longer by a profile. So these times are rough. Every run carried 30,000 a second and passed its audit.

| p50 / p99, ms | 07931fd3 | 55141b24 |
| --- | --- | --- |
| `--batch 1 --batcher`, nearby | 35 / 103, 30 / 116, 25 / 79 | 75 / 183, 61 / 128, 49 / 92 |
| the same at 30 ms | 170 / 404, 154 / 330, 143 / 279 | 200 / 344, 217 / 537, 171 / 436 |
| requests of mixed sizes, at 30 ms | 150 / 264, 140 / 277, 142 / 299 | 426 / 832, 216 / 365, 206 / 434 |

With the batcher nearby, a follower kept 1.0 to 1.2 cores busy, against 0.6.

## The cause

Each row is 3 s of `perf record -e cpu-clock` on one node of 55141b24, under single payments on the second machine. Those three runs answered 8,072, 7,953 and 9,065 a second. The shares add up only the 20 hottest functions.

| node | P-256 arithmetic | `finish_task_switch` | the busiest threads |
| --- | --- | --- | --- |
| the leader | 25% | 5% | `https` |
| a follower | 50% | 10% | `blocks` |
| a keeper | 49% | 12% | `blocks` |

So checking signatures is the largest cost. [The design](../decisions/orders-in-the-service.md) allowed 35 to 48 µs a node for it, and a follower spends about 120 more than before.

The nodes and banks kept 22 to 26 of the 32 cores busy, so it is not known whether the machine or the pool for blocks sets the limit. Single payments were not timed on separate machines. Nothing was tried as a cure. The first thing to try is one order for all of a client's concurrent payments.

## The goals

| goal | measured | |
| --- | --- | --- |
| signatures lower the peak by at most 15% | the median is 2% higher | met |
| they slow the median at 30 ms by at most 3 ms | by 46 ms with the batcher and 74 with mixed requests, on a busy host; singles fall behind | **missed** |
| 30,000 single payments a second still run | 10,000 to 13,000 | **missed** |
| a reopening is no slower | not timed | |
| a peak of 900,000 a second | 332,000 | **missed** |
| 25 processor seconds for a million | 70 | **missed** |
| the leader spends 45 µs on a single payment | 250 | **missed** |
| a p99 of 15 ms for those nearby | 14 s | **missed** |
| the gap when the leader dies is no longer | not timed | |
