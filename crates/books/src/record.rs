//! The bodies of the leaves that this crate defines, read in place.
//!
//! A payment's leaf stands alone: it names its request, its outcome and both banks, so that a
//! receipt or a bank's page of history needs no state beside it.

mod mention;
mod parts;
mod payments;

use std::collections::BTreeSet;

use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Fingerprint, Format, Hash, LedgerId, PublicKey, Time};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::mention::{
    HoldParties, Mention, Parties, hold_parties, is_message, mention, parties, readers,
};
pub(crate) use self::parts::{PartBytes, Parts};
pub use self::payments::{BankId, IdRunRoot};
pub(crate) use self::payments::{EmptyRequestRecord, PaymentRecord};
use crate::account::{AccountChange, NewAccount};
use crate::directory::{Change, Signers};
use crate::limits::{self, Invalid, MAX_AMOUNT};
use crate::state::limits::Limit;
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
            PaymentRecord::read_fields(kind, &mut reader)?;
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

/// The body of an account's leaf.
pub(crate) struct AccountRecord<'a> {
    pub id: &'a str,
    pub bank: &'a str,
    pub currency: &'a str,
    pub credit_limit: u64,
}

impl<'a> AccountRecord<'a> {
    pub fn of(account: &'a NewAccount) -> Self {
        Self {
            id: &account.id,
            bank: &account.bank,
            currency: &account.currency,
            credit_limit: account.credit_limit,
        }
    }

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
        (record.check().map(|()| record)).map_err(|_| Malformed("an account is outside the limits"))
    }

    pub fn check(&self) -> Result<(), Invalid> {
        limits::check_name("id", self.id)?;
        limits::check_name("bank", self.bank)?;
        limits::check_currency(self.currency)?;
        limits::check_amount("credit_limit", self.credit_limit, 0)
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_short(self.id.as_bytes());
        out.put_short(self.bank.as_bytes());
        out.put_short(self.currency.as_bytes());
        out.extend_from_slice(&self.credit_limit.to_le_bytes());
    }
}

/// The body of the leaf of a change to an account. With the limit that it replaced, an account's
/// past follows from the leaves after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordedAccountChange {
    pub id: String,
    pub bank: String,
    pub credit_limit: u64,
    pub frozen: bool,
    pub before: Limit,
    /// The fingerprint of the key that asked for it. Absent before format 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub by: Option<Fingerprint>,
}

impl RecordedAccountChange {
    pub(crate) fn read(body: &[u8]) -> Result<Self, Malformed> {
        const UNREADABLE: &str = "a change to an account is unreadable";
        let ((id, bank, credit_limit, frozen, before), rest) =
            wire::unpack_first(body, UNREADABLE)?;
        let by = match rest {
            [] => None,
            [1, key @ ..] => Some(wire::unpack(key, UNREADABLE)?),
            _ => return Err(Malformed(UNREADABLE)),
        };
        let record = Self {
            id,
            bank,
            credit_limit,
            frozen,
            before,
            by,
        };
        (record.credit_limit <= MAX_AMOUNT)
            .then_some(record)
            .ok_or(Malformed(UNREADABLE))
    }

    pub(crate) fn request(&self) -> AccountChange {
        AccountChange {
            id: self.id.clone(),
            credit_limit: Some(self.credit_limit),
            frozen: Some(self.frozen),
        }
    }
}

/// The body of a ledger's first leaf.
pub(crate) struct GenesisRecord {
    pub ledger: LedgerId,
    pub key: PublicKey,
    /// From format 3 on. The first two are told apart by the block's stamp.
    pub format: Option<Format>,
}

