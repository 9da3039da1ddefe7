//! The versions of the ledger's stored format.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A version of the stored format. Sealed segments never change, so every version is read for
/// ever, and one ledger may hold several: each from the cut at which it was turned on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
#[repr(u8)]
pub enum Format {
    /// What release 0.1.0 wrote. Its leaves have no salt and no time.
    V1 = 1,
    /// Each leaf has a salt and a time.
    V2 = 2,
    /// Leaves are as in format 2. The directory also has sites, spares and signed policies.
    V3 = 3,
    /// A payment may have an id, and the directory has keepers.
    V4 = 4,
    /// Authors sign their requests, and the ledger has a business day.
    V5 = 5,
}

impl Format {
    /// Every format, oldest first.
    pub const ALL: [Self; 5] = [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5];
    /// The newest that this program can write.
    pub const NEWEST: Self = Self::V5;

    /// The format that brought the layout of this one's leaves, which is all that a bank reads.
    #[must_use]
    pub fn of_leaves(self) -> Self {
        self.min(Self::V2)
    }
}

/// A version that this program does not know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is in format {0}, and this program reads formats 1 to {newest}; run a newer program",
    newest = Format::NEWEST
)]
pub struct UnknownFormat(pub u8);

impl TryFrom<u8> for Format {
    type Error = UnknownFormat;

    fn try_from(version: u8) -> Result<Self, UnknownFormat> {
        match version {
            1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            other => Err(UnknownFormat(other)),
        }
    }
}

impl From<Format> for u8 {
    fn from(format: Format) -> Self {
        format as u8
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        u8::from(*self).fmt(f)
    }
}
