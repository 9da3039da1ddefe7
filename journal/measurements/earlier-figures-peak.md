# Earlier figures: peak

7 replicas and the load on one virtual machine (32 cores of AMD EPYC, one disk). Batches hold 8,192 payments, with one in flight for each
of 14 banks, on 1 million accounts, with no keepers or ids. The releases [ran in turn](beside-0.4.0.md), three times.
0.5.0 is a build from before commit 52a48ed; [later fixes](cost-of-the-fixes-in-0.5.0.md) were timed apart.
Each run measures 2 to 6 s and passed [its audit](earlier-figures-payments.md#method).

| | 0.5.0 | 0.4.0 | goal |
| --- | --- | --- | --- |
| payments of 114 bytes a second | 1,023,000, **960,000**, 1,005,000 | 789,000, **692,000**, 748,000 | 1,700,000: **missed** |
| processor time for each on the busiest follower, µs | **2.8**, 2.8, 2.7 | **3.5**, 3.5, 3.3 | 2.0: **missed** |
| silence when the leader dies at that peak, ms | 436, 436, **459** | 435, **485**, 470 | no longer than 0.4.0: met |
| payments of 300 bytes a second | 590,000, **497,000**, 557,000 | 431,000, **360,000**, 360,000 | |

```sh
kedge bench payments --peak --batch 8192 --accounts 1000000 --references short --seconds 6
kedge bench payments --peak --batch 8192 --accounts 1000000 --references short --seconds 2 --fault kill-leader
kedge bench payments --peak --batch 8192 --accounts 1000000 --seconds 3
```

## With keepers, and on a slow link

Release 0.5.0 with five keepers and random ids, on the same machine. The leader compresses each block once,
and sends a copy to each follower and keeper.

| one link for all traffic | bytes a payment | batch | payments a second, in each of three runs | goal |
| --- | --- | --- | --- | --- |
| no limit | 114 | 8,192 | **411,000**, 418,000, 437,000 | 1,000,000: **missed** |
| 125 MB/s | 300 | 200 | 59,700, 59,500, **59,300** | 150,000: **missed** |

The sizes leave out the id. The slow link is full.

```sh
kedge bench payments --peak --batch 8192 --keepers 5 --ids random --accounts 1000000 --references short --seconds 6
scripts/bench-link 1gbit --peak --batch 200 --keepers 5 --ids random --accounts 100000 --seconds 3
```
