# The list of changes left out credit that was given when an account was opened

**Found by** a model, working as the operations lead. `transactions --kinds changes` showed a limit that `change-accounts` gave, and not the same limit from `open-accounts`. The steps after a break-in rely on that list.

**Cause.** `is_change` knew only the directory's changes and those to accounts. The search also passes over a segment whose delta leaves the directory alone, so mending the first would have shown such an account only until it was sealed.

**Fix.** An account that opens with credit is a change, and a delta that opens one may have changes.

**Cost.** The search now reads the segments in which such accounts were opened, and decodes the new accounts of each delta.

**Test.** `field/reads/test_listed_changes.py`, before and after sealing.
