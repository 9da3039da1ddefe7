# Seeding mirrors without a copy of the balances

**The problem.** A replica sent pieces at 24 MB/s, so a mirror of one replica took 58 s at 100 million accounts. Each snapshot in stock was
a copy of the balances, 8 bytes an account, and two or three were kept. The first mirror also made a replica load a snapshot from its disk.

| where a snapshot's balances come from | judged on paper |
| --- | --- |
| a copy at each cut | What there was. |
| chunks shared until written | A few seconds of payments reach every chunk. |
| a file written at each cut | 800 MB every 7 s at 100 million accounts, on the log's disk. |
| the disk's snapshot | Its pieces are of different ages, need the deltas, and are deleted under a slow mirror. |
| **the sealer's balances, and a note of those overwritten** | Chosen. 10 bytes for each account changed since the cut. |

The followers now share 300 MB/s, with at most 100 from one, and pack at a low priority. A source's window grows from 1 to 8 MiB
while it answers within 60 ms. That is for distant replicas, and only a unit test has met it.

## Figures

`kedge bench storm --kinds empty --runs 1 --accounts 10000000 --rate 30000 --replicas 3 --mirrors N`, three runs of each commit in turn.
The two sizes ran at once, on 9 and 16 cores of a quiet machine, with every node on one disk. A mirror fetched 189 MB. The changes were not timed apart.

| | mirrors | before | after |
| --- | --- | --- | --- |
| the slowest mirror, s | 1 | 11.0, 6.8, 8.7 | 6.1, 4.4, 3.9 |
| | 8 | 10.8, 7.2, 10.3 | 7.1, 4.7, 4.3 |
| the largest replica's peak, MiB | 1 | 2,425, 2,205, 2,341 | 1,987, 1,935, 2,011 |
| | 8 | 2,949, 2,376, 2,428 | 2,059, 1,908, 1,935 |
| payments' p99 in the storm, s | 1 | 8.2, 1.3, 4.0 | 2.3, 1.0, 0.54 |
| | 8 | 8.2, 1.3, 4.0 | 2.2, 0.82, 0.58 |

Both aims are missed. At 125 MB/s a mirror should take 2.3 s. And payments' p99 was 15 to 20 ms before five of the six later storms.
The mirrors write their state to the disk on which the replicas sync, which is the suspect. In one run with every disk in memory,
at 4 million accounts, one mirror took 2.0 s and the p99 went from 7.7 to 10.8 ms.

## A reopened service's first minute

`kedge bench regions every-machine --json --afterwards 62 --references short --only-rust`, once, with a million accounts on a busy machine. From 2 s
after the last bank paid, the p99 was 37 ms, and the worst second's 60. The seconds before the disaster were too disturbed to compare with. Nothing was changed for it.

## What is left

- A mirror indexes its accounts only once it has every piece, and without keepers it then begins a ledger on a second state.
- The pace is fixed. One that follows the replica's round trip to its leader would use a faster link, and spare a slower.
