# A replica that was removed by force went on voting

**Found by** a model, testing the operator's tools. While another replica refilled its disk, the removed one voted and got every new payment.

**Cause.** The leader waited for the hand-over of every working leaver's history, forced or not.

**Fix.** It no longer asks that of one that the ledger has as forced out. Like one that was silent, it loses its vote, and keeps its keys until the others have its history.

**Cost.** None beyond what `--force` says. **Test.** `field/membership/test_handovers.py`. Hiding a segment did not show the bug, so the test slows the link.
