//! What a message asks for.

use std::sync::Arc;

use chrono::NaiveDate;
use uuid::fmt::Hyphenated;
use uuid::{Uuid, Variant, Version};

use crate::{Amount, Fault, MAX_SINGLE_BYTES, Writer, read_single};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// Its id and kind, as far as they could be read.
    pub names: Names,
    pub body: Result<Body, Fault>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// pacs.008, pacs.009 or pacs.004.
    Transfers(Vec<Item<Transfer>>),
    /// pacs.028.
    Queries(Vec<Item<Query>>),
    /// pacs.002.
    Verdicts(Vec<Item<Verdict>>),
}

/// One transaction of a message. A fault in it leaves the others sound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item<T> {
    /// Those of the payment that it makes or speaks of, as far as they could be read.
    pub names: Names,
    /// Its own element, in the one spelling that every message gives it. `None` if its ids are faulty.
    pub spelling: Option<String>,
    pub content: Result<T, Fault>,
}

/// What a bank knows a payment by.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Names {
    pub message: Option<String>,
    /// That message's, such as `pacs.008.001.08`.
    pub kind: Option<String>,
    pub instruction: Option<String>,
    pub end_to_end: Option<String>,
    /// `TxId`, or a return's `RtrId`.
    pub transaction: Option<String>,
    pub uetr: Option<Uetr>,
}

impl Names {
    /// Whether the message is a transfer, asks or tells of one, or is not named as any of ISO's.
    pub fn may_be_held(&self) -> bool {
        let kind = self
            .kind
            .as_deref()
            .unwrap_or_default()
            .to_ascii_lowercase();
        let is_a_name = |it: &&[u8]| {
            it[..4].iter().all(u8::is_ascii_alphabetic)
                && it[4] == b'.'
                && it[5..].iter().all(u8::is_ascii_digit)
        };
        let name = kind.as_bytes().windows(8).find(is_a_name);
        matches!(
            name,
            None | Some(b"pacs.008" | b"pacs.009" | b"pacs.028" | b"camt.054")
        )
    }

    /// If so, the UETR is that of the payment which is returned.
    pub fn is_return(&self) -> bool {
        (self.kind.as_ref()).is_some_and(|it| it.starts_with("pacs.004"))
    }
}

/// A UUIDv4, in lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Uetr(String);

impl Uetr {
    pub fn new(text: &str) -> Option<Self> {
        let uuid = Uuid::try_parse(text).ok()?;
        let is_sound = text.len() == Hyphenated::LENGTH
            && uuid.get_version() == Some(Version::Random)
            && uuid.get_variant() == Variant::RFC4122;
        is_sound.then(|| Self(text.to_ascii_lowercase()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// A financial institution.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Agent {
    /// Where the message has it, such as `CdtTrfTxInf/InstdAgt`.
    pub element: String,
    /// At least one of its BIC, `SYSTEM:MEMBER`, `MEMBER` and its LEI, in that order.
    pub names: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub uetr: Uetr,
    pub payer: Agent,
    pub payee: Agent,
    pub amount: Amount,
    /// `IntrBkSttlmDt`.
    pub date: Option<NaiveDate>,
    pub single: Single,
}

impl Transfer {
    /// What travels with its payment. [`read_single`] makes of it an item that this one repeats.
    ///
    /// A transfer settles, but what was stored with it reads otherwise. It comes again, is taken for
    /// another payment with its UETR, and is rejected. Its bank pays a second time.
    pub fn attachment(&self) -> Result<Vec<u8>, Fault> {
        let bytes = self.single.check_size()?.to_bytes();
        match read_single(&bytes).map(|it| it.content) {
            Some(Ok(copy)) if copy.single.own == self.single.own && copy.has_agents_of(self) => {
                Ok(bytes)
            }
            _ => Err(Fault::malformed(
                "the transaction cannot be passed on unchanged, as when it has both SWIFT's \
                 namespace and ISO's",
            )),
        }
    }

    fn has_agents_of(&self, other: &Self) -> bool {
        self.payer.names == other.payer.names && self.payee.names == other.payee.names
    }
}

impl Item<Transfer> {
    /// Whether it is the same transaction, in whatever message, and names no other agents.
    pub fn repeats(&self, first: &Self) -> bool {
        let both = self.content.as_ref().ok().zip(first.content.as_ref().ok());
        self.spelling == first.spelling && both.is_none_or(|(own, first)| own.has_agents_of(first))
    }
}

/// A transfer as a `Document` of its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Single {
    /// Up to the end of the group's header, which all of a message's transfers share.
    pub(crate) head: Arc<str>,
    pub(crate) own: String,
    /// What follows the transactions, which they share too.
    pub(crate) tail: Arc<str>,
}

impl Single {
    /// Whether it can travel with a payment.
    fn check_size(&self) -> Result<&Self, Fault> {
        if self.head.len() + self.own.len() + self.tail.len() > MAX_SINGLE_BYTES {
            let text = format!("the transaction with GrpHdr is over {MAX_SINGLE_BYTES} bytes");
            return Err(Fault::new("FF01", text));
        }
        Ok(self)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&*self.head, &self.own, &self.tail].concat().into_bytes()
    }

    pub fn write(&self, out: &mut Writer) {
        out.append(&self.head);
        out.append(&self.own);
        out.append(&self.tail);
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub uetr: Uetr,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub uetr: Uetr,
    pub payer: Agent,
    pub accepts: bool,
}
