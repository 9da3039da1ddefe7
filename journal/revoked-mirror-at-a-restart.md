# A revoked mirror was fed at a total restart

**Found by** a model, testing recoveries.

**How it showed.** A mirror was revoked, 500 payments followed, and the replicas restarted before the next snapshot. The mirror then had those payments.

**Cause.** Until it opens, a replica has the directory of its snapshot, and let the mirror in. It then committed its log sooner than it looked at the directory again.

**Fix.** It looks once a run, a piece or a read's answer is at hand. The directory changes before a block reaches the feed, so it is never older than what is sent.

**Cost.** A look-up for each.

**Test.** `test_replicas_that_restart_together_feed_no_revoked_mirror`, which fails without the fix.
