# Two rolled-back disks still lost payments in a roll call

**Found by** two models: one fixing [the first case](../bugs/rollbacks-without-a-restart.md), one writing tests for what it left.

**How it showed.** Five replicas behind a cut, two of them rolled back, reopened without acknowledged payments if all five had
restarted, or if the rollbacks came within a second of the payment.

**Cause.** The marked commit point was heeded only beside a replica that had kept running, and it is a second old. Nor can it be made
newer: a follower acknowledges an entry before anybody knows that it is committed.

**Fix.** Each node writes a *pledge* beside its key before it acknowledges an entry or gives a vote: that entry, and that term. A roll
call needs promises from a majority that have pledged nothing beyond its candidate's log, a log with every marked commit point, and a
term above every pledged one. One pledge alone holds nothing up, since its entry may never have committed. The model finds a loss
without the entries, and another without the terms.

If every node has restarted and every voter answers, nobody is left to wait for. They reopen as before, and now raise an alarm.

**What cannot be closed.** If the pledges go back with the disks, the five that answer hold exactly what they would after a power cut
with two dark, when they must reopen. The model finds the loss with `PledgeOutlivesTheDisk` off. That takes two images of whole
machines. If one of the five has kept running, they hold what they would after four crashes beside two dead replicas, when they must reopen too.

**The sync.** At first the pledge was not synced. A model, going through the known issues, showed the same loss on real processes when the
two machines also lost power. It is now synced, and only after the log. Side by side, a power cut could leave a majority with pledges of an entry
that no log holds, which is just what a rollback leaves, and the roll call would wait or raise a false alarm.

**Cost.** A second sync, of 72 bytes beside the key, for each batch that a node appends and for each vote. Every payment waits for it.
The roll has a trailing field. Several rolled-back
disks no longer reopen while a voter is dark: that takes a recovery.

**Tests.** `model/main.rs`, `stories/old_services.rs` and `field/rollbacks/test_two_rollbacks.py`.
