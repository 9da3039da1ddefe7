# Each restart of the keepers let the time run ten minutes further ahead

**Found by** a model, testing the core.

**How it showed.** Most replicas were a day ahead, so the ledger stood ten minutes ahead. Each rolling restart of the keepers added ten more. Beyond thirty, signed payments were refused.

**Cause.** A keeper that started gave a ledger that was ahead ten minutes of room, in case the leader's pace had begun earlier. The leader used it, and the next start gave it again.

**Fix.** A start gives no room. A keeper that restarts alone has its fellows' pace. For the case that all restart, the leader keeps the gap small: while the time goes on without the clocks, it records
a leaf after 30 s of quiet. And it no longer runs a silent keeper's limit on, so it dates no block by the pace of keepers that are down.

A keeper's pace also ran on for ever from the furthest that the ledger had ever been ahead, which left an intruder that leap. It now begins anew at each block that the keeper's clock allows.

**Cost.** If the ledger is ahead of the keepers' clocks, and all restart while a block is on the replicas alone, that block waits for about 30 s at most. A quiet ledger with wrong clocks gains a leaf or two a minute.

**Tests.** `field/keepers/test_leaps.py`, and `stories/false_leader/times.rs` in the simulation.
