# Figures of release 0.2.0 that left the manual

The performance pages keep one table for each question. These were the further runs, and what was guessed from them.

## One replica, as the number of segments grows

One replica with no budget and an archive in a directory, on histories from `kedge synth --snapshot-every 2
--accounts 100`, whose segments are about 5 kB. Times run from `kedge cluster up`. The machine's load
was 90 to 157, which is most of the spread in the times.

| segments | 10,040 | 64,854 | 407,447 |
| --- | --- | --- | --- |
| restart, to `open` | 0.42 s | 0.10 s | 0.43 s |
| to the first upload, with `unsealed/` removed | 0.45 s | 0.13 s | 0.47 s |
| to `history_complete` | 1.1 s | 0.8 s | 1.5 s |
| bytes read by then | 54 MB | 72 MB | 76 MB |
| idle: memory | 78 MiB | 84 MiB | 79 MiB |
| idle: share of one core | 2.0% | 2.2% | 2.2% |
| an old receipt, median | 1.9 ms, 21 kB | 2.4 ms, 32 kB | 2.0 ms, 43 kB |
| verifying and then scrubbing disk and archive (one run): processor time for each segment | 1.23 ms | 1.23 ms | 1.40 ms |
| memory at its end | 79 MiB | 85 MiB | 84 MiB |

One of four replicas, emptied with no payments flowing, got back 1.5 GB of history in 8.3 s from its
start (182 MB/s), at a load of 135 to 145.

## A hanging archive

With an S3 archive that accepts connections and never answers, the restore step of a new three-replica cluster took 0.02 s, and the whole
`cluster recover` 0.48 and 0.68 s. With one that answers they took 0.01 to 0.04 s, and 0.36 and 0.49 s. A restore that has its disk makes no request to the archive
unless it has no snapshot.

## Format 1

Without slices, a restore from the oldest snapshot reads a summary and a delta of every later segment. On 13,017 segments from release
0.1.0, that release took 0.55 to 0.82 s, 54 MB of reads and 139 MB of memory. This one took 1.1 s, 63 MB and 89 MB, in one run on all cores.
After an upgrade that ends with the first whole rotation.

## Payments against 0.1.0

7 replicas and the load on one virtual machine that ran nothing else (32 cores of AMD EPYC, one disk), with
10 million accounts. Release 0.1.0 and 0.2.0 ran alternately, three runs of 14 s each, and every
run passed its audit. Milliseconds.

| requests | program | p50, each run | p99, each run | p99.9, worst | largest replica, MiB |
| --- | --- | --- | --- | --- | --- |
| single | 0.2.0 | 6.0, 4.8, 5.3 | 13.3, 9.0, **31.0** | 71 | 1,512 |
| | 0.1.0 | 4.5, 4.3, 4.4 | 7.6, 7.2, **7.7** | 13 | 1,439 |
| mixed | 0.2.0 | 5.7, 6.2, 6.3 | **27.1**, 16.8, 20.4 | 70 | 1,671 |
| | 0.1.0 | 5.2, 4.5, 4.5 | **13.5**, 12.0, 12.1 | 28 | 1,617 |

The goals are a p99 of 10 ms and a p99.9 of 25 ms. 0.2.0 **misses** them here, and is slower than
0.1.0 for a reason that is not established. These stretches follow the opening of the accounts at once, while
each replica indexes them; on 1 million accounts the p99 of single payments was
7.2 to 8.3. It is not the slices, and the salt and the time cost under 0.1 µs
a payment.

The index is the likeliest cause. In [a second series](write-path.md#slower-than-010), with one run
of 6 s each, single payments had a p99 of **237** with it and 8.8 without. 0.1.0 had 7.3 and 8.5 before and after
that pair, and 24.2 later, when the machine's host was busy.

## The peak against 0.1.0

7 replicas and the load on one virtual machine that ran nothing else (32 cores of AMD EPYC, one disk), with
TLS, signatures, a sync on a majority and a snapshot every 200,000 transactions. Batches hold 8,192 payments
of 114 bytes, with one in flight for each of 14 banks, and 10 million accounts follow Zipf 0.99. Release 0.1.0
and 0.2.0 ran alternately. Each run measures 8 s and passed its audit.

| program | payments a second, each run |
| --- | --- |
| 0.2.0 | 339,000, **329,000**, 810,000 |
| 0.1.0 | **412,000**, 1,186,000, 1,240,000 |

The goal is 1,000,000 a second, and 0.2.0 **misses** it. The cause is not established, and the table
is no fair comparison: this virtual disk slows after long writing, and 0.2.0's runs each followed five minutes
of other benchmarks, those of 0.1.0 one and a half.

In [a second series](write-path.md#slower-than-010) of 4 s runs, 0.1.0 carried 1,090,000 on the
fresh machine, and then 344,000 and 842,000. 0.2.0 carried 334,000, and 358,000 without its index of
accounts. So the machine alone can cause a gap of this size, but 0.2.0 has not been seen to reach the goal.

## Payments with and without slices

No cost in payments' p99 shows. These are milliseconds in three alternating runs of
`kedge bench payments --batch 1 --seconds 14`, with 7 replicas and 10 million accounts on a machine that ran
nothing else, against a build whose slices rotate nothing. The runs differ too much among themselves to rule
out a millisecond or two. 200 and 50 million accounts have not been measured on a quiet machine.

| traffic | with slices | without |
| --- | --- | --- |
| Zipf | 13.3, 9.0, 31.0 | 10.0, 9.2, 16.4 |
| uniform | 21.9, 10.4, 21.1 | 70.1, 16.1, 31.1 |

## What the salt and the time cost the books

Format 2's salt and time add 0.2 bytes to a payment in blocks of 200. They add about 20 ns to the
hashing of leaves of mixed lengths, and 52 ns to those of the example `speed`, each of which then takes one more
block of SHA-256 (the best of 3,000 rounds on one core).
