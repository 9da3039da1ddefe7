# A revoked mirror was fed at a total restart

**Found by** a model, testing recoveries.

**How it showed.** A mirror was revoked, 500 payments followed, and the replicas restarted before the next snapshot. The mirror then had those payments.

**Cause.** Until it opens, a replica has the directory of its snapshot, and let the mirror in. It then committed its log sooner than it looked at the directory again.

**Fix.** It looks once a run, a piece or a read's answer is at hand. The directory changes before a block reaches the feed, so it is never older than what is sent.

**Cost.** A look-up for each.

**Test.** `test_replicas_that_restart_together_feed_no_revoked_mirror`, which fails without the fix.

## A parent mirror did the same

A model that attacked this found that a mirror which was paused or restarted passed those payments to a revoked child. It relayed each run as it came, and learned of the
revocation only when it executed that.

**Fix.** A mirror looks into each run as it arrives. While it has one that revokes a mirror and is not executed, it relays only what it has executed, and asks its directory
about the child each time.

**Considered.** Always relaying only what is executed is simpler, but mirrors [relay while they fetch](../decisions/mirror-feed.md) so that a storm's tree does not fill level by level, and
each hop would add its execution to every read.

**Cost.** A mirror unpacks each run twice; this was not measured. If a mirror was revoked since the snapshot that a parent is fetching, its children wait for it or find another.

**Test.** `test_a_mirror_that_catches_up_feeds_no_revoked_child`, which fails without the fix.
