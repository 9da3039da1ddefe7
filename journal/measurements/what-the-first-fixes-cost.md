# What the first fixes after 0.6.0 cost

04389718 and 5cf4272d ran in turn, three times each, on one machine of 32 AMD EPYC cores that ran nothing else. Signatures were required, and every run passed its audit.

| each run | 04389718 | 5cf4272d |
| --- | --- | --- |
| peak, thousands a second | 326, 374, 384 | 324, 326, 341 |
| p99 at the peak, ms | 676, 451, 549 | 1,212, 909, 795 |
| singles a second, of 30,000 offered | 29,971, 30,126, 29,980 | 30,013, 29,998, 29,997 |
| their median, ms | 17.2, 16.5, 17.2 | 18.0, 18.0, 18.0 |
| their p99, ms | 30.5, 28.9, 37.4 | **66.6, 91.6, 60.2** |
| a recovery, from the first command to the last bank, s | 6.89, 6.65, 7.01 | 6.88, 6.64, 6.66 |
| from the last approval, s | 2.31, 2.28, 2.50 | 2.41, 2.16, 2.34 |
| time for which cores waited for the host, s | 7.9, 1.7, 1.7 | 30.0, 4.6, 4.2 |

The slowest 1% of single payments take twice as long, and the recovery is level. The cause was not looked for, and the host's noise may be part of it. The fixes on that path are that a keeper checks signatures before it executes, that it waits for its look-up of ids, that the leader probes the keepers, and that clients note failures. The gateway was not timed.

```sh
P="bench payments --keepers 5 --require-signatures --ids random --accounts 1000000 --seconds 8"
kedge $P --peak --batch 8192 --references short
kedge $P --batch 1
kedge bench regions every-machine --with keepers-down --round-trip 30 --seconds 3 --afterwards 3 --link 125 --accounts 4000000 --history 1GB --disk-budget 500MB
```
