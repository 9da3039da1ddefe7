# The simulation timed a stop by the wrong clock

**Found by** the simulation, in one seed of its random faults.

**How it showed.** "A stop hangs": five seconds after the faults ended, a replica still waited for the leader to take its token.

**Cause.** The test's. That wait ends after 3 s, but the replica's clock ran at half speed, and the limit went by the world's.

**Fix.** A slow clock's machine gets its five seconds by that clock. Every other keeps the limit that it had.

We first suspected the product. Stopping maintenance before the call, and bounding the whole call, changed nothing, and were undone.

**Cost.** None.

**Test.** `the_promises_hold_through_random_faults`.
