//! Counters and identifiers, each its own type so that none can stand in for another.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            /// The one after this.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

/// Fixed-size bytes that are hex to people and raw to binary formats.
macro_rules! fixed_bytes {
    ($(#[$doc:meta])* $name:ident, $len:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> std::result::Result<S::Ok, S::Error> {
                if to.is_human_readable() {
                    to.collect_str(self)
                } else {
                    self.0.serialize(to)
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> std::result::Result<Self, D::Error> {
                if from.is_human_readable() {
                    hex::deserialize(from).map(Self)
                } else {
                    <[u8; $len]>::deserialize(from).map(Self)
                }
            }
        }
    };
}
pub(crate) use fixed_bytes;

counter! {
    /// A transaction's place in the ledger, from 1. As a size, 0 is the empty ledger.
    Seqno
}
counter! {
    /// One identity's reign: 0 at genesis, one more after each recovery.
    Epoch
}
counter! {
    /// A Raft term within one epoch.
    Term
}

fixed_bytes! {
    /// A 256-bit digest. `{:.16}` prints its first 16 hex digits.
    Hash, 32
}
fixed_bytes! {
    /// The SHA-256 of a public key's DER `SubjectPublicKeyInfo`.
    Fingerprint, 32
}
fixed_bytes! {
    /// Names one ledger across all of its epochs.
    LedgerId, 16
}

impl Seqno {
    /// This transaction's leaf index in the Merkle tree. Seqno 0 gets an index that no tree has.
    pub const fn index(self) -> u64 {
        self.0.wrapping_sub(1)
    }
}

impl Hash {
    /// The SHA-256 of `bytes`.
    pub fn sha256(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }
}

impl Fingerprint {
    /// The fingerprint of a DER `SubjectPublicKeyInfo`, of any key type.
    pub fn of_spki(der: &[u8]) -> Self {
        Self(Hash::sha256(der).0)
    }
}

impl LedgerId {
    /// A fresh random id.
    pub fn generate() -> Self {
        Self(random())
    }
}

/// Bytes as hex in JSON, and as they are in binary formats.
pub(crate) mod hex_if_readable {
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            hex::serialize(bytes, to)
        } else {
            to.serialize_bytes(bytes)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
        if from.is_human_readable() {
            hex::deserialize::<_, Vec<u8>>(from).map(Bytes::from)
        } else {
            Bytes::deserialize(from)
        }
    }
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system supplies random bytes");
    bytes
}
