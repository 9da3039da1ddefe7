# The runbook's disasters, word for word

**The gap.** Each bug of a recovery had its own test, and none followed the runbook from its first step to its last on the sample
cluster. Several bugs of 0.3.0 lay only in that order of steps.

**The test.** `field/recovery/test_runbook.py` starts four sites, spares, two mirrors, an archive and approvals. It copies `office/`, rotates the
operator's key, adds a bank, and then leaves the operator only that older copy. Two banks pay throughout. It loses one site, two, every
replica, or every replica and spare, and kills each recovery after each of its five steps, or not at all. Then it requires:

- every bank pays again, and no payment is there twice, the one in flight included;
- every payment that a survivor had committed is at its seqno, and a bank halts if and only if it was told of a later one;
- the run did what its dry run said, no lost machine has a seat, and the operators are those of the ledger.

The cases of ransomware fail on 0.3.0. Writing the test found [a mirror that was taken for dead](mirror-turned-the-key-away.md).

A model that reviewed it found that the first version did not look for the payment in flight, and never made a bank halt. Both are checked now.

**Not covered.** The nodes are processes on loopback, so the steps with `scp` and systemd are done by copying and starting.
