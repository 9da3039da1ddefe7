# A rollback of every disk gives a lane's number out again

Found by a model, testing the clients. It is open.

**How it shows.** Every machine goes back to an image, and no recovery follows. A new payment is given a lost one's number. If the two are equal, that number says
`settled` of the new one, and the lost one is never made. It takes a desk whose folder went back too, or a bank that uses its lanes again: with 256, the seventh new
desk was given the lost number.

**Cause.** Lanes are [divided among epochs](numbers-after-a-loss.md), and a rollback begins none. The ledger and the desk are exactly as they were when they gave the number out.

| tried on paper | why not |
| --- | --- |
| a desk that has halted takes new lanes | a new desk, or one that went back too, never halts |
| bind a free number to its file's inode or change time | a snapshot of the file system keeps both, and it does nothing for a bank with 256 lanes |
| a random part in each number, recorded in the ledger | sixteen digits have no room, and it needs a rejected payment before each real one |
| never use a lane again | a bank has 4,096 channels for good |

**Meanwhile.** A recovery begins an epoch, so one after the rollback prevents it.

**Test.** `test_a_printed_number_after_a_rollback_of_every_disk`, which passes with that recovery and is expected to fail without.
