//! The bodies of the leaves that banks' requests leave.
//!
//! A payment that needs no optional part keeps the layout of format 1, which every released
//! verifier reads. Any other says by its flags which parts follow. Each value has one encoding.
//! The ending of a hold is laid out as the hold was, so it too needs no state beside it.

use kedge_trust::leaf::Kind;
use kedge_trust::{Hash, Seqno};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{HoldParties, PartBytes};
use crate::batch::{Order, RequestOrigin};
use crate::outcome::Outcome;
use crate::payment_id::{PaymentId, read_id};
use crate::wire::{self, Malformed, Put, Reader};

/// The flags of an extended payment, in the order of their parts.
const HAS_ID: u16 = 1;
const HAS_CHANNEL: u16 = 1 << 1;
const ENDS_REQUEST: u16 = 1 << 2;

/// The body of a payment's leaf, or of its hold's ending.
pub(crate) struct PaymentRecord<'a> {
    pub outcome: Outcome,
    /// The bank that owns the account paid; empty if the payment was rejected.
    pub payee_bank: &'a [u8],
    pub origin: RequestOrigin<'a>,
    pub order: Order<'a>,
    /// The digest of a whole request on a channel, on its last payment only. Format 2 masks it.
    pub ends_request: Option<&'a [u8; 32]>,
    /// The seqno of the hold that it ends.
    pub held_at: Option<Seqno>,
}

impl<'a> PaymentRecord<'a> {
    /// `None` unless `leaf` is an extended payment or an ending. It may lack its trailer.
    #[inline]
    pub fn in_leaf(leaf: &'a [u8]) -> Option<Self> {
        match super::open(leaf).ok()? {
            (kind @ (Kind::ExtendedPayment | Kind::HoldEnding), body) => {
                Self::read(kind, body).ok()
            }
            _ => None,
        }
    }

    #[inline]
    pub fn read(kind: Kind, body: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(body);
        let mut record = Self::read_fields(kind, &mut reader)?;
        if kind == Kind::Payment && !reader.is_empty() {
            record.ends_request = Some(reader.array()?);
        }
        reader.finish()?;
        Ok(record)
    }

    /// Reads as much as needs no knowledge of where the body ends.
    #[inline]
    pub fn read_fields(kind: Kind, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let is_extended = kind != Kind::Payment;
        let mut record = Self {
            outcome: Outcome::from_code(reader.u8()?)?,
            payee_bank: reader.short()?,
            origin: match is_extended {
                true => RequestOrigin::of_bank(reader.short()?),
                false => RequestOrigin::read(reader)?,
            },
            order: Order::read(reader)?,
            ends_request: None,
            held_at: None,
        };
        if is_extended {
            record.read_parts(kind, reader)?;
        } else if !record.origin.has_channel() {
            return Err(Malformed("a payment has neither an id nor a channel"));
        }
        if record.order.amount == 0 && !record.order.parts.suit_a_message() {
            return Err(Malformed("an amount is out of range"));
        }
        Ok(record)
    }

    #[inline]
    fn read_parts(&mut self, kind: Kind, reader: &mut Reader<'a>) -> Result<(), Malformed> {
        let flags = reader.u16()?;
        if flags & HAS_ID != 0 {
            self.order.id = read_id(reader)?;
        }
        if flags & HAS_CHANNEL != 0 {
            (self.origin.channel, self.origin.sequence) = (reader.short()?, reader.u64()?);
            self.ends_request = (flags & ENDS_REQUEST != 0)
                .then(|| reader.array())
                .transpose()?;
        }
        self.order.parts = PartBytes::read(flags as u8, reader)?;
        let (parts, is_ending) = (self.order.parts, kind == Kind::HoldEnding);
        if is_ending {
            self.held_at = Some(Seqno(reader.u64()?));
        }
        let fits = match self.outcome {
            Outcome::Settled | Outcome::Released | Outcome::Expired if is_ending => {
                parts.suit_an_ending() && !self.origin.has_channel()
            }
            _ if is_ending => false,
            Outcome::Settled => !parts.has_hold(),
            Outcome::Held => parts.has_hold(),
            Outcome::Rejected(_) => true,
            Outcome::Released | Outcome::Expired => false,
        };
        if !fits || parts.has_hold() && self.order.id.is_empty() {
            return Err(Malformed("a payment's parts do not go with its outcome"));
        }
        match flags == self.flags() && self.kind() == kind {
            true => Ok(()),
            false => Err(Malformed("a payment has parts of no known kind")),
        }
    }

    #[inline]
    pub fn kind(&self) -> Kind {
        match self.order.id.is_empty() && self.order.parts.is_empty() {
            true => Kind::Payment,
            false if self.held_at.is_some() => Kind::HoldEnding,
            false => Kind::ExtendedPayment,
        }
    }

