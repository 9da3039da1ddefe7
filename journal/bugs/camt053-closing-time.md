# A camt.053 named a time whose payments it lacked

**Found by** a model, testing ids, holds and the gateway. With no `--until`, some payments were in neither that statement nor the next.

**Cause.** The closing time was read from the desk's clock after the balance.

**Fix.** The time is chosen first, and the balance is read at it.

**Cost.** A desk whose clock is fast waits for that time, and fails if it does not come within `--timeout`.

**Test.** `field/gateway/test_statements.py`.
