# Elections that a rollback undid hid later payments in the archive

**Found by** a model, testing the core.

**How it showed.** Images were taken of a quiet ledger, which then restarted three times. The images were put back, and 100 payments followed. Every replica said that all was archived, yet a drill of the archive reached seqno 21 of 121, with no warning. Without keepers, the loss of every disk then kept 5 of 105 payments. `kedge audit` also called the archive damaged, for good.

**Cause.** A reader took the runs that reach the highest index. Each restart had archived entries without transactions, which lay above the new payments. No replica saw a rival in them, since both sides had the same last transaction.

**Fix.** If the runs fail to join, or end in an election that nothing was paid after, the reader looks among the 64 newest for one that leads on from the last transaction. It leaves out the runs that part from that history and hold no transaction. The audit names those as unused.

That alone would have let a clone's few payments in, beneath the real service's elections and with no note. So an idle replica judges the same runs as it does the newest. Our first try knew them by name alone, and missed a clone that had overwritten one, in 3 starved runs of about 13. It now also asks for their lengths.

**Weighed and dropped.** A note of a conflict for each idle branch would raise an alarm that only an operator can clear, after a rollback that lost nothing. Empty blocks until the log passes the old runs would still leave both branches to be joined.

**Cost.** Until the first payment after an election, each look at the archive asks for the length of each run since the last one. A search after such an election, or amid damaged runs, reads up to 64 more runs, in one more round trip. More follow only if one of them leads further. With more than 64 idle runs on top, payments stay hidden until the log reaches those 64.

**Test.** `field/archive/test_idle_branches.py`.
