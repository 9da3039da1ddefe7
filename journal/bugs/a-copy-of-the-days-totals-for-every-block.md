# A restart kept a copy of the day's totals for every block

**Found by** a model, testing the limits. Fourteen banks had paid each other in 18 currencies, and 6,000 single payments followed. After a power cut every node took 1.2 GB for a log of 4 MB. Under a limit of 1,000 MB, two replicas of three died at the start.

**Cause.** A block that is not yet committed keeps the state's day from before it, for undoing and for reads. So adding a payment to the table of who paid whom copied the whole table. A start, and a recovery's dry run, execute thousands of blocks before they commit one.

**Fix.** A block lays its own flows on top of a shared table (`books/src/state/day_sums.rs`). The layers are folded into a new table once they outnumber its rows. Memory and time so follow the payments, whatever the table's size. A reader folds a copy, which costs what reading the table did.

**Not chosen.** Undoing by subtraction. Reads of the committed day, and the shadow that writes snapshots, would each have needed their own way back through the journal. Committing during a start would not have helped a leader whose keepers are slow.

**Cost.** None in the format: the piece has the same bytes.

**Left.** A block with a change of the directory still copies the directory. That follows the number of changes in one segment, and not the payments.

**Test.** `field/days/test_memory.py`. Under 0.6.0 the replica's peak grew by 302 MiB.
