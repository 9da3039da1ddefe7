# A refresh did not notice rot in what it had copied

**Found by** a model, attacking the fixes to backups.

**How it showed.** A bit was flipped in the middle of a backup's segment, or of a snapshot's piece. Every later refresh exited 0 and said
nothing, while the replica still had a good copy.

**Cause.** A file of the right name and length was taken as sound. Only a segment's summary was read.

**Fix.** `restore/src/backup/recheck.rs`. Each refresh reads back 4 GiB, or a sixteenth of the backup if that is more, from where the last
one stopped. It copies a rotten file again, or names it, and then reads that file every time. It reports how much it read.

**Considered.** Reading everything would make each refresh of 3 TB as long as the first copy. A random share would need no note, but bounds nothing.

**Cost.** That read. In a backup over 4 GiB, rot may wait 16 refreshes.

**Tests.** `test_rot_in_the_middle_of_a_file_is_mended_or_named` in `field/backups/test_backup_refresh.py`, which failed first, and the one in `recheck.rs`.
