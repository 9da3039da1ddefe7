# An unattended recovery seated replicas that were cut off from the keepers

**Found by** repeating a new process test, which failed in about one run of three under load.

**Cause.** The run went on once one seat reached a majority of the keepers, while the others were still trying.

**Fix.** It waits for those answers, if another node could take the seat. It still seats a node that is cut off where too few others answer in time, since one leader is enough to pay.

**Test.** `stories/unattended.rs`, and `field/unattended/test_cuts_from_keepers.py` for the payments.
