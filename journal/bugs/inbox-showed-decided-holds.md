# An inbox showed a hold that paid another bank

**Found by** a model, testing ids, holds and the gateway. A bank held money between two of its own accounts, and named another as the decider. That one's inbox said `settled`, and it got nothing.

**Cause.** The gateway took every hold from another bank for one to its own.

**Fix.** For a hold that names its bank as the decider, it asks the ledger whether that bank owns the payee's account. If not, it leaves the hold and its ending out.

**Cost.** One read for each such account on a page.

**Test.** `field/gateway/test_inboxes.py`.
