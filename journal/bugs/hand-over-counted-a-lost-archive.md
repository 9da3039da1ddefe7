# Old replicas left on the strength of an archive that was known to be lost

**Found by** a model, testing the core.

**How it showed.** The archive was emptied, and every replica raised its alarm. All were then replaced over a slow link. They erased
their keys at once, and no node could read an earlier payment.

**Cause.** The hand-over counted all that any replica had ever verified in the archive. A newcomer repeats that from its peers, unread.

**Fix.** It counts what a replica has on its disk, and what it leans on under a budget while its archive is recognised. That is a new
call between nodes, since a message keeps its layout.

**Cost.** Without a budget, a leaver waits until a majority have fetched all history, though the archive has it. A node of 0.4.0
counts only for its disk, so under a budget a removal may wait until a majority are upgraded.

**Test.** `field/membership/test_hand_over_without_archive.py`.
