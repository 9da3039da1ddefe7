//! Reads and writes the ISO 20022 messages that Kedge speaks. It knows nothing of the ledger.
//!
//! [`read`] takes pacs.008, pacs.009, pacs.004, pacs.028, pacs.002, camt.056 and camt.029. It checks
//! the elements that say whether, when and to whom money moves, and carries the others unread.
//! [`status`] writes pacs.002, and [`cash`] camt.053 and
//! camt.054. Whatever text they are given, what they write is valid by ISO's schemas.

mod amount;
pub mod cash;
mod element;
mod key;
mod meaning;
mod message;
mod objection;
mod original;
mod parse;
mod read;
mod reports;
pub mod status;
mod terms;
mod writer;

pub use amount::Amount;
pub use key::{Key, MAX_KEY_BYTES};
pub use meaning::{Likeness, Meaning};
pub use message::{
    Agent, Body, Item, Message, Names, Query, Recall, Single, Transfer, Verdict, main_office,
};
pub use objection::Objection;
pub use original::{Described, Kind, Original, Paid};
pub use read::{read, read_recall, read_single};
pub use terms::{Given, Party, Terms};
pub use writer::Writer;

pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
pub const MAX_TRANSACTIONS: usize = 1000;
/// Elements within each other, counting an envelope's.
pub const MAX_DEPTH: usize = 64;
/// Bytes in a [`Single`].
pub const MAX_SINGLE_BYTES: usize = 64 << 10;
/// Bytes that travel with a payment. A longer [`Single`] is compressed to fit.
pub const MAX_PACKED_BYTES: usize = 8 << 10;

const NAMESPACE: &str = "urn:iso:std:iso:20022:tech:xsd:";

/// Why a message or one of its transactions is not carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text} ({code})")]
pub struct Fault {
    /// From ISO's list ExternalStatusReason1Code, or [`status::ALREADY_RETURNED`].
    pub code: &'static str,
    pub text: String,
}

impl Fault {
    pub fn new(code: &'static str, text: impl Into<String>) -> Self {
        let text = text.into();
        Self { code, text }
    }

    /// ISO's InvalidFileFormat.
    pub fn malformed(text: impl Into<String>) -> Self {
        Self::new("FF01", text)
    }

    pub fn too_large() -> Self {
        let most = MAX_MESSAGE_BYTES >> 20;
        Self::malformed(format!("the message is larger than {most} MiB"))
    }
}
