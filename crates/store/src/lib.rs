//! Segments, snapshots and the archive of the Kedge ledger.
