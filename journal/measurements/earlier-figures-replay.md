# Earlier figures: restores, replays and audits on one machine

These figures are of releases 0.2.0 and 0.3.0.

A 32-core AMD EPYC virtual machine that ran nothing else, with a cold page cache. One history of 40 GB in format 2, with 10 million accounts and
24 recoveries, was read by both releases alternately. Cells give each run in seconds. Where there are two, the third gave no figure.

| case | 0.2.0 | 0.3.0 | target, by the worst runs |
| --- | --- | --- | --- |
| `read`: 8 files at once | | 8.4, 8.5, 8.8 | |
| `full-replay` | 14.8, 12.8, 15.5 | 13.2, 12.8, 13.9 | 1.2 times the read: 1.6, **missed** |
| `audit`, in 8.9 GB of memory | | 23.0, 22.3 | twice the replay: 1.7 |
| a recovery that divides it among seven replicas | 14.3, 13.5 | 12.9, 13.1 | |
| the same, with one killed halfway | | 24.3, 24.7 | 1.4 times: 1.9, **missed** |
| with one five times slower | | 16.4, 16.5 | 1.4 times: 1.3 |
| with every delta and slice damaged | | 30.4, 28.4 | twice: 2.3, **missed** |

The replicas share one disk, and each has two threads to hash and two to execute. An import needs all seven, so after a kill the command starts that one
and tries again; on 20 GB in format 3 that took 1.2 times the healthy figure, in one run. On 20 GB one replica took 23.5 s, three 11.5, five 8.8 and seven 8.7, in single runs.
[Reopening](earlier-figures-reopen.md) has separate machines.

A drill from the oldest snapshot on 4 cores, the worst of three, with each release's own history:

| accounts | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| 10 million, 20 GB | 0.92 s, 474 MB read, 814 MB of memory | 0.85 s, 214 MB, 666 MB |
| 50 million, 25 GB in memory | 2.3 s, 2.0 GB, 3.5 GB | 2.4 s, 0.72 GB, 2.8 GB |

```
kedge synth --dir h --size 40GB --accounts 10000000 --recoveries 24 --crashed 6 --snapshots ends
AFTER=6.5 scripts/bench-rehearse h read full-replay audit divided-7 divided-7-{killed,slowed,no-deltas}
MIMALLOC_ALLOW_THP=0 taskset -c 0-3 scripts/bench-rehearse h oldest
```
