# Two rolled-back disks forked the ledger with no total restart

**Found by** a model, following up suspected losses on the servers.

**How it showed.** Three replicas were cut off, and two of them crashed. Two of the four that went on paying were rolled back, and
came up on the far side. Those five held a roll call, and reopened without 100 acknowledged payments.

**Cause.** A roll call is held whenever four replicas are suspect, and outlasts one rollback.

**Fix.** Each node notes its commit point in `marks`, beside its key, once a second while it moves, and gives it with its answer to
the roll. If some replica that answers has kept running, the roll call waits until its candidate's log has every such point.

A model that attacked this found two mistakes in our first version. It compared with the best log that answered, which could be a
spare's, or that of a mute replica that was then passed over. And a mark outlived a rollback of every disk, and held up later roll
calls; a replica now lowers it when it is cleared.

We weighed having such a roll call bear three rollbacks by counting alone. That takes all seven replicas, so four crashes beside
one dead replica would close the service, which the promises forbid.

**What remained** is in [the next entry](../decisions/pledges.md).

**Cost.** One small synced file a second on each busy node. No payment waits for it.

**Tests.** `stories/old_services.rs` and `field/rollbacks/test_old_services.py`.
