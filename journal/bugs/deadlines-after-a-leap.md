# After a leap of the clocks, holds do not expire

**Found by** a model, testing the core.

**How it showed.** The replicas ran with their clocks an hour ahead for one payment. With right clocks again, a hold of 500 ms stayed held, and a payment due in ten minutes got `too_late`.

**Cause.** The ledger's time never decreases, so it stands still until the clocks reach it. Deadlines go by it.

**Fix.** None yet. Letting it run at half speed meanwhile would end holds within twice their time, and would double the span of wrong dates.

**Cost.** None.

**Test.** `field/holds/test_after_a_leap.py`, which is expected to fail.
