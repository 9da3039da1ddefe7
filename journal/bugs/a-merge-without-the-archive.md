# A merge that could not read the archive dropped it

**Found by** the sweep of failing reads, in a whole run of the suite on a loaded machine.

**How it showed.** The disks ended at seqno 24, and a search had found 476 in the archive. One listing then failed in the merge. The last resort's dry run planned to open at 24, and listed the archive's 476 beside it.

**Cause.** The command asked only the searches whether the archive was read. A merge stood for every source that it was to read, whether it had or not. That scene needs a merge only now and then, which hid it.

**Fix.** What a search found in the archive counts as merged only if the merge read the archive too. Otherwise it is compared by roots like any new history. If that does not settle it, the run refuses with `archive_unread`.
Refusing at every such merge was simpler, but one machine with a broken mount would then stop a recovery that needs nothing from the archive.

**Test.** `a_merge_that_cannot_read_the_archive_does_not_drop_what_a_search_found_there`, in the command's model.

A second model, reading that change, found its sibling: the machine with the best disk had no `archive` set, as another had. Its merge read none, and stood for it all the same.
The merge now runs on the machine that read the furthest archive, and one that read none never stands for it. Seats that cannot read the archive then make the recovery refuse, until it is set there.
