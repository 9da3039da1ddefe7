# A replica that returns with its old certificate shows no loss

**Found by** a model, testing a record of clients' requests against the promises. **It is open.**

After a last resort, a lost replica was switched on with 50 acknowledged payments beyond the loss. It raised no alarm, and `kedge lost` exited 0 with nothing. With the new certificate it listed them.

**Cause.** It compares its log only if its search finds a successor, and one that halts at a loss finds none.

**Test.** `field/losses/test_returning_with_the_old_certificate.py`, which is expected to fail.
