# Who does the work in a recovery

## The problem

A recovery must be safe to kill or to run twice, and its time is the figure that we are judged on. Someone has to restore the state, someone has to mint the key, and seven replicas need both.

## Options

| option | why not |
| --- | --- |
| The command restores, mints and ships the state | The operator's machine would hold the service key and need the ledger's bytes. The state would cross the network seven times after the restore, not during it. |
| One replica restores, and the others copy its snapshot | Serial: restore, write 450 MB, send it, load it. One machine's memory would decide the state. |
| **Every new replica restores at once, and the command only orders the steps** | Chosen. It reads the deltas seven times, but the time is that of the fifth-fastest restore, and five digests must agree before a key is minted. |

Only the last was built. A replica whose own log ends in the chosen entry reads nothing from its peers.

## The anchor file decides

A replica has no "recovering mode" to be left in. It serves under whatever its anchor file holds, unless that identity is fenced. Opening is only the operator handing over a certificate. That is safe at any time after publishing, because a certificate is published only once its record is final. So a replica that missed the recovery, one that was restarted in mid-step and one that is told to open all take the same path.

Steps that change anything are queued to the one task that also runs the engine, and run even if the command has gone. The command can therefore return after five replicas, and the other two finish by themselves without restoring twice.

## What the paper design got wrong

**"The record is final once a majority holds it."** Not with one rollback. B recovers on four running replicas and opens. One of them, R, is rolled back. A slower attempt A with a lower ballot had fenced one of B's disks earlier, and now fences R and the three others. It has five answers, and a record on the last four is a majority: two successors. The model finds this with three replicas in 16 steps. A record is now final only on as many disks as the count rested on, which also rechecks that none of those has restarted since its fence.

**A dead end.** If the successor was recorded and all its machines were then destroyed, every later run would adopt an identity that has no disks. With `--accept-loss-after`, and no disk of that identity answering, the record is passed over.

## Smaller decisions

- The old epoch's last segments are written as sealed copies, cut at the same places as a running replica would cut them. One big final segment was simpler, but another replica may already have sealed and snapshotted part of it, and then two segmentations of the same history would exist.
- The evidence for the old epoch's last cut goes in the opening block. Without it, 24 recoveries leave 24 segments that must be executed on every later restore: up to 1.4 GB.
- Receipts handed in by banks are checked by a rehearsal before the fence. That restores twice, but a refusal then leaves a healthy service running.
- The new key was first given to any replica that the command had named, which included the machines being replaced. It now goes only to the new identity's own replicas.

## Where a recovery's seconds went

Seven replicas on one machine, four cores each, 10 million accounts, every connection through a proxy that adds 12 ms to a round trip. Two replicas were paused throughout, as a dark site. The kernel had no netem. **The machine was busy with builds**, at a load of 30 to 110 on 32 cores, so only large differences mean anything. Each cell is the range of three runs, in seconds.

| change, each on top of the last | load | key retired at 5,000 payments a second: the gap | its `restore` step | all killed under load, then held: `mint` step |
| --- | --- | --- | --- | --- |
| every replica restores from files | 82 to 98 | 3.03 to 4.87 | 2.33 to 3.86 | not run this way |
| go on from the state in memory | 92 to 99 | 0.70 to 0.75 | 0.07 to 0.12 | |
| the same, measured again | 46 to 83 | 0.46 to 0.47 | 0.05 to 0.07 | 0.13 to 0.59 |
| fetch only missing entries, over warm connections | 29 to 37 | 0.46 to 0.52 | 0.04 to 0.07 | 0.52 to 0.72 |
| write the sealed copy beside the restore; leave signatures to it | 53 to 85 | 0.54 to 1.15 | 0.08 to 0.28 | 0.09 to 0.14 |

- Memory is the whole gain for a retired key. Restoring from files was three times slower than the minter's own report said (0.8 to 1.5 s). We took that to be the followers, which each read the holder's open segment for the sake of its last few entries.
- Fetching only those entries showed no gain that the noise would let us see: `restore` on held replicas took 0.93 to 1.73 s before and 0.79 to 1.84 s after. It stays because it removes up to 60 MB a replica from the holder's link, which loopback hides.
- Writing the copy early took about 0.5 s off `mint`. The restore beside it was slower in that run (1.77 to 2.54 s), at twice the load; how much of that the copy caused is not known.
- We expected the look on held replicas to fall once it checked no signatures. It did not: 0.32 to 1.26 s before, 0.41 to 0.57 s after. What it spends that on was not found.

Not built: restoring before the fence. It would overlap only the fence, 0.03 to 0.09 s here. Nor does a replica that is in mid-restore at the fence keep that work.

## Small states are still read from files

Reusing memory always would have been simpler. But a recovery of a running service is the only routine proof that the files alone would do, and below 50,000 accounts it costs next to nothing. The simulation picks either path by its seed.

## A silent replica: begin again

Pausing the minter failed a recovery after 15 s. The same held for the only holder of the best log, and for any of exactly five fenced disks.

| option | why or why not |
| --- | --- |
| Mint on a second replica after a fixed delay | A slow disk then leaves dangling identities, and it covers one of the three cases. |
| Have the minter push the key | The minter can still stop half way. |
| **Begin a new attempt when a needed replica is silent and the others would do** | Chosen. It is a second run, which the model already covers. Replicas keep their restored state across it. |

The simulation then found what the paper had not. With four of five installed, and one of those dying, the fifth had to open; it could not if it was still reading the log or the key from the dead one. Now any installer hands the key on, and the command records only once every live replica has the log. A replica's own "I could not read the log" was also taken for its silence, which hid the one that really was silent.

What is left: if the new epoch's first leader dies just after its first commit, while a slow replica is still suspect, the service waits for it or for another recovery. That is the roll call's rule for any restart.

## Entry ids do not name a planted log

A test cut a log's last block and padded it with blank entries. Where that block was an empty one, the padded log won, fairly: it lacked no transaction. The others then extended their own logs from it by entry id, reached the same state, and sealed different bytes, so the opening was refused. A request for entries now carries a digest of the ids and lengths that the caller has, and replicas must agree on the manifest as well as the state.

## Memory can be wrong

The chaos simulation corrupted a balance in one replica's memory, and then recovered. That replica went on
from memory, its digest differed, and with too few others to do without it the recovery was refused. Nothing
false opened, but a restore from files would have healed it. On any such disagreement the command now begins
again, and every replica reads its files.
