# A cursor read on across a rollback of every disk

Found by a model, testing the reads. Every disk was put back and the ledger grew again under the same identity. A cursor of
the lost history got a 200, so its reader kept payments that were gone and missed those that took their seqnos.
Before the ledger had passed it, the cursor got `history_lost` with the ledger's present end as `after`, which was too late.

**Cause.** A cursor's root was checked only when a recorded loss would have refused it.

**Fix.** It is checked for every page. Nothing says where such histories part, so both cases are `history_diverged`,
which names no seqno. A cursor of release 0.3.0 has no root, and is refused only while the ledger is short of it.

**Cost.** A page by cursor takes a second read, with a consistency proof, unless the ledger has not moved.
It is a 503 if the cursor's last transaction is in a segment that cannot be read.

**Test.** `field/test_cursors_after_a_rollback.py`.

Also mended here: a feed whose `until` had passed asked again without a pause, in both clients (`field/test_readers.py`).
