# A lost segment let a clone beat a real disk

**Found by** a model, trying the faults that the manual admits.

**How it showed.** One real disk was left, beside an archive with a clone's longer history. The segment in which the two part was
missing, or had one bad bit. The recovery took the clone's history, dropped the disk's 50 payments, and dated the loss after the
clone's end. `--floor` could not choose the disk's.

**Cause.** A comparison that could not be read counted as agreement, even with the floor.

**Fix.** If the chosen history cannot be read at the commit point of a disk, a backup or a mirror, and no later one bears it out, the recovery refuses, and names a
`--floor` for each side. A history that shows the floor beats one that cannot be read there. With enough disks, a floor that cannot be
compared is not held.

**Rejected.** Always taking the disk. One that is merely behind looks the same, and all later payments would go.

**A backup's own files** were then taken for one history, even across a gap, because a refresh that is cut short leaves the old log beside newer
segments. But so does a copy of a clone's files, and nothing in them tells the two apart. So a refresh now keeps the note `refreshing` until it is done, and without that the operator chooses. Making him
choose after a killed refresh too was tried first, and broke the promise that such a backup serves a recovery. The open segments before a
backup's log are offered and compared as well, since a clone's log would otherwise hide the backup's own.

An honest copy that never deletes has such segments too. A model found that, with one rotten segment, the refusal called the older one the machine's own history, and
so advised dropping half of its payments. It now says to move that file away. The refusal itself stays, since a copy that lacks that segment looks the same with a clone's files as without.

A listed replica that loaded such files moved the earlier open segments to `set-aside/`, where no search looked. The recovery then took the clone's history, and dated the loss
after its end. They are now marked as leftovers there, and the search offers them like those in `ledger/`, also from another machine. Offering all of `set-aside/` was rejected: a replica that has
merely caught up keeps its old log there, often before a gap, and each would have needed the operator's choice.

**What remains.** Only the four newest of those are read. A refresh cannot compare across a gap either, so it believes the replica that it is given. If enough disks count, a witness other than the floor that ends inside a lost segment is taken to be behind.

**Cost.** With a disk, a backup or a mirror that ends inside a lost segment, the operator must choose. So he must if release 0.4.0 was killed in a refresh across a gap. The longer history's loss is then dated from the
identity's start.

**Test.** `field/recovery/test_what_was_not_seen.py`.

## A segment that only the holder lacked

A model then killed a recovery after its mint, which leaves each new replica the newest segments alone. The rerun compared on such a machine, and called a segment missing
that the backup's machine had. A comparison now reads from every machine that answers. **Test:** `test_a_segment_that_another_machine_has_is_not_called_missing`.
