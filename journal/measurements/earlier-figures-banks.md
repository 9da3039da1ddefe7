# Earlier figures: statements, feeds and single payments

Release 0.2.0 on one virtual machine that ran nothing else (32 cores of AMD EPYC). Times are milliseconds.

## Statements

One indexed replica on a `kedge synth` history of 1 million accounts, in the page cache. A cell is the median, then the worst,
of three runs of 50 reads at random places.

| ledger | busy account: a past balance | its first page | dormant account: a past balance | its first page | time to index |
| --- | --- | --- | --- | --- | --- |
| 2 GB | 19, 40 | 28, 50 (1,000 rows) | 4, 11 | 12, 19 (no rows) | 8 s |
| 40 GB | 34, 64 | 45, 73 (1,000 rows) | 9, 17 | 48, 82 (22 to 24 rows) | 170 to 219 s |

The goal of 100 ms is met; that of staying within twice the smaller ledger's time is **missed** for the dormant account.

```sh
kedge bench statements --size 40GB   # or --history DIR
```

## Files of payments

A file with ids or a batch name needs no search. Any other is now searched for in the whole ledger. These figures are of 0.4.0, which searched five days: the seconds that `kedge pay --file` takes to search for a new file and pay it, against one indexed replica.
Its payer made every payment in the ledger, all within the five days. A cell is the median of three runs, in a debug build on 32
cores under a load average of 40 to 160.

| the payer's payments | 10 rows | 1,000 | 8,192 | 100,000 |
| --- | --- | --- | --- | --- |
| 2 million | 0.2 | 0.3 | 0.7 | 4.6 |
| 34 million | 0.1 | 0.7 | 1.3 | 13 |

The search reads no payment for being the payer's. It does read the index, a bucket for each row and up to 121 MiB for each request, for every
34 million transactions that all the banks made in those days. From the two lines above, that is 0.6 s for a full request, and under 0.05 s for ten rows. Five days at
30,000 payments a second are 390 times as many, which would make 4 minutes for each 8,192 rows; that was not measured.

## Feeds

7 replicas take 30,000 single payments a second on 1 million accounts. After 7 s, all 14 banks follow their
feeds for 7 s more. The delay is from a payment's acknowledgement to its arrival in the payee's feed. Three runs.

| the banks follow | delay, p50 | delay, p99 | payments' p99 before | payments' p99 meanwhile |
| --- | --- | --- | --- | --- |
| the 7 replicas | 9.7 | 23.4, **23.8**, 21.6 | 7.8, 7.2, 8.1 | 8.6, 9.3, 7.6 |
| 2 mirrors | 11.1 | **35.6**, 33.5, 34.8 | 8.3, 7.6, 7.6 | 8.3, 8.1, 7.7 |

The goal of a p99 of 50 ms is met.

```sh
kedge bench payments --batch 1 --accounts 1000000 --follow replica   # or --follow mirror --mirrors 2
```

## Single payments

The same load, with no feeds: the worst of three runs of 7 s.

| each bank | the leader's cores | the busiest follower's | p50 | p99 |
| --- | --- | --- | --- | --- |
| calls the leader with each payment | 4.2 | 0.6 | 4.8 | 8.1 |
| uses the client's batcher (`--batcher`) | 1.9 | 0.5 | 5.7 | 9.2 |
| calls a follower (`--spread`) | 1.4 | 1.3 | 7.4 | 11.1 |

Both only add delay while the leader has cores to spare; see [separate machines](earlier-figures-payments.md#separate-machines).
