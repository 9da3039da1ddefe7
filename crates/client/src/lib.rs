//! A bank's client for the Kedge ledger, with the retry rules.
