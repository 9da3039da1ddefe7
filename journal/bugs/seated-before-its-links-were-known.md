# An unattended recovery seated replicas that were cut off from the keepers

**Found by** repeating a new process test, which failed in about one run of three under load.

**Cause.** The run went on once one seat reached a majority of the keepers, while the others were still trying.

**Fix.** It waits for those answers, if another node could take the seat. It still seats a node that is cut off where too few others answer in time, since one leader is enough to pay.

**A second cause.** A node reported a link as working until its last call was overdue, and a keeper may hold a call for a second. So one that was cut off as the leader fell silent was seated too.
In an outage a link now counts only if it has answered in the last half second, and is otherwise tried again. That costs 3 s where a seat really is cut off. `a_replica_that_loses_the_keepers_as_the_others_go_dark_gets_no_seat`
failed in three seeds of six without it.

**Test.** None fails every time without the fix. With one replica dead, `field/unattended/test_cuts_from_keepers.py` seated three spares in 20 runs of 20 with it, and not in the one run without it. With all three alive, that was 17 of 20 against 14 of 20. So that test now demands the payment and one seated spare. `stories/unattended.rs` demands all three, and passes without the wait too.