    #[inline]
    fn flags(&self) -> u16 {
        let flag = |flag, is_set| if is_set { flag } else { 0 };
        flag(HAS_ID, !self.order.id.is_empty())
            | flag(HAS_CHANNEL, self.origin.has_channel())
            | flag(ENDS_REQUEST, self.ends_request.is_some())
            | u16::from(self.order.parts.flags)
    }

    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.push(self.outcome.code());
        out.put_short(self.payee_bank);
        if self.kind() == Kind::Payment {
            self.origin.put(out);
            self.order.put(out);
        } else {
            out.put_short(self.origin.bank);
            self.order.put(out);
            out.extend_from_slice(&self.flags().to_le_bytes());
            if !self.order.id.is_empty() {
                out.put_short(self.order.id);
            }
            if self.origin.has_channel() {
                out.put_short(self.origin.channel);
                out.extend_from_slice(&self.origin.sequence.to_le_bytes());
            }
        }
        if let Some(digest) = self.ends_request {
            out.extend_from_slice(digest);
        }
        if !self.order.parts.is_empty() {
            out.extend_from_slice(self.order.parts.bytes);
        }
        if let Some(seqno) = self.held_at {
            out.extend_from_slice(&seqno.0.to_le_bytes());
        }
    }

    /// The body of the leaf that would confirm this hold, which is at `seqno`.
    pub fn ending(&self, seqno: Seqno) -> Vec<u8> {
        const USUAL_BYTES: usize = 256;
        let (mut parts, mut body) = (Vec::new(), Vec::with_capacity(USUAL_BYTES));
        let ending = PaymentRecord {
            outcome: Outcome::Settled,
            payee_bank: self.payee_bank,
            origin: RequestOrigin::of_bank(self.origin.bank),
            order: Order {
                parts: self.order.parts.decode().of_ending().encode(&mut parts),
                ..self.order
            },
            ends_request: None,
            held_at: Some(seqno),
        };
        ending.put(&mut body);
        body
    }

    #[inline]
    pub fn name(&self) -> Option<BankId<'a>> {
        let (bank, id) = (self.origin.bank, self.order.id);
        (!id.is_empty()).then_some(BankId { bank, id })
    }

    /// `None` unless it places a hold or ends one.
    #[inline]
    pub fn hold_parties(&self) -> Option<HoldParties<'a>> {
        let is_hold = self.order.parts.has_hold() && self.outcome.reason().is_none();
        let named = is_hold.then(|| self.order.parts.decode().hold)??.decider;
        Some(HoldParties {
            sender: self.origin.bank,
            payee: self.payee_bank,
            decider: if named.is_empty() {
                self.payee_bank
            } else {
                named
            },
        })
    }

    pub fn request_digest(&self) -> Option<Hash> {
        self.ends_request.copied().map(Hash)
    }
}

/// The body of the leaf of a request on a channel, none of whose payments was new. Without it the
/// channel would stay where it was, and the bank's next request would be out of turn.
pub(crate) struct EmptyRequestRecord<'a> {
    pub origin: RequestOrigin<'a>,
    /// Masked, as in a payment.
    pub digest: Hash,
}

impl<'a> EmptyRequestRecord<'a> {
    pub fn read(body: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(body);
        let (origin, digest) = (RequestOrigin::read(&mut reader)?, Hash(*reader.array()?));
        reader.finish()?;
        (origin.has_channel().then_some(Self { origin, digest }))
            .ok_or(Malformed("an empty request has no channel"))
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        self.origin.put(out);
        out.extend_from_slice(&self.digest.0);
    }
}

/// An id with the bank that it belongs to. It is also the body of a cancellation's leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BankId<'a> {
    pub bank: &'a [u8],
    pub id: &'a [u8],
}

impl<'a> BankId<'a> {
    pub fn of(bank: &'a str, id: &'a PaymentId) -> Self {
        let (bank, id) = (bank.as_bytes(), id.as_bytes());
        Self { bank, id }
    }

    /// The id that `leaf` uses up, if any. The leaf may lack its trailer.
    #[inline]
    pub fn in_leaf(leaf: &'a [u8]) -> Option<Self> {
        match super::open(leaf).ok()? {
            (kind @ Kind::ExtendedPayment, body) => PaymentRecord::read(kind, body).ok()?.name(),
            (Kind::Cancellation, body) => Self::read(body).ok(),
            _ => None,
        }
    }

    pub(crate) fn read(body: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(body);
        let name = Self::read_fields(&mut reader)?;
        reader.finish().map(|()| name)
    }

    pub(super) fn read_fields(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (bank, id) = (reader.short()?, read_id(reader)?);
        Ok(Self { bank, id })
    }

    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        out.put_short(self.bank);
        out.put_short(self.id);
    }
}

/// The ledger's word for one run, which is a file of ids' fingerprints. A node believes a run that
/// it did not make only if the ledger has its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct IdRunRoot {
    /// How many times it has been merged.
    pub level: u8,
    /// The last segment in it, counting from 1 only those that hold ids.
    pub last: u64,
    #[schema(value_type = String)]
    pub root: Hash,
}

impl IdRunRoot {
    /// Those that `leaf` records.
    #[inline]
    pub fn in_leaf(leaf: &[u8]) -> Vec<Self> {
        match super::open(leaf) {
            Ok((Kind::IdRuns, body)) => Self::read_all(body).unwrap_or_default(),
            _ => Vec::new(),
        }
    }

    pub(crate) fn read_all(body: &[u8]) -> Result<Vec<Self>, Malformed> {
        wire::unpack(body, "a list of runs is unreadable")
    }
}