impl GenesisRecord {
    pub fn read(body: &[u8]) -> Result<Self, Malformed> {
        const UNREADABLE: &str = "the genesis record is unreadable";
        let ((ledger, key), rest) = wire::unpack_first(body, UNREADABLE)?;
        let format = (!rest.is_empty()).then(|| wire::unpack(rest, UNREADABLE));
        Ok(Self {
            ledger,
            key,
            format: format.transpose()?,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut body = wire::pack(&(self.ledger, self.key));
        body.extend(self.format.map(u8::from));
        body
    }
}

/// The body of the leaf of a change to the directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ChangeRecord {
    pub change: Change,
    /// In format 2, the bank whose key it revokes.
    pub revoked_from: Option<String>,
    /// In format 3, the key that asked for it, unless the service made it itself.
    pub by: Option<Fingerprint>,
}

impl ChangeRecord {
    /// Comes before the key that asked. No change begins with it.
    const BY: u8 = 0xff;

    pub fn read(body: &[u8]) -> Result<Self, Malformed> {
        let (by, body) = match body {
            [Self::BY, rest @ ..] => {
                let (key, body) = wire::unpack_first(rest, "a change's key is cut short")?;
                (Some(key), body)
            }
            _ => (None, body),
        };
        let (change, rest) = wire::unpack_first(body, "a change is unreadable")?;
        let revoked_from = (!rest.is_empty()).then(|| wire::text(rest)).transpose()?;
        Ok(Self {
            change,
            revoked_from: revoked_from.map(String::from),
            by,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut body = self
            .by
            .map_or_else(Vec::new, |key| wire::pack(&(Self::BY, key)));
        body.extend(wire::pack(&self.change));
        body.extend(self.revoked_from.iter().flat_map(|bank| bank.bytes()));
        body
    }
}

/// Whether `leaf` records a change to one of `bank`'s own keys, accounts, ids or channels, and
/// is no payment.
pub fn changes_bank(leaf: &[u8], bank: &str) -> bool {
    let concerns = |(kind, body)| match kind {
        Kind::Account => Ok(AccountRecord::read_fields(&mut Reader::new(body))?.bank == bank),
        Kind::AccountChange => Ok(RecordedAccountChange::read(body)?.bank == bank),
        Kind::Cancellation => Ok(BankId::read(body)?.bank == bank.as_bytes()),
        Kind::EmptyRequest => Ok(EmptyRequestRecord::read(body)?.origin.bank == bank.as_bytes()),
        Kind::Change => ChangeRecord::read(body).map(|record| match record.change {
            Change::AddBank { name, .. }
            | Change::AcknowledgeLoss { bank: name, .. }
            | Change::Stop { bank: name }
            | Change::AllowUnsigned { bank: name }
            | Change::RequireSignatures(Signers::Bank(name))
            | Change::LiftStop { bank: name, .. }
            | Change::CreditCap {
                bank: Some(name), ..
            } => name == bank,
            _ => record.revoked_from.is_some_and(|name| name == bank),
        }),
        _ => Ok(false),
    };
    open(leaf).and_then(concerns) == Ok(true)
}

/// Whether a leaf changes the directory or an account's limits, or opens an account with credit.
pub fn is_change(leaf: &[u8]) -> bool {
    match open(leaf) {
        Ok((Kind::Change, body)) => {
            ChangeRecord::read(body).is_ok_and(|it| it.change != Change::TimePassed)
        }
        Ok((Kind::Account, body)) => {
            AccountRecord::read_fields(&mut Reader::new(body)).is_ok_and(|it| it.credit_limit > 0)
        }
        other => matches!(other, Ok((Kind::AccountChange, _))),
    }
}

/// The keys that have signed the approval in a leaf, if it has one.
pub fn approvers(leaf: &[u8]) -> Option<BTreeSet<Fingerprint>> {
    let (Kind::Change, body) = open(leaf).ok()? else {
        return None;
    };
    match ChangeRecord::read(body).ok()?.change {
        Change::Approved(approval) => Some(approval.signers()),
        _ => None,
    }
}

/// Whether a leaf revokes a mirror.
pub fn revokes_mirror(leaf: &[u8]) -> bool {
    let Ok((Kind::Change, body)) = open(leaf) else {
        return false;
    };
    ChangeRecord::read(body).is_ok_and(|it| matches!(it.change, Change::RemoveMirror { .. }))
}
