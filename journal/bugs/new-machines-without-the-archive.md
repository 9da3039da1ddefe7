# Machines that were prepared in a disaster got no archive

**Found by** a model, testing the operator's tools. With only the copy of `office/`, or with a new file of `[[replicas]]`, the recovery kept 700 of 1,700 archived payments. No command spoke of an archive.

**Cause.** Only `cluster.toml`, which lies outside that folder, named the archive, and only a file of spares inherited it. A recovery missed an archive only if some machine had it set.

**Fix.** `operator.toml` names the archive, and every new machine inherits it. While either file names one and no machine has any, a recovery offers no loss without `--without-archive`.

**A move that only the nodes knew of** had the same effect: the new machines read the old place, which looked whole. Now each node remembers the places that it has
left, and keeps a note there that names the new one. A search that finds the note counts the archive as unread. The note is unsigned, so no machine follows it.

**Tried and dropped.** A later upload to the old place used to void the note, so that a clone with an archive of its own could not hold up the real service's recovery.
[That lost payments](a-survivor-voided-the-move.md).

**An archive that was first set on the nodes alone** leaves no trace outside them. So if no machine that answers has served, and none has an archive, a loss needs
`--without-archive`. A machine that has served without an archive reports the one that its peers told it of.

**No fix exists** for a move from a place that no node could write to again. Take a service that was destroyed at the moment of the move. Its old place,
its backups and the operator's old files are byte for byte those of the service that went on, and its recovery must succeed.

**Cost.** A service with no archive needs the flag to recover onto new machines alone. Release 0.4.0 cannot read an `operator.toml` with the new setting. A search reads one more note. A node that has moved its archive makes five small requests every 5 s.
**Test.** `field/recovery/test_what_the_folder_lacks.py`, which also shows what is left.
