# An inbox skipped payments between a bank's own accounts

**Found by** a model, testing the gateway. A payment or hold to an account that the file of agents lacks was not shown, if the same bank had sent it.

**Cause.** The gateway asked that file who owns the account.

**Fix.** For an account that is not listed, it asks the ledger.

**Cost.** One call for each such account in a page.

**Test.** `field/gateway/test_inboxes.py`.
