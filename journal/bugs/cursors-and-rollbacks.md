# A cursor read on across a rollback of every disk

Found by a model, testing the reads. Every disk was put back and the ledger grew again under the same identity. A cursor of
the lost history got a 200, so its reader kept payments that were gone and missed those that took their seqnos.
Before the ledger had passed it, the cursor got `history_lost` with the ledger's present end as `after`, which was too late.

**Cause.** A cursor's root was checked only when a recorded loss would have refused it.

**Fix.** It is checked for every page. Nothing says where such histories part, so both cases are `history_diverged`,
which names no seqno. A cursor of release 0.3.0 has no root, and is refused only while the ledger is short of it.

**Cost.** A page by cursor takes a second read, with a consistency proof, unless the ledger has not moved.
It is a 503 if the cursor's last transaction is within a segment that cannot be read.

**Test.** `field/reads/test_cursors_after_a_rollback.py`.

A refusal carries no checkpoint, so a mirror that had gone on with the new history could also tell an open connection
that a payment did not exist. Clients now have a mirror prove its history before they pass on its 400, 404 or 409, which
costs a round trip (`field/following/test_client_halts.py`). A replica cannot be rolled back without closing its connections.

Also mended here: a feed whose `until` had passed asked again without a pause, in both clients (`field/reads/test_readers.py`).
