# What the fixes in 0.5.0 cost

Each pair of commits was timed alternately, three times, on one idle machine with 32 cores. The figures are of all the fixes between the
two together, not of each.

| measure | command |
| --- | --- |
| a payment's time at 30,000 a second | `kedge bench payments --batch 1 --accounts 100000 --seconds 5 --keepers 5 --ids random` |
| peak | `kedge bench payments --peak --batch 8192 --accounts 1000000 --references short --seconds 4` |
| reopening | `kedge bench reopen --from oldest --size 500MB --accounts 1000000 --runs 1` |

| | 52a48ed | 9546608 |
| --- | --- | --- |
| median, ms | 12.5, 12.5, 12.6 | 13.2, 12.9, 12.1 |
| 99th percentile, ms | 38, 40, 47 | 47, 58, 51 |
| peak, million a second | 0.88, 0.96, 1.05 | 0.97, 1.01, 1.04 |
| reopening, s | 0.55, 0.46, 0.42 | 0.48, 0.51, 0.45 |

The slowest payments took about 10 ms longer. Which fix did that was not looked for.

| | 9546608 | b339ceb |
| --- | --- | --- |
| median, ms | 12.2, 13.0, 12.0 | 12.3, 12.8, 11.6 |
| 99th percentile, ms | 30, 48, 48 | 42, 50, 48 |
| peak, million a second | 0.93, 1.02, 1.02 | 1.06, 1.04, 1.01 |
| reopening, s | 0.50, 0.55, 0.43 | 0.38, 0.52, 0.51 |
| until every replica is open, s | 1.16, 1.18, 1.18 | 1.40, 1.37, 1.21 |

The last replica opened up to 0.24 s later. Which fix did that was not looked for.

| | 3270fcc | 428589e |
| --- | --- | --- |
| median, ms | 12.4, 12.3, 12.3 | 12.6, 12.6, 12.8 |
| 99th percentile, ms | 58, 36, 55 | 44, 47, 63 |
| peak, million a second | 0.90, 1.11, 0.95 | 1.03, 1.02, 1.08 |
| reopening, s | 0.52, 0.51, 0.58 | 0.47, 0.45, 0.53 |
| until every replica is open, s | 1.19, 1.21, 1.55 | 1.44, 1.24, 1.26 |

The median payment took 0.3 ms longer, and the leader used 3.3 to 3.4 cores instead of 3.2. The likeliest cause is the roots that each append now carries; that fix was not timed alone.
These commands use neither the gateway nor `kedge pay`, whose added reads and syncs were not timed.

| | 182dfb7 | 872a65f |
| --- | --- | --- |
| median, ms | 11.6, 12.4, 11.5 | 12.4, 19.1, 15.9 |
| 99th percentile, ms | 35, 36, 45 | 40, 89, 71 |
| peak, million a second | 0.96, 0.78, 1.12 | 1.02, 0.87, 0.91 |
| reopening, s | 0.51, 0.63, 0.50 | 0.44, 0.66, 0.46 |
| until every replica is open, s | 1.31, 1.33, 1.49 | 1.34, 1.41, 1.58 |

The median payment took 0.8 to 6.7 ms longer, and the slowest up to 53 ms longer. Each keeper now [syncs its pledge](../bugs/damaged-keepers-woke-each-other.md) too, which is the likely cause.
The host held up the machine's cores in the second run of both, and in the third of the later commit, so the first pair is the fairest.
