# A backup of undone elections could not be refreshed

**Found by** a model, testing the core.

**How it showed.** After images of a quiet ledger were put back and paid on, each refresh said that the backup, at seqno 21, was further than the replica, at 121.

**Cause.** The guard compared the terms of the two logs' last entries, and a rollback uses terms again.

**Fix.** A later term no longer counts once the replica holds the backup's last root, and has signed a commit beyond it.

**Cost.** None.

**Test.** `test_a_backup_of_the_undone_elections_is_refreshed`.
