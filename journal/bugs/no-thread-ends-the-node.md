# A node that cannot start a thread exits

**Found by** a model, reading the restore. Open.

**Cause.** About a dozen places start threads in a way that panics, and any panic ends a node. It is a crash like any other, so nothing is lost.

**Considered.** Letting the reader do with fewer threads is easy, but it then takes all that are allowed, and the next start elsewhere fails: in a restore, in the vault, or in the runtime's own pool. A fix needs one bounded pool for all of them, and has not been tried.

**Test.** None. One that lowered a running node's limit on tasks lacked the right to do so.
