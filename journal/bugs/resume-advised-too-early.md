# The advice after an outage left wages unpaid

**Found by** a model, testing ids, holds and the gateway. April's file equalled March's, and was run while the service was away. The advised `--resume` took March's payments for April's, and exited 0.

**Cause.** Every failure advised `--resume`, even before the run had looked for rows that were sent before.

**Fix.** Until that look has passed, the advice is to run the same command again.

**Cost.** None.

**Test.** `field/paying/test_saved_files.py`.
