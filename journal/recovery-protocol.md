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
