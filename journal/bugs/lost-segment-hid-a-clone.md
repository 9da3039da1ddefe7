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

Also rejected: setting a backup's old log against its own newer segments. A refresh that is cut short leaves both, with a gap between,
and the recovery from it was refused (`field/backups/test_backup_full_disk.py`).

**What remains.** The files of one backup are taken for one history, even across a gap. If enough disks count, a witness other than the floor that ends inside a lost segment is taken to be behind.

**Cost.** With a disk, a backup or a mirror that ends inside a lost segment, the operator must choose. The longer history's loss is then dated from the
identity's start.

**Test.** `field/recovery/test_what_was_not_seen.py`.
