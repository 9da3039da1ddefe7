# Replicas that were frozen through a recovery paid as they woke

**Found by** a model, reading [the notice](notice-of-a-recovery.md), and then shown with `SIGSTOP`.

**How it showed.** All replicas were frozen and taken for lost, and the service was recovered from the archive. They woke, and acknowledged
payments under the ended identity for some seconds.

**Cause.** Replicas that keep running hold no roll call, and look for a successor only every five seconds.

**Fix.** A replica keeps a pulse. After a gap of 3 s in it, no read begins and no write is taken or acknowledged until it has looked for a successor,
as a roll call's candidate does. At first that left out checked removals, and the reads that a replica confirms or answers for a mirror: a second model had
a mirror that woke with the replicas give an old balance. They now wait too.

**What is left.** Replicas that were cut off, or whose clocks stood still with them, notice no gap. They pay until their next look. To prevent that,
each payment would have to wait for the archive.

**Cost.** A replica that wakes answers nobody for up to a second or two if a listed node or the archive is dark. Each request reads the clock twice.

**Test.** `test_replicas_that_were_frozen_through_the_recovery_acknowledge_nothing`, and `test_a_mirror_that_wakes_with_its_replicas_gives_no_old_balance`, which failed two runs in five before.
