# Backups, drills, audits and verification

These commands need only files and the service's newest certificate. Each takes `--json`.
[Refusals](../../docs/reference/errors.md) lists the codes of errors and warnings.

| command | reads | writes | answers |
| --- | --- | --- | --- |
| `kedge backup` | what the backup lacks | the backup | |
| `kedge rehearse` | what a recovery reads | nothing | Would a recovery work from these files, by which path, and how fast? |
| `kedge audit` | all history, and every snapshot | nothing | Is anything damaged or false? |
| `kedge sidecars` | a few summaries for each snapshot | `snapshots/*.endorsements` | |
| `kedge verify` | one receipt or snapshot | nothing | What does this file prove? |

## Where they read

`rehearse`, `audit` and [`inspect`](inspect.md) take `--identity PEM` and one or both of these:

| flag | place |
| --- | --- |
| `--data DIR` | A replica's data directory, whose node may be running, or a backup of this or any earlier identity. |
| `--archive URL` | The [archive](archive.md): a directory, or `s3://BUCKET/PREFIX`. The default is the directory that the node of `--data` last used. |

They go as far as any of these places holds blocks that the certificate's identity signed, so an old backup with today's
archive reaches today. With no archive, a recovery keeps its opening and the last 48 MB of the ledger in `service.opening/`
beside the certificate. These commands, and a recovery, read it with a backup from before that recovery.
For an older backup, the refusal names the certificate that is the way back.

| what is found | `rehearse`, `inspect` | `audit` |
| --- | --- | --- |
| other files, `._` companions | ignored | warning `stray_file` |
| `ledger/` or files in it are links to elsewhere | warning `linked_files` | the same |
| another service's segments | ignored | refused |
| a log that ends in the middle of an entry | warning `log_torn`; `rehearse` refuses a copy that has no `reach` | refused |
| a snapshot beyond the ledger's end | warning `ledger_damaged` | refused |
| a log that ends before its `reach` note, is damaged, or lacks an open segment | refused, unless the other place makes up for it. `rehearse` refuses a backup's damaged open segment even then | refused |
| files beyond a gap, which cannot be restored | refused; `rehearse` names the seqno up to which a recovery would keep the rest | refused |
| one file that claims a later identity, where `reach` names the certificate's | warning `stray_file` | the same; refused if its signatures fail |
| a clone's history, or an abandoned branch | the data directory's wins; warning `history_diverged` | the same |
| an archive that fails, is empty and unmarked, or is another ledger's | refused as `archive_unread` | the same |
| any other later identity that has opened | refused as `stale_identity` | the same |
| several certificates in the PEM file | the newest is used; refused if they are of different ledgers or that cannot be told | the same |

`losses` lists every accepted loss: the `epoch` and `fingerprint` that followed it, and `after`, the last seqno kept.

## backup

```sh
kedge backup --data /var/lib/kedge/data --to /backup/kedge
```

It runs beside the node, copies only what `--to` lacks, and prints the `seqno` and `epoch` reached. It notes that in
`reach`, and its newest snapshot in `contents`, so a copy that is cut short is refused. If it lacks only that snapshot, a drill with
`--full-replay` passes with a warning. A backup holds no key, and never counts as a disk in a recovery.

- It checks the checksums of what it copies, and follows links.
- It reads back the sealed segments, pieces and `ids/` that it copied earlier: 4 GiB of them, or a sixteenth if that is more, going on from where
  the last refresh stopped. One that has rotted is copied again, or named by every refresh (`copy_damaged`) until you put one back.
- It copies `ids/` too, so a service that is restored from it knows every payment id, even those of segments that the replica has dropped.
- It makes `--to` with mode 0700, since a backup holds every bank's payments. A folder that exists keeps its mode, but only the owner and the group can enter the folders with payments in it.
- It never removes a sealed segment. Snapshots are thinned as on the replica, except those that you have renamed and the newest before each gap in its history.
  While one of those is damaged, it removes no piece, and warns (`copy_damaged`).
