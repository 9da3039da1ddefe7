# A payment that was never sent is left in doubt

**Found by** a model, testing the clients on an overloaded machine. `kedge pay` in a read-only folder gave `outcome_unknown` where `unavailable` is due. Nothing was paid.

**Cause.** An attempt's timer starts before the client tries again to store its checkpoint. If that takes over 200 ms, the attempt can be given up, and then counts as sent.
Delaying each refused `open` by 300 ms gave the same answer.

**Fix.** The client stores before the timer starts.

**Test.** `field/paying/test_doubt.py`. Two tests in `field/following` that excused the answer are strict again.
