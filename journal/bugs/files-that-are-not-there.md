# Claims of files that were not there

Each was found by a model, testing the core or the operator's tools. All have one cause: what was once verified was never looked at again,
or one sample stood for all.

| how it showed | cause | fix |
| --- | --- | --- |
| A replica whose data directory was emptied went on acknowledging | It synced a handle to a deleted file | Each sync, and a look every 250 ms, checks the name's inode and length. The node stops |
| A missing bind mount passed for a new disk | Mounts were told by their devices | `statx` says so too |
| One failed `stat` refused every later start | An error counted as another device, and was noted | An error refuses that start only |
| A replica that came through a snapshot said `open` with a gap, and replacing disks then destroyed history | One segment was tried, and it showed only gaps across a power of two | The disk is listed before `open`, and from time to time |
| A deleted or rotten unsealed file left a hole while `unarchived` was 0 | Only the newest was watched, and an upload could build on one just found gone | Every file under a claim is watched, also after each upload |
| A lost branch's file hid a segment that the archive lacked | The listing went by seqnos | Contested names are proved |
| Under a disk budget, replaced disks held no snapshot, so the balances were only in the archive | A restore kept nothing that the archive had | Outside a recovery it keeps all that it used |

**Cost.** One `stat` for each sync of the log. `open` waits for one listing of `ledger/`, though serving does not. A replica that came through a
snapshot says `open` only once it has fetched the gap, and verified again whatever its note no longer proves. The uploader makes about
log₂ *n* small requests every 5 s, and reads a peer's unsealed files before it builds on them.

A note of a disk's mount left out any bind mount below it, so that one could still go missing unnoticed. It now has those too. Such a
mount may be systemd's alone, so its absence refuses a start only if the folder has no ledger.

**Tests.** `field/rollbacks/test_disks_in_place.py`, `field/archive/test_archive_holes.py` and `field/rollbacks/test_bound_folders.py`.
