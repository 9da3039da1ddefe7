# Synthetic histories

`kedge synth` makes a ledger with a past, for drills and benchmarks. It runs the product's own
executor, sealer and recovery openings, so the files are those that a service of one replica would
have left.

```
kedge synth --dir history --size 2GB --recoveries 24 --crashed 6
kedge rehearse --data history/data --identity history/service.pem
kedge cluster up --dir cluster --from history/data --identity history/service.pem
```

It writes the data directory `data/`, with a sidecar for every snapshot, and last of all
`service.pem`, the newest certificate. It refuses a folder or an archive that holds a history
already. It prints `seqno`, `epoch` and `state_digest`, which every restore must reach.

| flag | default | |
| --- | --- | --- |
| `--size` | | About how large the ledger is. It comes out a few percent larger, and more with very small segments. |
| `--recoveries` | 0 | Disaster recoveries. The epochs' lengths are very uneven. |
| `--crashed` | 0 | Recoveries that died and left a dangling branch: a third at the tip, the rest in mid-history. |
| `--accounts` | 1,000,000 | The default shrinks so that accounts take at most a quarter of the size. A number that you give is always opened. |
| `--seed` | 1 | Fixes every payment and its seqno, within one release. Keys are always fresh, so digests differ. |
| `--snapshot-every` | 200,000 | Transactions in a segment. |
| `--ids` | `none` | The payments' ids: `random` UUIDs, or `v7` ones of the ledger's time. With `none` they go on channels. The benchmarks `payments`, `storm` and `reopen` take it too. |
| `--traffic` | `zipf` | Or `uniform`. |
| `--snapshots` | `all` | `ends` writes only the oldest and the newest. The newest is then stored whole, not as deltas on a base. |
| `--format-1` | | Writes about that much of the ledger in format 1, as release 0.1.0 did, and upgrades there. With the whole size, there is no upgrade. |
| `--archive` | | Puts sealed segments in a folder or in `s3://bucket/prefix` instead; see [the archive](archive.md). Snapshots and open segments stay in `data/`. |
| `--keep-keys` | | Leaves each identity in `identities/`: `000007.pem` and `.key` for epoch 7, `000007-dangling-1.pem` for a crashed rival. |

## What is in it

| | |
| --- | --- |
| banks | `bank01` to `bank14`, each with 8 channels. Their keys, and the operator's, are thrown away. |
| accounts | Random IBANs of eight countries, 18 to 28 characters long, in euros, dealt to the banks in turn. Most open early, and the last about 80% of the way in. One in 97 has no credit. The others have one of 200 limits, all too high to be reached. |
| payments | About 300 bytes each, with references in several scripts, in requests of 1 to 512. |
| times | From the start of 2025, at 30,000 transactions a second. |
| skew | Payees follow Zipf's law with the exponent 0.99, and payers the same law within their bank. The busy accounts are scattered over all the others. |
| rejections | One payment in 100 is spoilt in one of four ways, and some more lack funds. |
| snapshots | One at each full segment, and one at a recovery if half an interval has passed, so short epochs have none. The first is in epoch 0 if the history is longer than an interval. |

[Performance](../measurements/earlier-figures-books.md) has the speed.
