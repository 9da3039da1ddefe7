# Earlier figures: the books and `synth`

Measured on release 0.1.0, in format 1, to which salts and times add under 0.1 µs a payment, on a quiet virtual machine with 32 AMD EPYC cores. Each figure is the worst of three runs.

## The books alone

```
cargo run --release -p kedge-books --example speed
```

There are 10 million accounts, and each column is 2 million payments with 12-byte references, in
segments of 200,000, with no disk or network. All paths are checked to reach the same digest. The
figures are nanoseconds a payment: wall time, and in brackets the processor time of all threads where
that differs.

| | Zipf, blocks of 200 | Zipf, 8,000 | uniform, 200 | uniform, 8,000 |
| --- | --- | --- | --- | --- |
| leader: execute, hash and sign | 842 | 509 (1,551) | 701 | 501 (1,574) |
| follower: execute and hash | 705 | 459 (1,498) | 651 | 471 (1,533) |
| restore: execute a hashed segment | 86 (903) | 72 (835) | 73 (833) | 74 (886) |
| restore: apply deltas | 7 (51) | 4 (42) | 7 (51) | 5 (49) |
| off the write path: keep the shadow current | 88 | 77 | 75 | 92 |
| off the write path: delta and digest at a cut | 45 (382) | 38 (363) | 52 (418) | 44 (412) |
| bytes of delta | 4.8 | 4.5 | 9.2 | 9.0 |

So one executor carries about 1.2 million payments a second in small blocks, and 2 million in large
ones. Opening an account takes 627 ns. Copying the state and indexing all 10 million accounts takes
about 60 ms, and 0.75 s of processor time.

## `synth`

```
kedge synth --dir history --size 2GB --recoveries 24 --crashed 6
kedge synth --dir history --size 6GB --recoveries 24 --crashed 6 --accounts 10000000
```

| history | snapshots | seconds | MB/s |
| --- | --- | --- | --- |
| 2 GB, 1 million accounts | 38 | 8.6 | 235 |
| 6 GB, 10 million accounts | 136 | 28.8 | 212 |

That includes syncing every segment and snapshot.
