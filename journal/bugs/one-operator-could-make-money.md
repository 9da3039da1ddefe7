# One operator could make money, with the monitoring key

**Found by** a model, working for a week as the operations lead. The manual has one operator make a key for monitoring, which is listed as a bank. The sample capped *each* bank's credit at a billion euros. So he opened an account for `monitoring` with that limit, and paid it away.

**Cause.** The sample's cap named no bank, although the manual says to give credit only to the central bank. Any other bank that he colluded with would have served as well.

**Fix.** The sample caps only the central bank. Where approvals are required, a bank with no cap gets no credit. The page on caps no longer shows a cap for every bank, and says what one does.

**Not chosen.** A role for monitoring. It would be a new feature and a change of format, and would leave the collusion open.

**Cost.** A service that was set up from the old sample keeps its cap. The changelog has the step.

**Test.** `field/manual/test_commands.py` sets a service up from the sample and the manual, and then tries to give credit as one operator.
