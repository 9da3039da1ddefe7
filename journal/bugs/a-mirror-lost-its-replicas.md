# A mirror that started first never served again

**Found by** a model, testing the clients. Every replica was replaced after a mirror's last snapshot, and then all nodes restarted together.
The mirror answered 503 for good, even after a further restart.

**Cause.** With nobody to introduce it, a mirror starts from its own snapshot. It took the replicas from that snapshot's directory, and then
wrote them over its notes, which had the right ones.

**Fix.** If its notes name other replicas, they serve as its introduction until its books have reached the seqno of the notes.

**Cost.** None.

**Test.** `test_a_mirror_that_starts_first_finds_replicas_that_its_snapshot_lacks`, which fails without the fix.
