# After a hole in history, a replaced disk never said `open`

**Found by** a model, attacking the recovery from a mirror's snapshot.

**How it showed.** Some transactions were in no segment anywhere. An emptied replica voted and served, but said `catching_up` for ever, so
the operator could not go on replacing disks.

**Cause.** An emptied disk waited for all of history, where it need only wait for all that anybody has.

**Fix.** It says `open` once it has sought the rest in vain, every member has said that it lacks that too, and any archive is recognised
and not known to hold it. That alone would lose files: a segment that the hole keeps from being proved counts as nobody's copy, but joins
the history if the hole is ever filled. So each disk first copies those from the members, by their checksums. While a member has one only
damaged, an emptied disk still waits, and names the file.

**Cost.** One listing of each member's `ledger/`, only while history is missing everywhere.

**Tests.** `field/archive/test_disks_after_a_hole.py`; and `history/tests/history/lost_segments.rs`, since it takes segments of format 1 or 2 for a hole
to hide others.
