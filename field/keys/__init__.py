"""A key has the rights that the ledger gives it, and no others."""
