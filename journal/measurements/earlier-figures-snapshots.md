# Earlier figures: what snapshots cost

Release 0.1.0, with 10 million accounts (a state of 450 MB) under Zipf 0.99, with a snapshot every 200,000 payments. The
figures are from one run of 66 snapshots, which takes in a new base, on a 32-core AMD EPYC machine with
ext4.

| | median | worst |
| --- | --- | --- |
| written for each segment (mean 2.0 MB) | 0.7 MB | 11.5 MB |
| time to write and publish a snapshot at its cut | 20 ms | 49 ms |
| a log's append and sync meanwhile | 0.4 ms | 1.9 ms |
| loading and verifying one on 4 threads, warm cache | 156 ms | 192 ms |

At the end 11 snapshots were kept, in 578 MB.

Writing happens off the payments' path. A new base is 80 MB, and is
[spread over several segments](../../docs/formats/snapshots.md#writing). The log is a thread that appends 9 KB and
syncs it every millisecond, on the same disk.

```
cargo run --release -p kedge-store --example snapshot_cost -- skewed   # or uniform
```

## Restore and restart

One replica on 4 cores, with 10 million accounts and a cold page cache, restores from the oldest snapshot and then restarts.
The releases [ran in turn](beside-0.4.0.md#restore-and-restart), three times. 0.5.0 is a build from before commit 52a48ed. The first two columns share a history that 0.4.0 made.

| | 0.4.0 | 0.5.0 | 0.5.0, on its own history with realistic ids |
| --- | --- | --- | --- |
| restore, until the state is indexed, s | 0.58, **0.62**, 0.58 | 0.39, 0.39, **0.40** | 0.45, **0.48**, 0.44 |
| the whole of `cluster up --from`, s | 4.2, **5.1**, 4.8 | 4.6, **5.2**, 5.0 | 4.1, 4.4, **4.5** |
| peak memory by then, MiB | 1,041, **1,043**, 986 | **1,124**, 1,078, 1,071 | 1,183, 1,201, **1,224** |
| restart, the whole of `cluster up`, s | 0.55, **0.62**, 0.59 | 0.45, 0.43, **0.46** | **0.52**, 0.51, 0.49 |
| peak memory by then, MiB | 600, 600, 600 | 620, 615, **622** | 717, **719**, 713 |

The goal of half of 0.4.0's time is **missed** for both. The goal of 50 bytes an account is **missed** too: the process peaks at
up to 75 in a restart, and 128 in a restore.

```sh
kedge synth --dir h --size 4GB --accounts 10000000 --snapshots ends --archive $PWD/h/archive
scripts/bench-cold h
```

## Slices

Release 0.2.0: what [slices](../../docs/formats/slices.md) add to a sealed segment, and what a state takes from them alone,
full terms included. Payments are about 300 bytes. The times are for bytes already in memory, on 4
threads of a machine that was very busy, one run each.

| accounts | traffic | payments a segment | slice | manifest | share of the entries | rotation, segments | reads | rounds | MB read | ms to build and verify |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | either | 200,000 | 24 KB | 0.2 KB | 0.04% | 1 | 1 | 1 | under 0.1 | under 1 |
| 10 million | Zipf | 200,000 | 1.19 MB | 9 KB | 2.0% | 23 | 82 | 1 | 416 | 486 |
| 10 million | uniform | 200,000 | 1.19 MB | 10 KB | 2.0% | 32 | 93 | 1 | 467 | 150 |
| 50 million | Zipf | 200,000 | 1.19 MB | 45 KB | 2.1% | 85 | 383 | 2 | 2,038 | 809 |
| 50 million | uniform | 200,000 | 1.19 MB | 45 KB | 2.1% | 139 | 445 | 2 | 2,283 | 990 |
| 200 | Zipf | 200 | 1.3 KB | 0.4 KB | 2.7% | 4 | 4 | 1 | under 0.1 | 5 |
| 1 million | Zipf | 200 | 9.6 KB | 4.3 KB | 22.8% | 254 | 319 | 2 | 40 | 22 |

Those are in format 2, where full terms take 37 bytes an account; format 3 packs these ids into 11. Here the accounts open together. Where they
open over a long history, their terms take up to one read for each 16,384 accounts.

```
cargo run --release -p kedge-bench --example slice_cost -- 10000000 zipf 200000 300
```
