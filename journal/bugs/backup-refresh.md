# Refreshing a backup erased the only copy of payments

**Found by** a model, reviewing the code; and three more, testing the operator's tools.

**How it showed.** Each refresh exited 0.

1. After an accepted loss, or a rollback of every disk, it wrote the service's log over a backup that alone held acknowledged payments.
2. It deleted the snapshots of another ledger's archive, or of another ledger's backup whose `reach` note was damaged.
3. It deleted its own good snapshot because the replica's copy had rotted.
4. It deleted its open segment when the sealed form of that had rotted on the replica, or been dropped under a disk budget.
5. Of a deposed leader's two open files it removed the first and kept the second, so that a restored backup raised a false alarm of
   lost transactions. An ended identity's log now goes whole.

**Cause.** The two logs were compared by epoch, term and index, which a restart raises. Whatever could not be read counted as an
empty folder, and files were removed because of their names.

**Fix.** `crates/restore/src/backup/guard.rs`. The replica's ledger must hold the backup's last committed root, or the refresh is
refused before it writes. Every open segment that is then replaced or removed is first shown to be held, by its last root, or else
copied to `set-aside/`. Any readable head says whose the folder is, and a folder that shows no owner is refused. A snapshot goes only
once the replica no longer lists it.

Setting a lost branch aside and going on was the other choice. A refusal was taken because it leaves the backup fit for a recovery,
which matters most if the loss was accepted by mistake.

**Cost.** After such a loss the next backup is a full copy, to a new folder. A refresh reads the summary of each new segment twice
more. Under a disk budget, one that comes after its segment was dropped keeps one open segment in `set-aside/`.

**Tests.** `field/backups/test_backup_refresh.py`. Its seeded test has no budgets or kills.
