# Earlier figures: scale

What the number of segments costs, measured on release 0.2.0. The target is at most 1.5 times from the first column to the
last. The histories have segments of about 7 kB; `--size 7500KB` and `85MB` give the smaller two.

```
kedge synth --dir h --size 860MB --accounts 20000 --snapshot-every 4 --recoveries 24 --crashed 6 --snapshots ends
```

Three replicas have every segment in the page cache. Each time is the worst of three, from the start of the command. The rows
down to `sidecars` are from a quiet 8-core AMD EPYC machine, and the rest from a busy one of 32. "Oldest" means that
every other snapshot and all sidecars are gone.

| segments | 13,017 | 99,125 | 960,234 |
| --- | --- | --- | --- |
| `cluster recover` from the oldest snapshot | 0.25 s | 0.20 s | 0.18 s |
| its reads, on one replica | 283 | 283 | 233 |
| its bytes | 0.97 MB | 0.99 MB | 1.01 MB |
| restart, by `cluster up` | 0.09 s | 0.11 s | 0.11 s |
| an emptied replica votes again | 0.15 s | 0.14 s | 0.15 s |
| `sidecars`, for the oldest and the newest snapshot | 48 ms | 28 ms | 19 ms |
| first upload after a start | 0.42 s | 0.36 s | 0.31 s |
| an old receipt, median | 1.4 ms, 29 kB | 2.2 ms, 42 kB | 1.9 ms, 57 kB |
| memory, with no requests | 81 MiB | 96 MiB | 85 MiB |
| the scrub's processor time for each segment (one run) | 1.09 ms | 1.06 ms | 1.07 ms |
| `rehearse` on a backup, from the oldest snapshot | 0.06 s | 0.34 s | 2.7 s |

A receipt's bytes **miss** the target, since they grow with the logarithm, and so does a command on a backup, which must list it.
A replica also [lists its segments](../designs/archive.md#the-scrub) in the background before it says `history_complete`.
