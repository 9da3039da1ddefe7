# What the fixes since 0.3.0 cost

Release builds of 37f2887 and of the fixes ran in turn, three times each, on a 32-core AMD EPYC that ran nothing else. Every run had
7 replicas, a million new accounts, and payments by Zipf's law. The runs are in order.

| | 0.3.0 | with the fixes | commit |
| --- | --- | --- | --- |
| `bench payments --seconds 10`: p99 at 30,000 a second, ms | 17.4, 15.7, 14.1 | 14.6, 15.0, 14.8 | 31c0719 |
| `--peak --batch 8192 --references short --seconds 6`: million a second | 1.16, 1.27, 1.36 | 1.21, 1.16, 1.38 | 31c0719 |
| `--fault recovery --seconds 5`: seconds to reopen | 1.29, 1.48, 0.74 | 1.16, 1.44, 1.28 | 248e963 |
| the quiet stretch before that: p99, ms | 13.2, 14.1, 13.2 | 13.8, 15.2, 13.4 | 248e963 |
| `bench reopen --size 1GB --from oldest`: seconds to the first payment | 0.44, 0.51, 0.36 | 0.46, 0.53, 0.41 | 248e963 |
| the same, until all are open | 0.70, 0.78, 0.67 | 0.82, 0.87, 0.74 | 248e963 |

A cold reopen is slower in every pair, by 0.02 to 0.05 s to the first payment and by about 0.1 s until all are open. The other rows
differ by less than their runs do. In one run with the fixes, the quiet stretch's p99.9 was 1.1 s. That is as long as the outage which
followed it, so those payments were probably in flight when the replicas were killed; it was not looked into.

These runs have no mirrors, sites or approvals, so they do not show the waits that were added there: half a second for a dark mirror
before a fence, a second for a dark node before a roll call, and a second, not a quarter, before a bank follows an approved recovery.
Nor do they time `rehearse`, which now reads every segment's head, or storms of mirrors.
