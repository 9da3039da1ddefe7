# A file of agents was taken although it was cut off

**Found by** a model, testing ids, holds and the gateway. With the last row's `hold` cut away, transfers settled without the payee's word.

**Cause.** `hold` was not among the columns that need a line end.

**Fix.** It is now.

**Cost.** None.

**Test.** `field/gateway/test_rejections.py`.
