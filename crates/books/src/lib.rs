//! Accounts, payment rules, blocks and the state digest of the Kedge ledger.
