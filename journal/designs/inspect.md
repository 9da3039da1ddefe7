# Inspecting a data directory

```sh
kedge inspect --data DIR --identity service.pem --html drill.html
```

`inspect` shows what a data directory, a backup or an archive holds, and what a recovery from it would do. It
changes nothing, and goes on past damage or a wrong certificate. It exits with 0 whenever it could
look; a script should read `refusal`, `gaps`, `losses`, `warnings` and the verdicts under `--json`.

| flag | meaning |
| --- | --- |
| `--html [FILE]` | One page with a timeline, to file as the record of a drill. It loads nothing and runs no script. Without `FILE`, it goes to standard output. |
| `--archive URL` | Read this [archive](archive.md), [with or without](offline-commands.md#where-they-read) `--data`. |
| `--newest N` | Check only the newest `N` snapshots. Each check loads a whole state, so use this where there are thousands. |

## Identities

One row an identity, oldest first, with its seqnos, its parent and the disks that its recovery had. Each loss
that was accepted on the way to the identity supplied is also under `losses`, and in the verdict.

| `standing` | meaning |
| --- | --- |
| `anchor` ● | The identity supplied. |
| `endorsed` ○ | On its verified chain. |
| `dangling` ├─ | Left by a recovery that died before it opened. It holds no payment and is ignored. |
| `unendorsed` ? | It has opened, but the identity supplied does not vouch for it. Usually the certificate is not the newest. These rows are what the files claim; confirm a fingerprint by another route before using its certificate. |

## Snapshots

| `verdict` | meaning |
| --- | --- |
| `verified` | Its receipt, its chain and every byte of its state verify. `chain_from` is `sidecar` or `ledger`. |
| `rejected` | With a `code` and `message`, as in [a recovery's report](../../docs/reference/errors.md). `ledger_damaged` means that the ledger after it has a gap, which the drill did not cross. |
| `ahead` | It verifies, but is newer than the start of this directory's log, as in a copy taken while the node ran. |
| `not_checked` | Older than `--newest` allows. |

## Gaps

A gap is a range of seqnos whose segment is missing or has an unreadable summary, or that the log is
known to have reached and no longer holds. `inspect` does not read the bodies of old segments;
`kedge audit` does.

## The recovery

`recovery` is the report of a real drill, as from `kedge rehearse`, and takes as long. A backup that is not whole, which `rehearse` refuses, gets a warning. If a recovery
would refuse, `refusal` has the code and the reason instead. Both speak of these files alone: a real
recovery also counts the replicas' disks, and may find elsewhere what this one lacks.
