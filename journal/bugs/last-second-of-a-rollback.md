# A recovery was lossless without the last second before a rollback

**Found by** models that attacked [the closure after a rollback](rollback-past-the-operators.md).

**How it showed.** Every data directory went back, and a spare held all but the last 50 payments. A plain recovery called itself
lossless without them. So did one of four disks of five that had gone back by less than a second.

**Cause.** The recovery weighed the marked commit point, which is up to a second old. Only the roll call weighed the [pledge](../decisions/pledges.md).

**Fix.** A restarted node whose log ends before its pledge reports that pledge. If it is beyond the best log too, that disk vouches for
nothing, and the other disks that count must meet every majority. This is the roll call's rule, and its code. So one rolled-back disk
among enough others stops nothing, even with a tail that never committed.

A pledge is written after its entries, so a crash leaves none beyond the log. The exception was a tail that was cut before the
pledge was lowered. It is now lowered first. That window was found by reading, and has no test of its own.

**Cost.** A pledge does not say what its entry held, so disks that lost only blank entries also need the loss accepted. A payment does no more work.

**What is left.** The pledge goes back with an image of the whole machine, and release 0.3.0 writes none.

**Tests.** `test_a_recovery_sees_that_every_disk_went_back_by_a_moment` and the one after it, in `field/rollbacks/test_old_services.py`.
`a_receipt_shows_that_every_disk_was_rolled_back` and `no_node_follows_a_recovery_that_lacks_what_it_saw_committed` needed the false
verdict for their set-up. They now take the notes beside the keys away too.
