# A removal beside a hung disk stopped all payments

**Found by** a model, testing the core.

**How it showed.** One disk of three hung, or three of seven, and payments went on. A sound replica was removed. Nothing committed any more, so the removal could not be undone, and the status said that payments flow.

**Cause.** A change of the voters waited only for a majority that answers the roll, as a replica with a hung disk does.

**Fix.** That majority must also have synced the leader's log as it ended when they were asked. A disk can still hang just after that, as it can at any time; the status does not see that a change of the voters is stuck. No fix was tried for that, and `test_the_status_sees_a_disk_hang_in_the_middle_of_a_removal` is expected to fail.

A first version gave up on a replica that had been silent for a second. A model that attacked it kept a removal waiting beside syncs of 1.2 s.

**Cost.** Under load a change waits for one more sync, and for as long as a needed replica is over 10 s behind. While one waits, a new node is fed up to 10 s later.

**Tests.** `test_a_removal_waits_while_those_that_stay_need_a_disk_that_hangs` and the one after it, in `field/membership/test_removals.py`.
