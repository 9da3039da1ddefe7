# A payment was called cancelled although its retry had settled

**Found by** a model, testing ids, holds and the gateway. The service had forgotten `X` and still knew `X~retry1`. `payment X --cancel` exited 0.

**Cause.** The look-up stopped at an unused first try.

**Fix.** `payment` then looks at the next 1,000 tries too.

**Cost.** One more read for an unused id.

**Test.** `field/paying/test_lost_retries.py`.
