# An unattended recovery seated replicas that were cut off from the keepers

**Found by** repeating a new process test, which failed in about one run of three under load.

**Cause.** The run went on once one seat reached a majority of the keepers, while the others were still trying.

**Fix.** It waits for those answers, if another node could take the seat. It still seats a node that is cut off where too few others answer in time, since one leader is enough to pay.

**Left.** A node reports a link as working until its last call is overdue, so one that was cut off seconds ago may be seated too. The simulation shows that with two replicas dark.

**Test.** None fails every time without the fix. With one replica dead, `field/unattended/test_cuts_from_keepers.py` seated three spares in 20 runs of 20 with it, and not in the one run without it. With all three alive, that was 17 of 20 against 14 of 20. So that test now demands the payment and one seated spare. `stories/unattended.rs` demands all three, and passes without the wait too.
