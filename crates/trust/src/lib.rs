//! Identities, Merkle proofs, receipts and the chain of endorsements for the Kedge ledger.
