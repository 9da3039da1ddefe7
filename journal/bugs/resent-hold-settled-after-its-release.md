# A hold settles although its decider was told that it was released

**Found by** a model, testing the libraries. A loss took a hold with its release. The payer, who had not heard, sent it again. Accepting left it open, and a late confirmation settled it.

The same tester found two banks waiting for each other. A loss took a hold's expiry and its retry. The retry waited for the hold to end, and the hold for its decider to acknowledge, who waited for the retry.

**Cause.** A hold that was dated after the noted release counted as another one. Expiries were not noted at all.

**Fix.** A release is noted with its seqno, and an open hold is spared only if that release is still in the ledger. An expiry is noted like a release. A note of 0.6.0 has no seqno, so it spares a hold only in a folder that has never accepted a loss.

**Cost.** If a payer gives a lost hold's id to another hold, that one is released too. A decision's result has no values to tell them apart, and no id may name two payments. A test that expected it to settle was replaced.

**Test.** `field/holds/test_lost_releases.py` and `field/losses/test_noted_failures.py`.
