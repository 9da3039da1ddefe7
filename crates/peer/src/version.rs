//! The versions of the protocol between nodes. Each connection's handshake settles on one.
//!
//! Invariant: a program speaks its own version and that of the release before it. A message keeps
//! its layout within a version, and one that the earlier version lacks is not sent under it.

/// What both ends of a connection speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    /// Release 0.4.0.
    V2 = 2,
    /// Format 4, with keepers and payments' ids.
    V3 = 3,
}

impl Version {
    pub const NEWEST: Self = Self::V3;
    /// In the order of preference.
    pub(crate) const ALL: [Self; 2] = [Self::V3, Self::V2];
}
