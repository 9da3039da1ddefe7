# Every place that destroys a file, or takes "unread" for "none"

A model read each call that removes, renames, truncates or replaces a file of a ledger, and each `.ok()`, `let _` and `unwrap_or` in
`restore`, `local::lost` and the offline commands. Two more passes read the lines of those kinds that were added since, in every crate but the clients. Neither read the older ones of the recovery's machine. Paths are under `crates/`.

## Files

| where | what goes | why it may |
| --- | --- | --- |
| `store/log.rs`, opening | a torn end | It was never synced. Anything that may be damage is copied to `set-aside/` first |
| `store/log.rs`, `truncate_after` | entries that a leader lacks | `rules::discard`: nothing committed goes unless the leader shows the same root |
| `store/log.rs`, `replace` | the whole log | It is moved to `set-aside/` |
| `store/hole.rs` | damaged bytes | A shared entry proves the patch, and the file is copied aside first |
| `store/cut.rs` | what follows the closing block | It is an unfinished footer. The closing block is compared first |
| `store/disk.rs`, `draft.rs` | `.partial` files | They never had a name |
| `store/set_aside.rs`, `local/lost.rs` | an ended identity's log | The ledger holds it by root, or it was copied aside durably. A damaged or uncommitted one is moved aside |
| `store/snapshot/retention.rs` | snapshots and pieces | Derived, and a newer one has just been published. Any failure to read but damage stops it |
| `history/maintenance/disk.rs`, `recognise.rs` | a bad segment, on the disk or in the archive | Its replacement was checked against the committed root |
| `history/maintenance/archive.rs` | segments, under a budget | The recognised archive has just given back the same bytes |
| `history/maintenance/snapshots.rs` | a lost branch's snapshot of the same seqno | Derived: that branch's segments have other names, and stay |
| `history/maintenance/runs.rs` | a run of the same name | **Mended**, below |
| `history/index`, `restore/sidecars.rs`, `ranges/` | indexes, sidecars, ranges | Derived |
| `mirror/log.rs` | old files of the log | The archive holds them and no fork is suspected, or the bound of 1 GiB requires it. The rest is set aside. [Mended](lost-without-a-comparison.md) |
| `mirror/pieces/cache.rs` | older snapshots | A newer one is synced first |
| `restore/backup.rs`, `backup/guard.rs` | open segments | The backup's ledger holds them by root, or they are copied aside |
| `restore/backup.rs` | a sealed segment that is cut or rotten | The replica's has the same root in its name, and its checksums are right |
| `restore/backup/snapshots.rs` | snapshots | The replica has thinned them, and a later one of the same stretch stays. [Mended](refresh-without-a-comparison.md) |
| the same | pieces | No snapshot that stays names them. **Mended**, below |
| `restore/backup/recheck.rs` | a segment or piece that has rotted in the backup | The replica's has the same name, and its checksums or its hash are right |
| `store/zeros.rs`, `local/lost/alarms.rs` | their own notes | Each is replaced whole, and no log goes with it |
| `node/replica/notice.rs` | the archive's notices, and the node's own if they cannot be read | No transaction goes. A node that keeps a notice puts it back |
| `restore/backup/opening.rs` | an earlier opening's segments | [Mended](kept-openings.md) |
| `restore/keep.rs` | a file that cannot be read | Its replacement is proved |
| `restore/opening.rs` | nothing | It writes only where the identity has no log |
| `node/replica/sources.rs` | a file that could not be read | **Mended**: a handed-in file, which is unverified, now only fills an absence |
| `node/host/durable_state.rs` | a damaged note | It is moved aside, and the disk stops counting |
| `commands/admin/drill.rs` | a drill's folder | It holds links and the drill's own payments |
| `commands/cluster/import.rs` | a segment of another length in a new cluster's archive | The imported folder keeps its own |

## Errors that are passed over

| where, in `restore` unless named | what an error becomes | why it may |
| --- | --- | --- |
| `candidate`, `pieces`, `slices`, `replay`, `restore`, `divided`, `reseal`, `offered`, `audit::start_before` | a slower way to the state | The state is checked against its evidence |
| `furthest/{scan,runs,known,ahead}`, `identities` | that file offers nothing | Every source is metered, and `furthest/unread.rs` names one that failed. An identity that cannot be read counts as opened |
| `furthest/{mirror,mirror_snapshot}` | that mirror offers less | A mirror may lie anyway. Its problems are warnings |
| `history::shared_with` | "different" | The loss is dated early |
| `furthest/choose.rs` | "holds it", when ranking | **Not by roots**: a fork inside a segment that no source has goes unseen. Otherwise one lost file would split a history in two |
| `branches` | "not abandoned" | The certificate is then refused as stale |
| `own_log` | no note, for the first check | The error is raised by the second |
| `missing::last_gap` | "no gap" | It only words a refusal |
| `inspect` | an empty field | The drill's refusal is reported beside it, and unread segments are gaps |
| `audit/files.rs` | nothing | A lost branch's segment over 1 GiB was called damaged. **Mended**; `field/backups/test_long_branch.py` |
| `backup/copies.rs` | no verdict | The restore has judged those files |
| `backup/recheck.rs` | "rotten", or a start from the first file | It is copied again or named |
| `furthest.rs`, beyond a gap | no better refusal | The first refusal stands |
| `store/zeros.rs` | "synced" | The log then counts as damaged, and not as torn |
| `local/lost/alarms.rs` | an alarm | It names the error |
| `backup/guard.rs` | "cannot tell" | [Mended](refresh-without-a-comparison.md) |
| `backup/opening.rs` | a short copy | [Mended](kept-openings.md) |
| `local/lost.rs` | an earlier start of the loss, or "not exact" | `kedge lost` then exits 1 |
| `mirror/reconcile.rs` | no question for the replicas | Reconciling meets the same error, raises an alarm, and leaves the log uncompared |
| `furthest/earlier.rs` | that mirror's earlier log fills no gap | The gap is named |
| `local/lost/listing.rs` | no known ancestors | **Mended**: the failure to list is an error |
| `commands/offline/mod.rs` | the kept opening is not read | The command then refuses the certificate |

## A renamed snapshot lost its pieces

**Found by** a model reading the backup's code, and shown by another that looked for that report's test.

**How it showed.** A backup's snapshot was kept as `2026.snapshot.keep`. A later refresh deleted its pieces, and it no longer verified.

**Cause and fix.** Only names that end in `.snapshot` protected pieces. Now any file in the backup's `snapshots/` that reads as a snapshot does.

**Test.** `test_a_snapshot_that_was_renamed_keeps_its_pieces`, in `field/backups/test_backup_refresh.py`.

## The archive's runs were overwritten

**How it showed.** Every disk was rolled back, and the service paid on under the same identity. A run's name has only its identity and its
entries' indexes, so 3 of the 15 runs that alone held the lost payments were replaced.

**Fix.** A sound run with other bytes is copied to the archive's `set-aside/` first. A recovery's search reads it there.

**Cost.** One more read for each upload of a run.

**Test.** `field/archive/test_archive_alone.py`. It also deletes or damages each file of an archive in turn, and puts an older copy back. Sealed segments have
[their own entry](damage-in-the-archive.md).
