# A rejected transfer settles after a loss

**Found by** a model, testing the fixes to the clients. A gateway answered RJCT RC01, a recovery accepted a loss, the agents were mended, and the same message got ACSC.

**Cause.** The loss took the gateway's cancellation of the UETR, which only the ledger records. The bank was told to repeat its cancels, but had made none itself.

**Open.** The steps for reconciling now say to cancel those UETRs again.

**Test.** `field/gateway/test_rejections.py`, as a known issue.
