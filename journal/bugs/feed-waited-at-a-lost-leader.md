# An inbox stays at a leader that is cut off, and every hold expires unread

**Found by** a model, testing the clients. The others had a new leader within a second, and the inbox was 29 s late.

**Cause.** Neither end looked up while a page waited.

**Fix.** A waiting page reads again each second, which a node that is cut off refuses. The Rust client also asks each second who leads, so it leaves a paused node.

**Cost.** A read each second for each waiting page, and a round of statuses for each waiting Rust client. Python stays at a paused node until its wait is over, which is 10 s for a feed.

**Test.** `field/gateway/test_neighbours.py`, and `a_read_that_may_be_held_leaves_a_deposed_leader_at_once` for the client.
