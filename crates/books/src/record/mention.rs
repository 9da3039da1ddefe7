//! Which accounts and banks a leaf concerns, read without decoding it.

use kedge_trust::leaf::Kind;

use super::{PaymentRecord, RecordedAccountChange, open};
use crate::directory::Directory;
use crate::outcome::Outcome;
use crate::state::holds::HoldBanks;
use crate::wire::Reader;

/// What a leaf says about accounts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mention<'a> {
    /// Also a hold, or its ending. `moved` is the amount if it settled here, and otherwise 0.
    Payment {
        from: &'a [u8],
        to: &'a [u8],
        moved: i64,
        reference: &'a [u8],
        amount: u64,
        currency: &'a [u8],
        /// The bank that sent it, and the one that it pays, which is empty if it was rejected.
        sender: &'a [u8],
        payee: &'a [u8],
        /// The bank that decides its hold. Empty if it has none, or was rejected.
        decider: &'a [u8],
        channel: &'a [u8],
        sequence: u64,
    },
    Opening(&'a [u8]),
    Change(RecordedAccountChange),
}

/// Whether `leaf` is a payment of the amount 0.
pub fn is_message(leaf: &[u8]) -> bool {
    matches!(mention(leaf), Some(Mention::Payment { amount: 0, .. }))
}

/// `None` unless `leaf` is a payment, or opens or changes an account.
#[inline]
pub fn mention(leaf: &[u8]) -> Option<Mention<'_>> {
    match open(leaf).ok()? {
        (kind @ (Kind::Payment | Kind::ExtendedPayment | Kind::HoldEnding), body) => {
            let record = PaymentRecord::read_fields(kind, &mut Reader::new(body)).ok()?;
            let (outcome, origin, order) = (record.outcome, record.origin, record.order);
            Some(Mention::Payment {
                amount: order.amount.unsigned_abs(),
                currency: order.currency,
                sender: origin.bank,
                payee: record.payee_bank,
                decider: record.hold_parties().map_or(&[], |banks| banks.decider),
                channel: origin.channel,
                sequence: origin.sequence,
                from: order.from,
                to: order.to,
                reference: order.reference,
                moved: if outcome == Outcome::Settled {
                    order.amount
                } else {
                    0
                },
            })
        }
        (Kind::Account, body) => Reader::new(body).short().ok().map(Mention::Opening),
        (Kind::AccountChange, body) => RecordedAccountChange::read(body).ok().map(Mention::Change),
        _ => None,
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

/// Who may read `leaf` besides the operator: `None` unless it is a payment that settled or was
/// rejected. A confirmed hold is one, so a reader that knows nothing of holds still adds up. Reads
/// only the first few bytes.
#[inline]
pub fn parties(leaf: &[u8]) -> Option<Parties<'_>> {
    let (Kind::Payment | Kind::ExtendedPayment | Kind::HoldEnding, [outcome, rest @ ..]) =
        open(leaf).ok()?
    else {
        return None;
    };
    let (Outcome::Settled | Outcome::Rejected(_)) = Outcome::from_code(*outcome).ok()? else {
        return None;
    };
    let mut reader = Reader::new(rest);
    let payee = Some(reader.short().ok()?).filter(|name| !name.is_empty());
    Some(Parties {
        sender: reader.short().ok()?,
        payee,
    })
}

/// The banks that may read a hold and its ending, by name. Any two may be one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HoldParties<'a> {
    pub sender: &'a [u8],
    pub payee: &'a [u8],
    pub decider: &'a [u8],
}

impl HoldParties<'_> {
    pub fn include(&self, bank: &str) -> bool {
        [self.sender, self.payee, self.decider].contains(&bank.as_bytes())
    }

    pub(crate) fn numbers(&self, directory: &Directory) -> Option<HoldBanks> {
        Some(HoldBanks {
            payer: directory.bank_number(self.sender)?,
            payee: directory.bank_number(self.payee)?,
            decider: directory.bank_number(self.decider)?,
        })
    }
}

/// `None` unless `leaf` places a hold or ends one.
#[inline]
pub fn hold_parties(leaf: &[u8]) -> Option<HoldParties<'_>> {
    match open(leaf).ok()? {
        (Kind::HoldEnding, _) => {}
        (Kind::ExtendedPayment, [outcome, ..]) if *outcome == Outcome::Held.code() => {}
        _ => return None,
    }
    PaymentRecord::in_leaf(leaf)?.hold_parties()
}

/// Every bank that may read `leaf`, if it is a payment, a hold or its ending. A name may repeat.
#[inline]
pub fn readers(leaf: &[u8]) -> impl Iterator<Item = &[u8]> {
    let banks = match hold_parties(leaf) {
        Some(it) => Some([it.sender, it.payee, it.decider].map(Some)),
        None => parties(leaf).map(|it| [Some(it.sender), it.payee, None]),
    };
    banks.unwrap_or_default().into_iter().flatten()
}
