# A camt.053 named a time whose payments it lacked

**Found by** a model, testing ids, holds and the gateway. With no `--until`, some payments were in neither that statement nor the next.

**Cause.** The closing time was read from the desk's clock after the balance.

**Fix.** The time is chosen first, and the balance is read at it. At first it came from the desk's clock, and a model, testing the fixes to the clients, found that a desk whose clock was off then got no statement. It now comes from the service, which gives its time as `error.now` when it refuses a later one. We first read it out of that refusal's text.

**Cost.** One more request.

**Test.** `field/gateway/test_statements.py`.
