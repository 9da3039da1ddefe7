//! What a message asks for.

use std::sync::Arc;

use crate::status::UNKNOWN;
use crate::{
    Amount, Described, Fault, Key, Kind, MAX_PACKED_BYTES, MAX_SINGLE_BYTES, Meaning, Objection,
    Original, Terms, Writer, read_recall, read_single,
};

/// Attachments are among a payment's values, so this must never change.
const PACKING_LEVEL: i32 = 6;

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
    /// The same, if their money moves elsewhere, as under a cover. The fault says so.
    Announcements(Vec<Item<Transfer>>, Fault),
    /// pacs.028.
    Queries(Vec<Item<Query>>),
    /// pacs.002.
    Verdicts(Vec<Item<Verdict>>),
    /// camt.056 or camt.029.
    Recall(Box<Recall>),
}

/// One transaction of a message. A fault in it leaves the others sound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item<T> {
    /// Those of the payment that it makes or speaks of, as far as they could be read.
    pub names: Names,
    /// Its own element, in the one spelling that every message gives it. `None` if its ids are faulty.
    pub spelling: Option<String>,
    /// Of a transfer or a return, even a faulty one.
    pub meaning: Meaning,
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
    pub key: Option<Key>,
}

impl Names {
    pub fn kind(&self) -> Kind {
        Kind::of(self.kind.as_deref().unwrap_or_default())
    }

    /// If so, the key is that of the payment which is returned.
    pub fn is_return(&self) -> bool {
        self.kind() == Kind::Return
    }

    /// Whether it is a return with no `RtrId`.
    pub fn is_nameless_return(&self) -> bool {
        let id = self.transaction.as_deref().map(str::trim);
        self.is_return() && matches!(id, None | Some(UNKNOWN | "NONREF"))
    }
}

/// A financial institution.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Agent {
    /// Where the message has it, such as `CdtTrfTxInf/InstdAgt`.
    pub element: String,
    /// At least one of its BIC, `SYSTEM:MEMBER`, `MEMBER` and its LEI, in that order.
    pub names: Vec<String>,
    /// Those that stand for it and no other. A member's id is without its system only if the
    /// message names none, since two systems can give one number to different banks. A BIC is
    /// without `XXX`, and an LEI does not stand for a branch.
    pub exact_names: Vec<String>,
    /// The same by their kinds: its BIC, its id as a member, and its LEI.
    pub(crate) by_kind: [Option<String>; 3],
}

/// A BIC of eight characters is the same as with the branch `XXX`.
pub fn main_office(name: &str) -> &str {
    let name = name.trim_ascii();
    name.strip_suffix("XXX")
        .filter(|it| it.len() == 8)
        .unwrap_or(name)
}

impl Agent {
    pub fn is(&self, other: &Self) -> bool {
        (self.exact_names.iter()).any(|it| other.exact_names.contains(it))
    }

    /// Whether they have different names of one kind, and of one clearing system.
    pub(crate) fn contradicts(&self, other: &Self) -> bool {
        let system = |it: &str| it.split_once(':').map(|it| it.0.to_owned());
        let both = self.by_kind.iter().zip(&other.by_kind);
        both.filter_map(|(own, other)| own.as_deref().zip(other.as_deref()))
            .any(|(own, other)| own != other && system(own) == system(other))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transfer {
    pub key: Key,
    pub payer: Agent,
    pub payee: Agent,
    pub amount: Amount,
    /// A fault in these stops a new payment. One that was made is still read as it was.
    pub terms: Result<Terms, Fault>,
    /// What a return says of the payment that it returns, if anything.
    pub original: Option<Original>,
    pub single: Single,
}

impl Transfer {
    /// What travels with its payment. [`read_single`] makes of it an item that this one repeats.
    ///
    /// A transfer settles, but what was stored with it reads otherwise. It comes again, is taken for
    /// another payment with its UETR, and is rejected. Its bank pays a second time.
    pub fn attachment(&self) -> Result<Vec<u8>, Fault> {
        let bytes = self.single.packed()?;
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
    /// As it is if that fits, and otherwise as a Zstandard frame.
    fn packed(&self) -> Result<Vec<u8>, Fault> {
        let over = |most, how| {
            Fault::malformed(format!(
                "the transaction with GrpHdr is over {most} bytes{how}"
            ))
        };
        match self.head.len() + self.own.len() + self.tail.len() {
            ..=MAX_PACKED_BYTES => Ok(self.to_bytes()),
            size if size > MAX_SINGLE_BYTES => Err(over(MAX_SINGLE_BYTES, "")),
            _ => (zstd::bulk::compress(&self.to_bytes(), PACKING_LEVEL).ok())
                .filter(|it| it.len() <= MAX_PACKED_BYTES)
                .ok_or_else(|| over(MAX_PACKED_BYTES, " even when compressed")),
        }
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
    pub key: Key,
    pub about: Described,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub key: Key,
    pub payer: Agent,
    pub accepts: bool,
    /// Why it refuses, if it says.
    pub objection: Option<Objection>,
    pub about: Described,
}

/// A request to give one transfer back, or its answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recall {
    pub is_answer: bool,
    pub key: Key,
    /// Those of that transfer.
    pub original: Names,
    pub about: Described,
    pub assigner: Option<Agent>,
    pub assignee: Option<Agent>,
    pub debtors_agent: Option<Agent>,
    /// The whole `Document`.
    pub single: Single,
}

impl Recall {
    /// What travels through the ledger. [`read_recall`] makes the same of it.
    pub fn attachment(&self) -> Result<Vec<u8>, Fault> {
        let bytes = self.single.packed()?;
        match read_recall(&bytes).is_some_and(|copy| copy == *self) {
            true => Ok(bytes),
            false => Err(Fault::malformed(
                "the message cannot be passed on unchanged",
            )),
        }
    }
}
