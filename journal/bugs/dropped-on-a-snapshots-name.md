# A disk budget dropped segments on a snapshot's name alone

**Found by** a model, reading the code for copies that are destroyed unread.

**How it showed.** In the tests, an empty file under a snapshot's name let every earlier segment go. The state then needed the archive.

**Cause.** The newest name in `snapshots/` decided what the state no longer needs.

**Fix.** That snapshot and its pieces are read first. If one is damaged, nothing more is dropped until the next snapshot.

**Limits.** Each piece is read once in a run of the node, so later rot is not seen here. Every dropped segment has just been read back from the archive.

**Cost.** Under a budget, one read of the state after a start, and then of the pieces that change.

**Test.** `nothing_is_dropped_on_the_name_of_a_snapshot_that_has_rotted`.
