# With no snapshot, a lost segment costs all that follows it

**Found by** a model, checking the manual's limits for a proof. This one had none.

**How it shows.** A history lacks one old segment. With its oldest snapshot, a drill reaches the last state. With none it refuses, and says that a recovery would lose all from the gap on.

**Cause.** The state is built from slices alone only where a snapshot has lent its terms.

**Fix.** A restore that meets a gap now tries the slices without a snapshot too, unless it was told to replay. The manifest says where each chunk of terms lies, so only a gap that holds some of those needs a snapshot.

**Test.** `test_a_gap_is_crossed_although_no_snapshot_is_left`.
