# A revoked key finished its requests

**Found by** a model, testing reads and rights; and another, testing the core.

**How it showed.**

1. A key's holder held a request's body back. The key was revoked and listed for another bank, or as an auditor's. The body then
   paid from the first bank's account, or added an operator.
2. An operator's key kept sending "list this key". It was back as soon as `kedge key revoke` had succeeded, since one of those
   requests shared the revocation's block.

**Cause.** The leader checked only that the key had some role, and by the directory at the start of the block.

**Fix.** The leader checks that the key's role suits the request (`Request::suits`). Any request other than payments ends its
block, so the directory that it checks by is the one that the request meets.

**Cost.** A block holds at most one request that is not payments, so many small requests to open accounts take a block each.

**Tests.** `field/keys/test_revoked_keys.py`.