- It refuses a folder that holds another ledger or more of this one, an archive, and a replica's own.
- It compares the two logs by their roots. If the service has gone on without something that the backup holds as committed, as
  after a loss or a rollback, it refuses: keep that backup for [`kedge lost`](#lost), and back up to a new folder. A replica under a disk
  budget may lack the segment to compare. It then refuses only after a recorded loss, and otherwise keeps both histories.
- Any other part of the old log that the refreshed ledger is not shown to hold goes to `set-aside/`, with a warning.
- If it is interrupted, run it again. Until then it still serves a recovery, though a drill may refuse it.

## rehearse

```
kedge rehearse --data /backup/kedge --identity service.pem
```

It verifies and rebuilds the state with the code that a recovery runs, and prints the same report.

| flag | effect |
| --- | --- |
| `--snapshot FILE` | Try only this snapshot. If it fails, replay in full. |
| `--full-replay` | Use no snapshot or delta: hash and execute every transaction from genesis. |
| `--receipts FILE...` | Refuse unless the ledger holds these transactions, and all that their receipts cover. |
| `--balances FILE` | Write CSV with the header `account,balance`, in the order in which the accounts opened. Ids are guarded against spreadsheets [as in a statement](../../docs/reference/commands.md). |

| field of the report | meaning |
| --- | --- |
| `path` | `snapshot`, `full_replay` or, as [the last resort](restore.md#choosing-a-snapshot), `slices`; from a cluster also `memory` |
| `snapshot` | Its `file`, `seqno` and `epoch`; `chain_links` from there to the certificate; and `chain_from`, which is `sidecar` or `ledger`. Null after a full replay. |
| `rejected` | Each snapshot that was tried and not used, with a `code` and a `message`. |
| `dangling_ignored` | Identities that crashed recoveries left behind. |
| `seqno`, `epoch`, `state_digest` | The state reached. They are the same on every path. |
| `ledger_bytes`, `bytes_read` | The size of the ledger that the state stands for, and how much was read to get there. Unread format 1 is estimated. |
| `reads` | Requests to disks, peers and the archive, each page of a listing and each miss included. |
| `warnings` | What did not stop it, each with a [`code`](../../docs/reference/errors.md) and a `message`. |
| `deltas_applied`, `segments_executed` | How the sealed segments after the snapshot were crossed. Many executed segments mean damaged deltas, and a slow recovery. |
| `seconds` | |

A drill refuses a backup if no place has, at its full length, some segment that it was made with since its last gap, or an older one of which it has a file. Of other segments that no place has, as under a
disk budget, it warns `history_incomplete`. It then also checks that `ids/` holds their payment ids. It reads every sealed segment of a backup that has `contents`, and refuses one that has rotted; elsewhere it reads only the head of those that it skips. It refuses a copy with no `reach`, unless that is of 0.4.0 or earlier and ends between two entries. It warns `not_checked` of that, and of an end that is
not known to be committed, as in the backup of a busy or cut-off node.
Nor can one directory show that it holds every acknowledged payment: only a recovery or a bank's receipt can.

## audit

```
kedge audit --data /backup/kedge --identity service.pem
```

It checks every block's signature, executes every transaction, and requires each sealed segment to be
the very bytes that its transactions give. It fails on damage to
any of these files, in the directory or the archive, even if the other has a good copy:

| file | check |
| --- | --- |
| every copy of a sealed segment | the same bytes |
| open segments of every identity, segments of other branches, the archive's unsealed entries | whole, of this ledger, and signed by the identity that they name |
| snapshots | verify and load from the pieces beside them, and lie within the ledger |
| pieces | have the hash in their name |
| sidecars | whole, signed, and their snapshot's own. One that a recovery has outdated is sound. |
| payment ids | no bank has used one twice. It compares all since the ledger began, even with `--since`, and needs 16 bytes for each in `TMPDIR` beyond 33 million |
| notes, and `ranges/` | their checksums; the ledger reaches as far as `reach` says |

`index/` and `ids/` are not read: a node checks each part as it uses it, and makes it again. The refusal names the file, and up to ten more. `warnings` name all that was not checked: other files, `set-aside/`,
a lost branch's snapshots, segments that one place lacks, and an end that no note vouches for. If a recovery opens while it runs, it may end with `stale_identity`: repeat it with the new certificate.

`--since SEQNO` starts from the last snapshot before that seqno, and the result's `first` says where. Pass the last
audit's `seqno`, and its `fingerprint` as `--since-identity`, to check only what is new. Seqnos are used again after an accepted loss,
so the audit goes back to any loss since that identity, or without `--since-identity` to any at all. If a recovery has gone back
behind that identity, it checks everything. It warns `history_incomplete` if the ledger ends before that seqno, with no such loss.

## lost

```sh
kedge lost --data /var/lib/kedge/data [--bank NAME] [--csv FILE] [--after SEQNO [--recovery OFFICE | --nothing-kept] [--abandoned FINGERPRINT]]
```

Lists what a replica, spare or mirror held and a recovery went on without. The node must have run this release since, and
followed or been given the new certificate; otherwise name the seqno with `--after`. `--bank` keeps what that bank could read: payments from it or settled to it, and changes to its keys and accounts. A transaction with `committed` false may or may not have
been acknowledged, and every seqno listed has been used again. Ask each node that returns: they hold different amounts. With `--after`, `--data` may be a backup.

A recovery may keep more than it knows to be committed, so a seqno alone shows nothing to be lost. Each row has a `verdict`: `lost`, or
`may_be_kept`, with which the command exits 1 (`not_checked`). A deposed leader's last requests are such, since they may have been sent
again and settled. Look those up in the ledger before a bank pays them again.

| with `--after` | what shows that a row is lost |
| --- | --- |
| `--recovery office`, or one `service.recovery-….json` from it | The link of the recovery that ended this log, even if `--after` is a later one's. What it kept is left out, if this log has the same root where that ends. This is the default if `--data` lies in the operator's folder. |
| `--nothing-kept` | Your word that the ledger has all of this log up to that seqno and nothing beyond, where no note exists: after a rollback, or a recovery by release 0.3.0 or earlier. It counts for a log that is committed up to that seqno. |

With `--after`, what the node has set aside for an earlier recovery is left out, and its identity named under `earlier`. A branch's `accepted` is null unless a recovery's link shows that the operators accepted a loss.

It exits 1, after listing what it can, if a log is damaged, cut short or missing, if a mirror's has a gap, or if the log lacks the root at which the recovery ended it. A log that ends sooner may merely have lagged, or hold what a rollback of the other disks took; only its node can tell, with the new certificate. Keep that disk. Without `--after` it
does so too if the node has the new certificate but could not compare all of its log with that ledger, if an old mirror's ledger has not been compared, or if it has set a forked log aside.
Such a mirror holds both histories, so `--nothing-kept` shows no row of it to be lost.
A mirror can compare only while the service is open and its disk has room.
The command also exits 1 for a log
that goes on from the very loss that `--after` names, since that is normally the living ledger. If `kedge recoveries` does not
list its identity, or lists a later loss after the same seqno, name it with `--abandoned`.

## sidecars

```
kedge sidecars --data /var/lib/kedge/data --identity service.pem
```

A sidecar joins an old snapshot to today's certificate. Nodes refresh their own, and a recovery needs none. Run this
before handing a backup's snapshot to someone who has no ledger.

## verify

```
kedge verify --identity service.pem --chain payment.chain old-payment.receipt
kedge verify --identity service.pem snapshots/00000000000000200225.snapshot
```

For a receipt it prints the transaction. A receipt that an earlier identity signed needs its chain,
from `GET /v1/identity/chain?seqno=N`.

For a snapshot it checks the receipt, and the sidecar and `pieces/` beside it, and prints the seqno and the state digest.
A missing or outdated sidecar is a refusal (`not_endorsed`). The file survived any `losses` that are listed.
