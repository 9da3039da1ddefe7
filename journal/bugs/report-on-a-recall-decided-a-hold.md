# A report on a request to cancel decided the hold

**Found by** a model, testing the gateway. A pacs.002 that accepted a camt.056 settled the transfer that was to be cancelled.

**Cause.** Only a report on a return was refused.

**Fix.** A report that names any of ISO's messages but pacs.008, pacs.009, pacs.028 or the inbox's camt.054 gets AG03.

**Cost.** None.

**Test.** `field/gateway/test_messages.py`.
