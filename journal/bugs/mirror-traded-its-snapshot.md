# A mirror gave up its snapshot for an older one, in a disaster

**Found by** a model, testing recoveries.

**How it showed.** The current replicas were lost, with no archive. The operator started a replica that was behind, or had a backup, and then the
mirror. The recovery kept 1,300 of 4,300 payments, all of which the mirror had executed.

**Cause.** The closed replica introduced the mirror and gave it its own snapshot. Saving that removed every snapshot that did not lead to it, later ones
too. The mirror's log then rested on nothing.

**Fix.** A mirror saves no snapshot that is older than one on its disk until a commit point shows it to be current.

**Cost.** A listing of one folder, five times a second, while it waits.

**What remains.** After a rollback of every disk the mirror does become current, and then keeps the lost history's log without its snapshot.

**Test.** `test_a_mirror_that_restarts_beside_an_old_backup_keeps_its_own_snapshot`, which fails without the fix.
