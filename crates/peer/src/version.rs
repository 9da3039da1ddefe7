//! The versions of the protocol between nodes. Each connection's handshake settles on one.
//!
//! Invariant: a program speaks its own version and that of the release before it. A message keeps
//! its layout within a version, and one that the earlier version lacks is not sent under it.

/// What both ends of a connection speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    /// Release 0.5.0.
    V3 = 3,
    V4 = 4,
}

impl Version {
    pub const NEWEST: Self = Self::V4;
    /// In the order of preference.
    pub(crate) const ALL: [Self; 2] = [Self::V4, Self::V3];
}
