//! An author's word for one request that writes. It belongs to format 5.
//!
//! An order signs the Merkle root of the request's salted items. So one item can be shown without the
//! others, and the ledger can leave out those that are repeats.
//!
//! Invariants:
//! - An order has one encoding, which carries its author's key.
//! - It names no epoch, so it can be sent again after a recovery.

mod authorship;

use bytes::Bytes;
use ciborium::Value;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::authorship::{Authored, Authorship, OrderRecord};
use crate::envelope::{self, Fields};
use crate::leaf::SALT_LEN;
use crate::{Code, Fingerprint, Hash, LedgerId, Link, OwnKey, Signature, Statement, Time};

/// Why an order, or what comes with it, is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OrderFault {
    #[error("the author must sign this request, and it has no order")]
    Missing,
    #[error("the order's key is not listed for the request's author")]
    OtherAuthor,
    #[error("it is not a well-formed order")]
    Malformed,
    #[error("the order's signature does not verify")]
    BadSignature,
    #[error("the order is for another ledger, for another import of this one, or for a drill")]
    Elsewhere,
    #[error("the order is good for over an hour; sign it with an earlier expiry")]
    TooLasting,
    #[error("the order has expired by the ledger's time; sign the request again")]
    Expired,
    #[error("the order is dated far ahead of the ledger's time; set the signer's clock")]
    Early,
    #[error("the order does not sign these items")]
    OtherItems,
    #[error("the ledger does not have that order before this transaction")]
    NotRecorded,
    #[error("the order has been carried out; each attempt at a change needs an order of its own")]
    Used,
    #[error("the order would undo a change that came after its `previous`")]
    Outdated,
}

impl OrderFault {
    /// Under which the API refuses a request for it.
    pub fn code(self) -> Code {
        match self {
            Self::Missing => Code::SignatureRequired,
            Self::Elsewhere => Code::OrderElsewhere,
            Self::Expired | Self::Early => Code::OrderUntimely,
            _ => Code::OrderInvalid,
        }
    }
}

/// Which copy of which ledger an order is for.
///
/// An import keeps the ledger's id, and so does a drill. A bank that used one key for a test copy would
/// otherwise have signed payments for the real service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    pub ledger: LedgerId,
    /// The hash of the newest link that replaced the operators, as an import's does.
    pub import: Option<Hash>,
    pub is_drill: bool,
}

impl Scope {
    /// That of the ledger with these links, oldest first.
    pub fn of(ledger: LedgerId, links: &[Link]) -> Self {
        let import = links.iter().rfind(|it| it.claims().operators_replaced);
        Self {
            ledger,
            import: import.map(Link::hash),
            is_drill: (links.last()).is_some_and(|it| it.claims().completeness.is_drill()),
        }
    }
}

/// What an author signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    pub scope: Scope,
    /// Whether its items stand all together, or not at all.
    pub is_atomic: bool,
    /// How many items are under `root`.
    pub items: u16,
    pub root: Hash,
    pub signed: Time,
    pub expires: Time,
    /// For changes: the running hash of the orders of changes that its author had seen.
    pub previous: Option<Hash>,
}

impl Order {
    /// The most milliseconds from `signed` to `expires`.
    pub const LONGEST_LIFE: u64 = 3_600_000;
    /// How many milliseconds before `signed` a block that holds it may be dated.
    pub const EARLIEST: u64 = 600_000;

    /// Refuses unless a block of that ledger and time may hold it.
    ///
    /// An intruder holds the ledger's time back, books a fresh order, and moves the time on until its id is
    /// forgotten. It has not expired, and pays again. So an order is good only near its own time.
    pub fn check_place(&self, scope: &Scope, time: Time) -> Result<(), OrderFault> {
        let signed = self.signed.millis();
        match () {
            () if self.scope != *scope => Err(OrderFault::Elsewhere),
            () if self.expires.millis() > signed + Self::LONGEST_LIFE => {
                Err(OrderFault::TooLasting)
            }
            () if time > self.expires => Err(OrderFault::Expired),
            () if time.millis() + Self::EARLIEST < signed => Err(OrderFault::Early),
            () => Ok(()),
        }
    }
}

impl Statement for Order {
    const DOMAIN: &'static str = "application/kedge.order.v1";

    fn fields(&self) -> Vec<Value> {
        let hash = |hash: Hash| envelope::bytes(&hash.0);
        vec![
            envelope::bytes(&self.scope.ledger.0),
            envelope::optional(self.scope.import, hash),
            self.scope.is_drill.into(),
            self.is_atomic.into(),
            self.items.into(),
            hash(self.root),
            self.signed.millis().into(),
            self.expires.millis().into(),
            envelope::optional(self.previous, hash),
        ]
    }
}

/// An order with a signature that nobody has checked yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedOrder {
    pub order: Order,
    pub signature: Signature,
}

impl SignedOrder {
    /// Room for an RSA key of 8,192 bits, and its signature.
    pub const MAX_LEN: usize = 2304;

    pub fn by(key: &OwnKey, order: Order) -> Self {
        let signature = key.sign(&order);
        Self { order, signature }
    }

    /// The key that has signed it.
    pub fn author(&self) -> Result<Fingerprint, OrderFault> {
        (self.signature.signer(&self.order)).ok_or(OrderFault::BadSignature)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let (mut fields, Signature { key, signature }) = (self.order.fields(), &self.signature);
        fields.extend([envelope::bytes(key), envelope::bytes(signature)]);
        envelope::to_cbor(&Value::Array(fields))
    }

    /// Parses an order without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, OrderFault> {
        let found = (bytes.len() <= Self::MAX_LEN).then(|| Self::parse(bytes));
        (found.flatten().filter(|it| it.to_bytes() == bytes)).ok_or(OrderFault::Malformed)
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let mut fields = Fields::parse(bytes)?;
        let order = Order {
            scope: Scope {
                ledger: LedgerId(fields.fixed()?),
                import: fields.fixed().map(Hash),
                is_drill: fields.boolean()?,
            },
            is_atomic: fields.boolean()?,
            items: fields.number().filter(|items| *items > 0)?,
            root: Hash(fields.fixed()?),
            signed: Time::from_millis(fields.number()?),
            expires: Time::from_millis(fields.number()?),
            previous: fields.fixed().map(Hash),
        };
        let (key, signature) = (Bytes::from(fields.bytes()?), Bytes::from(fields.bytes()?));
        let signature = Signature { key, signature };
        Some(Self { order, signature })
    }
}

/// The author's random secret, from which the salts of an order's items follow. No other bank sees it, or
/// one payee could guess the request's other payments from the hashes in his receipt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Seed(pub [u8; 32]);

impl Seed {
    pub fn generate() -> Self {
        Self(crate::ids::random())
    }

    pub fn salt(&self, index: u16) -> [u8; SALT_LEN] {
        let hash = Sha256::new_with_prefix(self.0).chain_update(index.to_be_bytes());
        *(hash.finalize().first_chunk()).expect("a hash is longer")
    }

    /// The hash that the item at `index` has in its order's tree.
    pub fn hash(&self, index: u16, item: &[u8]) -> Hash {
        item_hash(&self.salt(index), item)
    }
}

impl std::fmt::Debug for Seed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Seed")
    }
}

/// As a leaf of the salt and then the item.
fn item_hash(salt: &[u8; SALT_LEN], item: &[u8]) -> Hash {
    let hasher = Sha256::new_with_prefix([0]).chain_update(salt);
    Hash(hasher.chain_update(item).finalize().into())
}
