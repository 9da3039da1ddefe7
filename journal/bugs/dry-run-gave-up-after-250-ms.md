# A dry run offered a loss for machines that answered late

**Found by** a model, reading why tests failed under load.

**How it showed.** Two sound replicas of three answered a second after the third. The dry run refused with `too_few_ledgers`, and offered a loss.

**Cause.** A machine was dark 250 ms after the first call, which one lost packet exceeds.

**Fix.** Without keepers, a dry run gives a machine that has not refused the connection 2 s. Through keepers nothing is lost by going on without it. No limit can tell a dead machine from a slower one, which is why the operator attests to that.

**Cost.** Where the lost machines answer nothing at all, the dry run takes 2 s, not 0.3 to 0.7.

**Test.** `field/recovery/test_truthful_reports.py`.
