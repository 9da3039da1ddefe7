//! The keys under which leaves are found by a payment's id.
//!
//! Invariant: each key belongs to one leaf. So an id has three: for its payment, for the ending of
//! that payment's hold, and for the return that settled against it.

use kedge_trust::leaf::Kind;
use kedge_trust::{Seqno, Time};

use crate::block::Block;
use crate::outcome::Outcome;
use crate::payment_id::date_of;
use crate::record::{self, BankId, PaymentRecord};
use crate::wire::short_hash;

/// Stands for one id of one bank, in one [`IdRole`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IdKey(pub [u8; 16]);

/// What a leaf is to an id. The numbers are part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdRole {
    /// Its payment, or its cancellation.
    Payment = 0,
    Ending = 1,
    Return = 2,
}

impl IdKey {
    /// The key for `role`, if this is that of the payment.
    #[inline]
    #[must_use]
    pub fn to(mut self, role: IdRole) -> Self {
        self.0[0] ^= role as u8;
        self
    }
}

impl BankId<'_> {
    /// The key of its payment.
    pub fn key(&self) -> IdKey {
        self.key_in(&mut Vec::new())
    }

    /// [`Self::key`] for a caller that makes many.
    #[inline]
    pub fn key_in(&self, scratch: &mut Vec<u8>) -> IdKey {
        scratch.clear();
        scratch.reserve(2 + self.bank.len() + self.id.len());
        self.put(scratch);
        IdKey(short_hash(scratch))
    }

    /// The time in the id, if it is a UUIDv7.
    #[inline]
    pub fn date(&self) -> Option<Time> {
        date_of(self.id)
    }
}

/// One way in which a leaf is found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdEntry<'a> {
    pub name: BankId<'a>,
    pub role: IdRole,
}

impl<'a> IdEntry<'a> {
    /// Those of `leaf`, which may lack its trailer.
    #[inline]
    pub fn in_leaf(leaf: &'a [u8]) -> impl Iterator<Item = Self> {
        Self::read(leaf).unwrap_or_default().into_iter().flatten()
    }

    #[inline]
    fn read(leaf: &'a [u8]) -> Option<[Option<Self>; 2]> {
        let entry = |name: Option<_>, role| name.map(|name| Self { name, role });
        let (kind, body) = record::open(leaf).ok()?;
        let role = match kind {
            Kind::ExtendedPayment => IdRole::Payment,
            Kind::HoldEnding => IdRole::Ending,
            Kind::Cancellation => {
                return Some([entry(BankId::read(body).ok(), IdRole::Payment), None]);
            }
            _ => return None,
        };
        let record = PaymentRecord::read(kind, body).ok()?;
        let returned =
            (record.order.parts.returns()).filter(|_| record.outcome == Outcome::Settled);
        Some([entry(record.name(), role), entry(returned, IdRole::Return)])
    }

    pub fn key(&self) -> IdKey {
        self.key_in(&mut Vec::new())
    }

    /// [`Self::key`] for a caller that makes many.
    #[inline]
    pub fn key_in(&self, scratch: &mut Vec<u8>) -> IdKey {
        self.name.key_in(scratch).to(self.role)
    }
}

impl Block {
    /// The keys that it uses up, in order, each with its id's date and its leaf's seqno.
    pub fn id_keys(&self) -> impl Iterator<Item = (IdKey, Option<Time>, Seqno)> {
        let mut scratch = Vec::new();
        let records = (self.first.0..).map(Seqno).zip(self.records());
        records
            .flat_map(|(seqno, record)| IdEntry::in_leaf(record).map(move |id| (id, seqno)))
            .map(move |(id, seqno)| (id.key_in(&mut scratch), id.name.date(), seqno))
    }
}
