# Replicas that were frozen through a recovery paid as they woke

**Found by** a model, reading [the notice](../decisions/notice-of-a-recovery.md), and then shown with `SIGSTOP`.

**How it showed.** All replicas were frozen and taken for lost, and the service was recovered from the archive. They woke, and acknowledged
payments under the ended identity for some seconds.

**Cause.** Replicas that keep running hold no roll call, and look for a successor only every five seconds.

**Fix.** A replica keeps a pulse. After a gap of 3 s in it, no read begins and no write is taken or acknowledged until it has looked for a successor,
as a roll call's candidate does. At first that left out checked removals, and the reads that a replica confirms or answers for a mirror: a second model had
a mirror that woke with the replicas give an old balance. They now wait too.

**A second freeze.** A model suspected this from the code, and a test showed it. The replicas woke, read that there was no notice, and were frozen again while
they waited for a dark spare. The service was recovered. They woke, ended that look, and paid. The pulse had stood still during the look, so it showed no second gap.
It is now watched throughout, and a look with a gap in it is made again.

**What no fix can reach.** Replicas that were cut off, or whose clocks stood still with them, notice no gap. They pay until a look succeeds. Until then they see what
they would if the spares, the archive and the operator had failed, when payments must flow. Only [`sites_needed`](../../docs/operator/setup.md#choose-the-machines) stops them, by making each payment wait for
the other side. That test, in `field/rollbacks/test_open_images.py`, is expected to fail.

**Cost.** A replica that wakes answers nobody for up to a second or two if a listed node or the archive is dark. Each request reads the clock twice.

**Test.** `test_replicas_that_were_frozen_through_the_recovery_acknowledge_nothing`, `test_replicas_that_are_frozen_again_as_they_look_for_a_notice_acknowledge_nothing`, and `test_a_mirror_that_wakes_with_its_replicas_gives_no_old_balance`, which failed two runs in five before.
