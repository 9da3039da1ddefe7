//! The versions of the protocol between nodes. Each connection's handshake settles on one.
//!
//! Invariant: a program speaks its own version and those of the two releases before it. A message keeps
//! its layout within a version, and one that the earlier version lacks is not sent under it.

/// What both ends of a connection speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Version {
    /// Release 0.5.0.
    V3 = 3,
    /// Release 0.6.0.
    V4 = 4,
    V5 = 5,
}

impl Version {
    pub const NEWEST: Self = Self::V5;
    /// In the order of preference.
    pub(crate) const ALL: [Self; 3] = [Self::V5, Self::V4, Self::V3];
}
