# A mirror that started before rolled-back replicas waited in silence

**Found by** a model, reading a test that failed now and then.

**How it showed.** The mirror started alone, from a snapshot beyond the end of the rolled-back ledger. It gave 503 with no alarm, and said that it was catching up.

**Cause.** It asks for a commit point only once it has been fed a block, and none followed its snapshot.

**Fix,** of the silence. After 10 s without a block it asks its snapshot's replicas, and raises the alarm of [a mirror that ran through the rollback](mirror-after-a-rollback.md) if they are behind it.

**Still open.** Like that one, it refuses reads until it is restarted. To begin afresh by itself would delete the snapshot, which may be the only copy of the lost balances, so that was not tried.

**Cost.** A call every 10 s or more from a mirror that has had no block since it started.

**Test.** `test_a_mirror_that_starts_first_from_a_lost_snapshot_raises_the_alarm`, which fails without the fix.
