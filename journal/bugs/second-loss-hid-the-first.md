# A halt at a second loss hid the first

**Found by** a model, testing the clients. A gateway followed a loss that took a payment which its folder had missed. After a second loss, the halt named only that one, and one acceptance ended both.

**Cause.** A halt was made from the lineage after the identity that was held, without the loss that the state had as not yet accepted.

**Fix.** A halt, and the state's note, name whichever loss begins earlier.

**Cost.** None.

**Tests.** `field/following/test_unseen_losses.py` and `test_shared_folders.py`.
