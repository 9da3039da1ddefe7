//! What a transfer is known by, in every message about it.

use uuid::fmt::Hyphenated;
use uuid::{Uuid, Variant, Version};

use crate::status::UNKNOWN;

/// Bytes in a key's text.
pub const MAX_KEY_BYTES: usize = 64;
const WITHOUT_UETR: &str = "tx_";

/// A UETR, or else `tx_AGENT_TXID`. It is the id of the payment, so its text must never change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Key(String);

impl Key {
    /// From a UUIDv4.
    pub(crate) fn of_uetr(text: &str) -> Option<Self> {
        let uuid = Uuid::try_parse(text).ok()?;
        let is_sound = text.len() == Hyphenated::LENGTH
            && uuid.get_version() == Some(Version::Random)
            && uuid.get_variant() == Variant::RFC4122;
        is_sound.then(|| Self(text.to_ascii_lowercase()))
    }

    /// The file of agents has no part in it. Otherwise that file changes, and a repeat is paid again.
    pub(crate) fn of_transaction(agent: &str, id: &str) -> Option<Self> {
        let agent = Some(agent).filter(|it| !it.contains('_'))?;
        Self::parse(&format!("{WITHOUT_UETR}{agent}_{}", id.trim()))
    }

    /// The key of the same transfer, had its agent been given that name.
    pub fn under(&self, agent: &str) -> Option<Self> {
        Self::of_transaction(agent, self.transaction()?)
    }

    /// From a payment's id.
    pub fn parse(id: &str) -> Option<Self> {
        let is_sound = |own: &str| !own.is_empty() && own != UNKNOWN && id.len() <= MAX_KEY_BYTES;
        match transaction_in(id) {
            Some(own) => is_sound(own).then(|| Self(id.into())),
            None => Self::of_uetr(id),
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn uetr(&self) -> Option<&str> {
        self.transaction().is_none().then_some(&self.0)
    }

    /// Its `TxId`, if it is no UETR.
    pub fn transaction(&self) -> Option<&str> {
        transaction_in(&self.0)
    }
}

fn transaction_in(id: &str) -> Option<&str> {
    Some(id.strip_prefix(WITHOUT_UETR)?.split_once('_')?.1)
}
