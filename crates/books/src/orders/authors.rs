//! Which key signed a recorded transaction, by its place after an order's leaf. No signature is checked
//! here: the block was judged before it was committed.

use std::ops::RangeInclusive;

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Fingerprint, OrderRecord, Seqno};

use crate::block::Block;
use crate::limits::MAX_ITEMS;

/// An order's leaf, as far as it names the author of those that follow.
pub struct Cover<'a> {
    /// Those that stand for its items.
    pub seqnos: RangeInclusive<Seqno>,
    body: &'a [u8],
}

impl<'a> Cover<'a> {
    /// `None` unless that record, or whole leaf, is an order's.
    pub fn of(record: &'a [u8]) -> Option<Self> {
        (leaf::kind(record)? == Kind::Order).then_some(())?;
        let (seqno, body) = (leaf::seqno(record)?, leaf::body(record));
        let leaves = u16::from_le_bytes(*body.first_chunk()?);
        let seqnos = seqno.next()..=Seqno(seqno.0 + u64::from(leaves));
        Some(Self { seqnos, body })
    }

    pub fn author(&self) -> Option<Fingerprint> {
        let order = OrderRecord::read(self.body).ok()?;
        Some(Fingerprint::of_spki(&order.signed.signature.key))
    }

    /// How far before `leaf` its order's leaf can stand. It is 0 for what nobody signs.
    pub fn reach(leaf: &[u8]) -> u64 {
        match leaf::kind(leaf) {
            Some(Kind::Payment | Kind::ExtendedPayment | Kind::HoldEnding | Kind::Account) => {
                MAX_ITEMS as u64
            }
            Some(Kind::Cancellation | Kind::EmptyRequest) => 1,
            Some(Kind::Change | Kind::AccountChange) => u16::MAX.into(),
            _ => 0,
        }
    }
}

impl Block {
    /// How many orders it records.
    pub fn orders(&self) -> usize {
        let is_order = |record: &&[u8]| leaf::kind(record) == Some(Kind::Order);
        self.records().filter(is_order).count()
    }
}
