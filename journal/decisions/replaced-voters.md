# Rolled-back disks reopened the voters that they remembered

**Found by** a model, testing the core.

**How it showed.** A service grew from one replica to seven, and the first one's data was put back. It held a roll call by
itself, said `open`, and paid beside the other six. So did two rolled-back disks with three removed machines that had booted again.

**Cause.** A roll call takes its quorum from the best log among those who answer. Nothing outside the data directory said that
those voters had been replaced.

**Fix.** Before a replica acknowledges an entry that changes the voters, it notes that entry in `marks`, beside its key. It promises
its vote to no log that ends before it. A committed change has the marks of a majority of the old voters, and every roll call of
theirs needs one of those. A log that ends before the mark also counts the marked voters among its own, so a recovery does not take
the founder for one disk of one.

We first meant to mark only what is known to be committed. The model refutes that: the old voters can all acknowledge a change,
and be rolled back before any hears that it was committed.

**What no fix can reach.** An image of the whole machine brings back the old `marks` too. The machine is then, bit for bit, one
that lost power at the moment of the image and must reopen. It can only learn better from a node that it can reach. The model
shows this by rolling the mark back with the disk. Release 0.3.0 promised both that it reopens and that
the image is survived, and no rule can keep both. That test, in `field/rollbacks/test_open_images.py`, is expected to fail.

**Cost.** One more synced file for each step of a change of voters, and at a replica's first start under an identity. If a change
reached one disk only, that disk is rolled back, and all restart before anything else is committed, that replica does not help the
roll call; with three replicas that takes a recovery.

**Tests.** `model/voters.rs`, `stories/old_services.rs` and `field/rollbacks/test_old_services.py`.
