# The baseline

Later versions are measured against commit `baf3181`, the first at which `kedge demo` passed. It is
not a naive version: deltas, shared snapshot pieces and the archive were built alongside the first
cluster, so they are already in it. Nothing in it had been tuned.

## Figures

`kedge bench reopen`, release build, 7 replicas on one otherwise idle 32-core AMD EPYC virtual
machine with one disk. Histories from `kedge synth` with 24 recoveries, 6 crashed ones and a snapshot
every 200,000 transactions. Seconds from the command to the first acknowledged payment, three runs
each, the worst in bold. Every state matched a full replay.

| history | from | runs | one replica read |
| --- | --- | --- | --- |
| 2.0 GB, 1 million accounts | the oldest snapshot | **1.15**, 0.93, 0.92 | 62 MB |
| | the newest | **0.94**, 0.88, 0.82 | 50 MB |
| | full replay | **7.24**, 5.18, 5.03 | 2.0 GB |
| 10.2 GB, 10 million accounts | the oldest snapshot | 2.42, **2.43**, 2.14 | 525 MB |
| | the newest | **1.94**, 1.65, 1.76 | 480 MB |
| | full replay | **29.51**, 26.53, 26.11 | 9.7 GB |

`kedge demo` took 25 s, in a debug build on a busy machine.

## What the benchmark times, and why

- **The whole command.** A run is `kedge cluster up --from`, so the clock also covers making keys,
  starting seven processes and opening the two accounts of the first payment. Timing
  `cluster recover` on a cluster that had already imported the history would leave those out, but
  every run would add an identity and a fresh snapshot, and "oldest" would no longer be one fixed case.
- **A real payment**, from a client that starts calling when the new certificate appears. The
  command's own return is reported beside it, as "all open".
- **A cold cache without root.** Each file of the history is synced and dropped with
  `posix_fadvise`. The host under a virtual machine may still cache the disk. The seven replicas share
  one page cache, so the bytes come from the disk once, and the CPU work is done seven times: the
  full replay of 10 GB used most of 750 CPU-seconds.
- **"Oldest" is a folder of hard links** with one snapshot and no sidecar, so the chain is collected
  from the ledger, and the source is never changed.
