# Calls that share an order

**The Rust client puts concurrent calls by id into one order, and 30,000 single payments a second run again.** They had [fallen to 12,400](../measurements/cost-of-signatures.md), since twelve nodes checked a signature for each. Single payments on channels have not recovered.

## The choice

Only payments by id and decisions are shared, and never atomic ones. The service judges each item of such a request by itself, and an id may be sent again in any company. A channel's request is the unit of its numbering, so it cannot be shared.

| when a request leaves | |
| --- | --- |
| only when one of a fixed few in flight is answered, with no timer | not built. Answers come in bursts, so the next requests do too, and later calls wait for a whole round trip. A call would also wait behind a stuck request, beyond its own patience |
| every 2 ms, on 16 channels | the batcher's old rule. Its channels are used up in a third of a 110 ms trip |
| at once while under four are in flight; otherwise 0.5 ms apart for each in flight, up to 8 | median nearby 16.6, 15.9, 16.6 ms; p99 43, 106, 44; all nodes' µs a payment 598, 587, 579 |
| **the same with 1 ms** | 15.7, 16.1, 15.4; p99 31, 78, 28; 571, 578, 564 |

The batcher now leaves by the same rule. A call that leaves at once is sent by its own future, exactly as before.

A shared request retries as a whole, or a leader's death would turn it into thousands of orders. It is formed again without any call that was dropped. After a refusal each call goes on alone, with the request's doubt.
That includes `catching_up`, since a node says so of one id that it cannot look up. Nodes in a recovery say so too, and then the waiting calls each get an order, as before. One slow look-up still delays its neighbours for one attempt.

The gateway still gathers its own messages first, since that also bounds its queue and serves its reads. It was not timed. The Python client is unchanged: handing doubt and interrupts between its threads was not a small change.

## A cheaper check

| tried | result |
| --- | --- |
| keeping parsed keys | nothing. The best of 300 rounds took 40.3, 40.3 and 39.9 µs, and 38.8, 45.4 and 48.6 with a parsed key, on a busy machine |
| Ed25519 | 28 to 35 µs, and banks choose their keys |
| **one thread for under 32 orders,** where it was under 6 | a follower's µs a payment fell from 41.7, 40.1, 40.9 to 34.0, 33.8, 33.7, and all nodes' from 556, 537, 541 to 483, 476, 473. The median was level |
| also not handing such blocks to the pool | 32.9, 32.3, 32.8. Not taken: slow kinds of key would hold up the thread of consensus |

So the first guess, that the signature was all of a follower's extra work, was wrong. Before that change, waking and parking threads took more of its time than P-256 did.

## Figures

Each pair of commits was timed alternately, on a virtual machine with 32 cores of AMD EPYC that ran seven replicas, five keepers and 14 banks. Every run passed its audit. After 0.5.0, every signature was required.

```sh
kedge bench payments --keepers 5 --ids random --accounts 1000000 --seconds 8 --require-signatures --batch 1
kedge bench regions nothing --only-rust --ids random --round-trip 30 --accounts 100000 --seconds 6 --batch 1 --channels 1024
```

The peak takes `--peak --batch 8192 --references short`, and the leader's death `--fault kill-leader`. Processor time was read from `/proc` over the measured seconds.

| | 0.5.0 (d98ae15e) | 385d6abc |
| --- | --- | --- |
| **singles by id nearby,** a second | 30,048, 29,981, 29,978 | 29,984, 29,995, 30,015 |
| p50, ms | 15.2, 13.1, 13.4 | 18.3, 18.6, 16.4 |
| p99 | 40, 29, 28 | 49, 75, 29 |
| the leader's µs for each | 117, 109, 109 | 94, 94, 86 |
| all nodes' | 327, 305, 306 | 507, 505, 469 |
| the gap when the leader dies, ms | 431, 409, 396 | 435, 402, 397 |
| **the same at 30 ms,** p50 | 111.6, 106.5, 107.0 | 113.7, 112.6, 110.1 |
| p99 | 196, 180, 176 | 207, 168, 274 |
| requests of mixed sizes at 30 ms, p50 | 113.7, 113.7, 109.6 | 116.2, 113.2, 116.7 |
| **singles on channels** (`--ids none`), a second | 29,995, 30,038, 29,956 | **11,904, 13,364, 12,940** |
| **peak,** thousands a second | 339, 341, 346 | 346, 360, 397 |
| all nodes' processor seconds for a million | 68, 55, 55 | 70, 71, 65 |
| seconds that the cores waited for their host | 17, 3, 2 | 28, 6, 2 |

The goal of a median at most 3 ms slower at 30 ms is **missed** for singles, at 5.6 ms.

Against the commit before, e77c9e43, with the sharing alone: singles nearby rose from 12,569, 11,333 and 12,689 a second to 29,995, 29,930 and 30,083. All nodes' µs for each fell from 1,837, 1,877 and 1,756 to 556, 537 and 541.

**The batcher's 200 ms at 30 ms was a busy host.** On a quiet one e77c9e43 took 122, 121 and 117 ms. With the new rule it took 114, 114, and 247 in a round whose cores waited 324 s. On another machine 0.5.0 took 117, 113 and 116, and the rule with 0.5 ms took 112, 111 and 111.

**The peak has not fallen.** The 446,000 of 0.5.0 came from another host. In an earlier comparison 0.5.0 made 322,000, 380,000 and 357,000, at 64, 52 and 53 processor seconds a million, against 351,000, 352,000 and 340,000, at 67, 64 and 67. So the processor time has risen by a quarter, while every node now checks each order's items and keepers look up every id.
Nothing was changed for the peak, since the profiles show no cheap gain. The hottest functions are copying on the leader (10%), and SHA-256 on a follower (12%) and a keeper (10%).

**The benchmark's default of 256 calls in flight for a bank is too few at 30 ms,** where 240 are in flight on average. With it the median was 136 to 313 ms for 0.5.0, and 215 to 285 with sharing.
