# Earlier figures: restarting many mirrors at once

A storm starts every mirror in the same instant, while payments flow. Times run from that instant
until a mirror is verified and current. After each storm, every mirror's state digest at a later cut
is compared with the ledger's evidence, and every mirror must show a payment that was acknowledged
just before it was read. All of them did.

**The figures for large fleets are of older mirrors,** which got 24 MB/s at most from a replica.

## Mirrors of 0.5.0, on one machine

The build is from before commit 52a48ed. Three replicas, 10 million accounts and 30,000 payments a second, with no keepers. A mirror fetched 189 MB. Both rows ran at once, on 9 and 16
AMD EPYC cores and one disk, three times.

| mirrors | the slowest, s | payments' p99 before, ms | in the storm |
| --- | --- | --- | --- |
| 1 | **6.1**, 4.4, 3.9 | 20, 19, 15 | **2,294**, 1,008, 541 |
| 8 | **7.1**, 4.7, 4.3 | 19, 938, 17 | **2,228**, 823, 582 |

That **misses** both aims: 1.5 times the bytes over a link of 125 MB/s, and a p99 that rises by half at most.

```
kedge bench storm --kinds empty --runs 1 --accounts 10000000 --rate 30000 --replicas 3 --mirrors 8
```

## A machine for each mirror

Virtual machines on shared AMD EPYC hosts: seven replicas of 4 cores, one client of 8, and one core
for each mirror. The largest fleet is 988, within a limit of 1,000 machines. There are 10 million
Zipf-skewed accounts (a snapshot of 449 MB). From 10 seconds before each storm, banks send 30,000
payments a second in mixed batches. Traffic passes through tunnels that use the machines' own cores, and
processors differ by up to a factor of two. Mirrors are killed 13 seconds before a storm. Each figure
is the worst of three storms. They were measured just before release 0.1.0, and not repeated since.

| storm | mirrors | median | p99 | slowest | the replicas sent | a mirror fetched | lag: median, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| empty disks | 1 | | | 5.7 s | 0.23 snapshots, 0.4 feeds | 102 MB | 16 ms |
| | 10 | 5.7 s | | 14.0 s | 0.24, 1.6 | 106 MB | 20, 34 ms |
| | 100 | 9.8 s | 13.1 s | 13.3 s | 0.29, 1.6 | 110 MB | 27, 44 ms |
| | 500 | 9.1 s | 13.1 s | **14.9 s** | 0.40, 1.6 | 112 MB | 35, 62 ms |
| | 988 | 8.8 s | 12.3 s | **15.0 s** | 0.52, 1.6 | 118 MB | 33, 73 ms |
| the leader and a fifth of the mirrors killed 4 s in | 500 | 8.3 s | 12.1 s | **12.9 s** | 0.28, 1.8 | | 31, 62 ms |
| snapshots 20 identities old | 500 | 5.1 s | 7.2 s | **8.8 s** | 0.07, 1.6 | 19 MB | 32, 67 ms |

- **The worst storm** of 100, 500 and 988 was the first, when many of the machines had just booted. The others
  ended in 10.1 to 12.2 s. With 10 mirrors, one machine was slow in one storm; the others ended in 6.9 and 7.8 s.
- **Killed mirrors** start again a second later.
- **Old snapshots.** The three storms followed one series of 20 recoveries, and each began from the same
  old disks. No account had been opened since, so only balances had to be fetched.
- **Bytes sent** are as compressed, over the plain size of the snapshot or the payments. One whole copy
  is about a quarter of a snapshot, or 0.4 of a feed. Real data may compress less than the synthetic.
  "Feeds" counts everything but pieces, including each mirror's introduction of about 2 KB, against the
  payments since the newest snapshot before the storm.
- **Lag** is how long a read on a mirror takes when it is sent as a payment is acknowledged, once the
  storm is over. The longest was 124 ms.

Two aims are **missed**. The p99 is 2.1 to 3.2 times the snapshot's size divided by the bandwidth (108 MB/s), against 1.5,
since a mirror's one core is the limit. And payments' p99 rose by more than half in two storms of six, once from 63 to 234 ms.

## 300 mirrors on one machine

The first command below, with `--kinds empty`, on 32 busy cores that the replicas and the load share with the mirrors.
The snapshot is 9 MB. The releases were run alternately in two series, and the replicas sent at most 0.34 snapshots and 2.8 feeds.

| release | the slowest mirror, s | payments' p99 in the storm, ms |
| --- | --- | --- |
| 0.2.0 | 2.6, **3.9**, 2.6; 1.4, 2.6, 3.6 | 220, 82, 98; 635, **1,131**, 115 |
| 0.3.0 | 3.8, **4.6**, 4.2; 2.5, 3.9, 4.3 | 565, 950, **1,557**; 582, 930, 709 |

**Such storms have slowed** by about a second, for a cause that is not known. Payments suffer here because the mirrors take the replicas' cores.

## Running it

```
kedge bench storm --mirrors 300 --accounts 200000 --rate 1000
kedge bench storm --mirrors 1000 --accounts 100000 --rate 500 --kinds empty   # about 60 GB of memory
```

On real machines, have your scripts start every admitted mirror at one Unix time, at least 15 seconds
ahead, with clocks in step. Then, in the operator's folder of a test service:

```
kedge bench storm --watch DIR --at TIME --accounts 10000000 --rate 30000
```
