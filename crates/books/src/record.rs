//! The bodies of the leaves that this crate defines, read in place.
//!
//! A payment's leaf stands alone: it names its request, its outcome and both banks, so that a
//! receipt or a bank's page of history needs no state beside it.

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Hash, Time};

use crate::batch::{Order, RequestOrigin};
use crate::limits::MAX_AMOUNT;
use crate::payment::Outcome;
use crate::wire::{self, Malformed, Put, Reader};

/// Splits a leaf into its kind and its body.
#[inline]
pub(crate) fn open(leaf: &[u8]) -> Result<(Kind, &[u8]), Malformed> {
    let kind = leaf::kind(leaf).ok_or(Malformed("a leaf is of no known kind"))?;
    Ok((kind, leaf::body(leaf)))
}

/// Splits a whole leaf of either format into its kind, its body and its time.
pub(crate) fn open_leaf(leaf: &[u8]) -> Result<(Kind, &[u8], Option<Time>), Malformed> {
    let (kind, body) = open(leaf)?;
    let mut reader = Reader::new(body);
    let has_trailer = match kind {
        Kind::Payment => {
            PaymentRecord::read_fields(&mut reader)?;
            !reader.rest().len().is_multiple_of(size_of::<Hash>())
        }
        Kind::Account => AccountRecord::read_fields(&mut reader).map(|_| !reader.is_empty())?,
        _ => leaf::is_marked(leaf),
    };
    if !has_trailer {
        return Ok((kind, body, None));
    }
    let split = || {
        let rest = &leaf[leaf::HEADER_LEN..];
        let (body, trailer) = rest.split_at(rest.len().checked_sub(leaf::TRAILER_LEN)?);
        Some((kind, body, leaf::time_in(trailer)?.known()))
    };
    split().ok_or(Malformed("a leaf's trailer is unreadable"))
}

/// The body of a payment's leaf.
pub(crate) struct PaymentRecord<'a> {
    pub outcome: Outcome,
    /// The bank that received the money; empty unless the payment settled.
    pub payee_bank: &'a [u8],
    pub origin: RequestOrigin<'a>,
    pub order: Order<'a>,
    /// The digest of the whole request, on its last payment only. Format 2 masks it.
    pub ends_request: Option<&'a [u8; 32]>,
}

impl<'a> PaymentRecord<'a> {
    #[inline]
    pub fn read(body: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(body);
        let mut record = Self::read_fields(&mut reader)?;
        record.ends_request = (!reader.is_empty()).then(|| reader.array()).transpose()?;
        reader.finish()?;
        Ok(record)
    }

    /// Reads the fields that every payment has.
    #[inline]
    fn read_fields(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            outcome: Outcome::from_code(reader.u8()?)?,
            payee_bank: reader.short()?,
            origin: RequestOrigin::read(reader)?,
            order: Order::read(reader)?,
            ends_request: None,
        })
    }

    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.push(self.outcome.code());
        out.put_short(self.payee_bank);
        self.origin.put(out);
        self.order.put(out);
        if let Some(digest) = self.ends_request {
            out.extend_from_slice(digest);
        }
    }

    pub fn request_digest(&self) -> Option<Hash> {
        self.ends_request.copied().map(Hash)
    }
}

/// The body of an account's leaf.
pub(crate) struct AccountRecord<'a> {
    pub id: &'a str,
    pub bank: &'a str,
    pub currency: &'a str,
    pub credit_limit: u64,
}

impl<'a> AccountRecord<'a> {
    pub fn read(body: &'a [u8]) -> Result<Self, Malformed> {
        let mut reader = Reader::new(body);
        let record = Self::read_fields(&mut reader)?;
        reader.finish()?;
        Ok(record)
    }

    fn read_fields(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let record = Self {
            id: wire::text(reader.short()?)?,
            bank: wire::text(reader.short()?)?,
            currency: wire::text(reader.short()?)?,
            credit_limit: reader.u64()?,
        };
        if record.credit_limit > MAX_AMOUNT {
            return Err(Malformed("a credit limit is out of range"));
        }
        Ok(record)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_short(self.id.as_bytes());
        out.put_short(self.bank.as_bytes());
        out.put_short(self.currency.as_bytes());
        out.extend_from_slice(&self.credit_limit.to_le_bytes());
    }
}

/// The banks that may read a payment, by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parties<'a> {
    /// The bank that sent it.
    pub sender: &'a [u8],
    /// The bank that owns the account paid, if the payment settled. It may be the sender.
    pub payee: Option<&'a [u8]>,
}

impl Parties<'_> {
    pub fn include(&self, bank: &str) -> bool {
        self.sender == bank.as_bytes() || self.payee == Some(bank.as_bytes())
    }
}

/// Who may read `leaf` besides the operator: `None` unless it is a payment. Reads only the first
/// few bytes.
#[inline]
pub fn parties(leaf: &[u8]) -> Option<Parties<'_>> {
    let (Kind::Payment, [_outcome, rest @ ..]) = open(leaf).ok()? else {
        return None;
    };
    let mut reader = Reader::new(rest);
    let payee = Some(reader.short().ok()?).filter(|name| !name.is_empty());
    Some(Parties {
        sender: reader.short().ok()?,
        payee,
    })
}
