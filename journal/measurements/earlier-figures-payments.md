# Earlier figures: payments

## 30,000 payments a second on one machine

7 replicas and the load on one virtual machine (32 cores of AMD EPYC, one disk), with single payments on 1 million
accounts. The releases [ran in turn](beside-0.4.0.md), three times for 6 s; the host was busiest during the second.
0.5.0 is a build from before commit 52a48ed; [later fixes](cost-of-the-fixes-in-0.5.0.md) were timed apart.

| release | p50, ms | p99, ms | the leader's processor time for each, µs |
| --- | --- | --- | --- |
| 0.5.0, five keepers and random ids | 12.2, 14.1, 13.0 | 26.9, **54.5**, 33.3 | 110, **120**, 116 |
| 0.5.0, with neither | 8.5, 11.9, 9.6 | 12.9, **26.9**, 15.8 | 89, **104**, 97 |
| 0.4.0, which has neither | 7.9, 10.2, 9.2 | 13.2, **47.4**, 18.0 | 93, **107**, 102 |

The goals of a p99 of 10 ms above the round trips, and of 30 µs, are **missed**.

Readers and a refill were measured only on release 0.3.0, which had no [keepers](earlier-figures-keepers.md) or ids, on another day. Each stretch lasts 10 to 12 s.
Milliseconds, in each of three runs; the host was busy during the first.

| meanwhile | p50 | p99 |
| --- | --- | --- |
| nothing | 5.4, 4.8, 4.9 | **17.4**, 8.5, 7.9 |
| 14 banks read statements of their busiest accounts, 10 a second, and 5,000 feeds wait (`--fault readers`) | 6.9, 6.9, 6.7 | **15.3**, 14.6, 13.6 |
| an emptied replica [refills](earlier-figures-history.md#after-a-reopen) | 23.0, 5.3, 5.4 | **477**, 14.4, 17.7 |

The goals of a p99 of 10 ms, and of 1.5 times that under readers or a refill, are **missed**.
On 10 million accounts only [release 0.2.0](figures-of-0.2.0.md#payments-against-010) has been measured, at a p99 of 9 to 31.
See also the [peak](earlier-figures-peak.md), and [statements and feeds](earlier-figures-banks.md).

## Separate machines

Release 0.2.0, at 30,000 payments a second on 10 million accounts, with 7 replicas on virtual machines of 4 cores and the banks
on another. Each of the three runs had its own machines, which are at least 2 ms apart. Milliseconds.

| requests | length | p50, each run | p99, each run | p99.9, worst |
| --- | --- | --- | --- | --- |
| single, through the client's batcher (`--batcher`) | 10 min | 10.5, 12.7, 9.7 | 21.8, **29.7**, 20.5 | 44 |
| single, sent to the followers (`--spread`) | 10 min | 20.4, 22.3, 19.2 | 39.7, **58.6**, 44.0 | 139 |
| mixed | 10 min | 14.6, 27.5, 11.9 | 60.2, **86.5**, 32.4 | 128 |
| single, all sent to the leader | 15 s | | 129, **432**, 250 | |

The goal of a p99 of 20 ms is **missed** in every row. A bank that sends single payments should use the batcher.

## Method

`kedge bench payments` starts a temporary cluster of 7 replicas with the defaults: TLS, signatures, a sync on a majority, a snapshot every 200,000 transactions. With `--dir` it loads a running service instead. Fourteen banks call the HTTPS API through `kedge-client`.

- **Open loop.** Requests fall due at random (Poisson), whatever became of earlier ones, and latency counts from when a request was due. `--peak` is a closed loop with one request in flight for each bank.
- **Percentiles are over payments**, so a slow batch of 1,000 counts 1,000 times. The first 2 s are left out.
- **Mixed** requests hold 1 payment (70%), 2 to 10 (20%), 11 to 100 (9%) or 101 to 1,000 (1%). Nearly half of the payments are in that last 1%.
- A payment takes 299 bytes of the ledger, or 114 with `--references short`. Accounts follow Zipf's law with the exponent 0.99.
- **Every run ends with an audit**, and fails unless the ledger has no gap, its payments are exactly those acknowledged with the same places and outcomes, every outcome follows from the balances, and up to 1,000 balances read back right.

```sh
kedge bench payments --batch 1                    # or mixed; --accounts 200
kedge bench payments --batch 1 --accounts 1000000 --seconds 6 --keepers 5 --ids random
kedge bench payments --peak --batch 8192 --references short
kedge bench payments --fault kill-leader          # --help lists the faults; --json adds each second's figures
```
