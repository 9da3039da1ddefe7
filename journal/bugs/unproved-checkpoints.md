# Checkpoints that were never proved

Found by models, testing the clients and reading the journal.

When a node could not read the segment with a bank's checkpoint, the client noted one such checkpoint and paid on. So a bank
paid on past a rollback while the archive was away. A second unread checkpoint, or an approved recovery, then dropped the note,
and the rollback was never seen. And if the segment was gone for good, the bank first heard of it at the next recovery.

The state now keeps every unproved checkpoint, and each successor must prove them all. No payment or decision is sent to a node
that has left one unproved. Other calls go on: refusing them all was simpler, but an operator must be able to revoke a key, and a
bank to stop its payments, while the archive is away.

A halt at a loss also implied that everything up to `after` was kept. If the bank's checkpoint lies beyond that seqno, nothing
shows it, and an earlier rollback may have taken more. The halt now [names a seqno that is proved](a-halt-that-hid-a-rollback.md).

**Cost.** A bank whose last checkpoint is only in the archive cannot pay while the archive is away, unless a person accepts.
After a bucket had been silent for 35 s, the halt lasted about 27 s more; after 5 s, no longer. The likely cause is that a node leaves
a silent bucket alone for 30 s.

**Tests.** `field/following/test_unproved_checkpoints.py` and `test_client_halts.py`.
