# The place that an archive had left passed a drill

**Found by** a model, testing the operator's tools.

**How it showed.** After a move, `rehearse`, `inspect` and `audit` passed on the old place at seqno 2,514 of 10,522, though a recovery refused it. And a recovery through keepers reopened on machines that named the old place. Under a disk budget, the history since the move could then not be read, and the alarm advised a backup.

**Cause.** Only a recovery's search of the archive read the note of the move, and one through keepers searches no archive.

**Fix.** The drill reads the note through the same function, and refuses. The audit warns. A node that lacks segments reads the note too, and its alarm names the new place.

**Tried in vain.** We first added the place to the alarm of damage beyond repair. That waits for former replicas to answer, and never came in 13 starved runs of about 17.

**Weighed and dropped.** Nothing signs the note, so no node goes where it points. A recovery through keepers does not stop for it either: it loses nothing, and must work with the archive gone.

**Cost.** One more read of each source in a drill or an audit, and one every 5 s on a node that lacks segments.

**Tests.** `test_a_drill_of_the_place_that_the_archive_has_left_names_the_new_one` and `field/keepers/test_moved_archive.py`.
