# After a leap of the clocks, holds did not expire

**Found by** a model, testing the core.

**How it showed.** The replicas ran with their clocks an hour ahead for one payment. With right clocks again, a hold of 500 ms stayed held, and a payment due in ten minutes got `too_late`.

**Cause.** The ledger's time never decreases, so it stood still until the clocks reached it. Holds and deadlines go by it.

**Fix.** While a hold is open, that time goes on at half the speed of the leader's monotonic clock, whatever the clocks read. So no hold ends early, each ends in about twice its time, and the
clocks still catch up. At full speed they never would. Going by the clocks' own progress fails: a slow clock that is heard and then unheard would add half its error each time.

**Why `too_late` stays.** Take two histories. In one, the clocks read a day ahead and are set right. In the other they are right, and are then set back a day. Every node sees the same in both.
In the second, a bank has seen the ledger pass its deadline without the payment, and has paid again under a new id. If the first attempt now arrives and settles, it has paid twice. So it must be
rejected there, and therefore in both. Nor can the leap be refused: after a restart it looks like an outage of a day, and refusing those would date payments a day early.
For the same reason a time inside the leap cannot be placed, and a read for it is refused.

**Cost.** With holds always open, dates are wrong for twice as long. A new leader counts on from the last block, so a hold on a quiet ledger gains what the last one had counted. Each block takes one more lock.

**Test.** `field/holds/test_after_a_leap.py`. The one for the deadline shows the limit, and is expected to fail.
