# A replica whose disk hung left reads of history unanswered

**Found by** a model, testing the core.

**How it showed.** Reads of history got neither an answer nor a 503, so no client went to another replica.

**Cause.** They waited for the sealer or the disk, with no limit.

**Fix.** Such a read is refused as soon as the log's writer has waited 5 s for the disk. That writer also reads four times a second, so it notices on an idle ledger.

**Cost.** A timer for each read of history.

**Tests.** `field/reads/test_reads_are_answered.py`.
