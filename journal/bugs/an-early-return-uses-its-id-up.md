# A lost return that is resent before its original is rejected for good

**Found by** a model, testing a record of clients' requests against the promises. **It is open.**

A loss took a payment and its return. The payee reconciled first, and its return got `unknown_original`. The original then settled again, and the return stayed rejected.

**Cause.** The executor records a rejection. After a loss it should refuse and record nothing, as it does for an unknown hold.

**Test.** The first in `field/losses/test_steps_of_reconciling.py`, which is expected to fail.
