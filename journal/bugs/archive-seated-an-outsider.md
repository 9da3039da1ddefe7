# An edit of the archive gave an outsider a seat

**Found by** a model, testing recovery.

**How it showed.** One replica's key was replaced in the head of the archive's newest run, or of a mirror's log, which takes no key. The
approved plan kept that seat, and the outsider fetched the new service key. A head that named one replica reopened five as one.

**Cause.** For a history that was found in files, the seats and the count of disks came from Raft's membership, which nothing signs. A plan
then fixed the seats, so the restored directory was never asked.

**Fix.** The rehearsal names the directory's replicas, and they replace the membership of every log whose disk does not count. If a history in
files cannot be rehearsed, the recovery is refused before its fence. A machine of 0.4.0 names none, so its list is held against the directory's keys.
A node also takes its own log for damaged if a voter is no member, which Raft cannot start with.

**Not chosen.** Refusing unknown keys would have left the shrinking.

**Cost.** A rehearsal that fails on the one machine that found the history now stops that run.

**Test.** `test_seats_are_those_of_the_directory`; `test_an_altered_head_spoils_nothing[voters-backup]`.
