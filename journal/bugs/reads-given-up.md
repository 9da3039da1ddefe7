# A read was given up for the leader that had refused it

Found by a model, testing the clients.

**How it showed.** Only the leader had lost its archive. From 300 ms away, or with a slow archive, every command that read old history ended
`unavailable`, although two replicas could answer. The Python client got through.

**Cause.** The Rust client leaves an attempt after 200 ms if it prefers another node. The leader's 503 took that preference away, and its next status, 40 ms later, gave it back.

**Fix.** A read is not left for a node that has said that it cannot answer it, unless the node that has it fails.

**Cost.** If that node goes dark, the read waits up to 2 s longer. Writes are as they were.

**Test.** `a_slow_read_is_not_given_up_for_a_leader_that_has_refused_it`. Two attempts at a smaller test on real processes passed without the fix, and were dropped. The finder's script passes with it.
