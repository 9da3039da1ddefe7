# Earlier figures: holds

The figures are of builds of 0.5.0 up to commit 52a48ed, before most of that release's fixes.

Every node and the 14 banks share one virtual machine: 32 cores of AMD EPYC, and one disk. **Its host was busy**, unless a row says quiet: on average up to 4.3 of
those cores were waiting for it, against under 0.1.

## 30,000 held and confirmed payments a second

Milliseconds from when a payment was due until its confirmation was acknowledged, for each run. A round trip is under 1 ms.

| host | accounts | length | p50 | p99 | p99 of the hold alone |
| --- | --- | --- | --- | --- | --- |
| quiet | 200 | 20 s | 36, 37, 34 | **77**, 76, 66 | 31, 32, 28 |
| busy | 1 million | 10 s | 109, 82, 209 | 465, 557, **832** | 137, 102, 196 |
| busy | 200 | 30 s | 1,335 | **7,373** | 2,179 |

All have 7 replicas and 5 keepers. The busy host ran an earlier build, whose feeds cost more and waited while a segment was sealed.

The goal of a p99 of 30 ms is **missed**, and ten minutes at this rate have not been shown.
In the last row the feeds fell 15 s behind, so 129,475 holds expired and 25,647 a second were confirmed. The other runs kept the rate, and none of their holds expired.

A replica gives all its readers [two cores](../designs/history.md) at most, so at such rates spread the banks' feeds over the replicas.

## Reopening after holds have expired

Seconds from the start of 7 killed replicas, with 5 keepers, through a recovery. Three runs of each, alternately.

| just before the outage | to the first payment | to the last expiry |
| --- | --- | --- |
| 200,000 payments settled | 1.77, 1.33, 0.91 | |
| 200,000 holds were placed, and expired in it | 3.21, 2.87, 1.59 | 5.87, 5.70, 4.82 |

The goal of a delay of 0.2 s is **missed**. A payment waits for the expiries only if a hold could get it rejected. After 2 s it then gets a 503 `overloaded`, and the clients send it again.

## Plain payments

The commits before and after holds were added, alternately, with 7 replicas, 5 keepers and 1 million accounts.

| | before | after |
| --- | --- | --- |
| thousands a second, with `--peak --batch 8192 --references short` | 422, 426, 317 | 461, 469, 393 |
| the leader's cores at 30,000 a second, with `--batch 1 --batcher` | 2.22, 2.39, 2.47 | 2.34, 2.41, 2.44 |
| their p99, in milliseconds | 17, 36, 43 | 50, 33, 90 |

They take about as much processor time. The host's load varied too much to compare their latency.

## Method

```sh
kedge bench holds --keepers 5 --accounts 200 --seconds 30
kedge bench holds --keepers 5 --accounts 10000 --overdue 200000
```

Payments fall due at random, as in [the benchmark of payments](earlier-figures-payments.md#method), with random ids and holds of 7 s. Each bank sends those that are due
every 2 ms, follows its feed of holds, and confirms each page in one request. A run fails unless the ledger's holds and endings are exactly those that the
banks were told, and up to 1,000 accounts add up with nothing left on hold.
