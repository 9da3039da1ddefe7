//! How an order stands in the ledger, and what a receipt needs to show who signed its transaction.
//!
//! The order's leaf comes just before those of its items. So it lies under one of the left siblings in an
//! item's path, and those are the same in every tree that has the item. Whatever proves the item, under
//! whichever identity, proves its order too.

use ciborium::Value;

use super::{OrderFault, SignedOrder, item_hash};
use crate::envelope::{self, Fields};
use crate::leaf::{self, Kind, SALT_LEN};
use crate::merkle::{leaf_hash, root_from_inclusion, verify_inclusion};
use crate::{Fingerprint, Hash, Order, Seqno};

/// The body of an order's leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderRecord {
    /// How many of the next leaves stand for its items.
    pub leaves: u16,
    /// Its seed, masked as a request's digest is.
    pub masked_seed: Hash,
    pub signed: SignedOrder,
}

impl OrderRecord {
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.leaves.to_le_bytes());
        out.extend(self.masked_seed.0);
        out.extend(self.signed.to_bytes());
    }

    pub fn read(body: &[u8]) -> Result<Self, OrderFault> {
        let (leaves, rest) = body.split_first_chunk().ok_or(OrderFault::Malformed)?;
        let (seed, signed) = rest.split_first_chunk().ok_or(OrderFault::Malformed)?;
        Ok(Self {
            leaves: u16::from_le_bytes(*leaves),
            masked_seed: Hash(*seed),
            signed: SignedOrder::from_bytes(signed)?,
        })
    }
}

/// Leads from one transaction to its author's signature. See [`crate::Receipt::verify_author`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authorship {
    /// The order's whole leaf.
    pub order_leaf: Vec<u8>,
    /// From that leaf up to a hash in the transaction's own path.
    pub order_path: Vec<Hash>,
    /// The item's place in the order, its salt, and its path to the order's root.
    pub index: u16,
    pub salt: [u8; SALT_LEN],
    pub item_path: Vec<Hash>,
}

/// A transaction that its author is proved to have signed, with a key that the ledger then took for his.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Authored {
    author: Fingerprint,
    order: Order,
}

impl Authored {
    pub fn author(&self) -> Fingerprint {
        self.author
    }

    pub fn order(&self) -> &Order {
        &self.order
    }
}

impl Authorship {
    const MAX_LEN: usize = 8 << 10;

    /// `path` has proved the transaction at `seqno`, which stands for `item`.
    pub(crate) fn verify(
        &self,
        (seqno, path): (Seqno, &[Hash]),
        item: &[u8],
    ) -> Result<Authored, OrderFault> {
        let own = leaf::seqno(&self.order_leaf);
        let own = own.filter(|it| it.0 > 0 && leaf::kind(&self.order_leaf) == Some(Kind::Order));
        let own = own.ok_or(OrderFault::Malformed)?;
        let OrderRecord { leaves, signed, .. } = OrderRecord::read(leaf::body(&self.order_leaf))?;
        let top = (1_u64.checked_shl(self.order_path.len() as u32)).and_then(|size| {
            let hash = leaf_hash(&self.order_leaf);
            root_from_inclusion(&hash, own.index() % size, size, &self.order_path)
        });
        let is_covered = own < seqno && seqno.0 - own.0 <= leaves.into();
        if !is_covered || !top.is_some_and(|top| path.contains(&top)) {
            return Err(OrderFault::NotRecorded);
        }
        let (order, hash) = (signed.order, item_hash(&self.salt, item));
        let (index, size) = (self.index.into(), order.items.into());
        if !verify_inclusion(&hash, index, size, &self.item_path, &order.root) {
            return Err(OrderFault::OtherItems);
        }
        let author = signed.author()?;
        Ok(Authored { author, order })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        envelope::to_cbor(&self.to_value())
    }

    pub(crate) fn to_value(&self) -> Value {
        let path = |path: &[Hash]| envelope::array(path, |hash| envelope::bytes(&hash.0));
        Value::Array(vec![
            envelope::bytes(&self.order_leaf),
            path(&self.order_path),
            self.index.into(),
            envelope::bytes(&self.salt),
            path(&self.item_path),
        ])
    }

    /// Parses it without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, OrderFault> {
        let found = (bytes.len() <= Self::MAX_LEN).then(|| Self::parse(Fields::parse(bytes)?));
        (found.flatten().filter(|it| it.to_bytes() == bytes)).ok_or(OrderFault::Malformed)
    }

    pub(crate) fn parse(mut fields: Fields) -> Option<Self> {
        let path = |mut hashes: Fields| std::iter::from_fn(|| hashes.fixed().map(Hash)).collect();
        Some(Self {
            order_leaf: fields.bytes()?,
            order_path: path(fields.array()?),
            index: fields.number()?,
            salt: fields.fixed()?,
            item_path: path(fields.array()?),
        })
    }
}
