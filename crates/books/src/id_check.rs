//! What a request asks of its ids, what a look-up found of them, and what becomes of each.
//!
//! Ids are not part of the state. A leader looks them up in the committed ledger before a request
//! is queued, and the executor checks them again against all that it has made since.
//!
//! Invariant: no id is taken to be unused, nor a hold to be unknown, without a [`Lookup`].

use std::sync::Arc;

use bytes::Bytes;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Seqno, Time};
use serde::{Deserialize, Serialize};

use crate::batch::Order;
use crate::id_key::{IdKey, IdRole};
use crate::orders::Checked;
use crate::outcome::{Outcome, Reason};
use crate::payment_id::PaymentId;
use crate::record::{self, BankId, PaymentRecord};
use crate::request::Request;
use crate::state::holds::HoldBanks;
use crate::wire::short_hash;

/// How many milliseconds a new UUIDv7 may be dated ahead of the ledger's time.
pub const ID_SKEW_MILLIS: u64 = 10_000;

/// What a key is, or is to be, used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Usage {
    /// Equal for two payments only if they hold the same values.
    Payment([u8; 16]),
    /// With the hold's banks, if the executor has just made it.
    Ending(Option<HoldBanks>),
    /// A cancellation, or a key that is only read.
    Other,
}

impl Usage {
    fn of(order: &Order<'_>, scratch: &mut Vec<u8>) -> Self {
        scratch.clear();
        order.put(scratch);
        scratch.push(order.parts.flags);
        scratch.extend_from_slice(order.parts.bytes);
        Self::Payment(short_hash(scratch))
    }
}

/// Where a payment, a hold's ending or a cancellation stands in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    pub seqno: Seqno,
    pub time: Option<Time>,
    /// `None` for a cancellation.
    pub outcome: Option<Outcome>,
    /// Its deadline, if it is held.
    pub expires: Option<Time>,
}

/// What became of one payment, decision or cancellation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    New(Placed),
    /// The id was used already, by an equal payment or a cancellation. If that was a hold which has
    /// ended, this is its ending.
    Repeated(Placed),
    Refused(Reason),
}

/// The transaction that used a key up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IdUse {
    pub placed: Placed,
    pub(crate) usage: Usage,
}

impl IdUse {
    /// `None` unless the whole `leaf` is of a kind that is found by an id.
    pub fn in_leaf(leaf: &[u8]) -> Option<Self> {
        let (kind, body, time) = record::open_leaf(leaf).ok()?;
        let payment = match kind {
            Kind::ExtendedPayment | Kind::HoldEnding => Some(PaymentRecord::read(kind, body).ok()?),
            Kind::Cancellation => None,
            _ => return None,
        };
        let placed = Placed {
            seqno: leaf::seqno(leaf)?,
            time,
            outcome: payment.as_ref().map(|it| it.outcome),
            expires: (payment.as_ref()).and_then(|it| it.order.expires(it.outcome, time)),
        };
        let usage = match payment {
            Some(_) if kind == Kind::HoldEnding => Usage::Ending(None),
            Some(payment) => Usage::of(&payment.order, &mut Vec::new()),
            None => Usage::Other,
        };
        Some(Self { placed, usage })
    }
}

/// One key that a request uses or reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdClaim {
    pub key: IdKey,
    pub date: Option<Time>,
    /// Which item of the request it is for, from 0.
    pub item: u16,
    pub(crate) usage: Usage,
    /// What the look-up found, with its leaf.
    earlier: Option<Box<(IdUse, Bytes)>>,
    /// Whether its date is among those of the ids that have been forgotten.
    pub is_too_old: bool,
}

impl IdClaim {
    /// Notes the whole leaf that was found under its key.
    pub fn found(&mut self, leaf: Bytes) {
        self.earlier = Some((IdUse::in_leaf(&leaf).expect("it has a key"), leaf).into());
    }

    /// As far as it has been looked up.
    pub fn is_unused(&self) -> bool {
        self.earlier.is_none()
    }

    #[inline]
    pub(crate) fn earlier(&self) -> Option<&(IdUse, Bytes)> {
        self.earlier.as_deref()
    }

    /// The answer in a block whose time is `now`, unless the id is free to use.
    ///
    /// The date counts only for an unused id. Otherwise: a payment settles; a loss of later ones takes
    /// the ledger's time back; its repeat is refused, and the bank pays again under a new id.
    pub(crate) fn judge(&self, used: Option<IdUse>, now: Time) -> Option<Fate> {
        match used {
            Some(used) => Some(match (self.usage, used.usage) {
                (Usage::Payment(own), Usage::Payment(first)) if own != first => {
                    Fate::Refused(Reason::IdConflict)
                }
                _ => Fate::Repeated(used.placed),
            }),
            None if self.is_too_old => Some(Fate::Refused(Reason::IdTooOld)),
            None => (self.date?.millis() > now.millis() + ID_SKEW_MILLIS)
                .then_some(Fate::Refused(Reason::IdFromTheFuture)),
        }
    }
}

/// One payment's share of a look-up. It has none if ids go unchecked.
#[derive(Clone, Copy, Default)]
pub(crate) struct PaymentClaims<'a> {
    pub own: Option<&'a IdClaim>,
    /// If it is a hold.
    pub ending: Option<&'a IdClaim>,
    /// If it is a return.
    pub original: Option<OriginalClaims<'a>>,
}

/// The three keys of the payment that a return names.
#[derive(Clone, Copy)]
pub(crate) struct OriginalClaims<'a> {
    payment: &'a IdClaim,
    ending: &'a IdClaim,
    pub returned: &'a IdClaim,
}

impl<'a> OriginalClaims<'a> {
    /// Those under which it may have settled.
    pub fn settlements(self) -> [&'a IdClaim; 2] {
        [self.payment, self.ending]
    }
}

impl<'a> PaymentClaims<'a> {
    /// Takes those of `order` from the start of `claims`, as [`Request::lookup`] laid them out.
    #[inline]
    pub fn take(order: &Order<'_>, claims: &mut &'a [IdClaim]) -> Self {
        let mut next_if = |is_due: bool| is_due.then(|| claims.split_off_first()).flatten();
        Self {
            own: next_if(!order.id.is_empty()),
            ending: next_if(order.parts.has_hold()),
            original: order.parts.returns().and_then(|_| {
                Some(OriginalClaims {
                    payment: next_if(true)?,
                    ending: next_if(true)?,
                    returned: next_if(true)?,
                })
            }),
        }
    }
}

/// The keys of a request, in order, each with its use in the ledger up to `through`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    pub through: Seqno,
    pub claims: Vec<IdClaim>,
    /// The ledger has forgotten no id so far, so one that was not found was never used.
    pub remembers_all: bool,
}

/// A [`Lookup`] in the making.
#[derive(Default)]
struct Claimant {
    claims: Vec<IdClaim>,
    scratch: Vec<u8>,
}

impl Claimant {
    fn add(&mut self, item: u16, name: BankId<'_>, roles: &[IdRole], usage: Usage) {
        let (key, date) = (name.key_in(&mut self.scratch), name.date());
        self.claims.extend(roles.iter().map(|role| IdClaim {
            key: key.to(*role),
            date,
            item,
            usage,
            earlier: None,
            is_too_old: false,
        }));
    }
}

/// What is known of a request's ids. It never leaves the process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) enum IdCheck {
    #[default]
    Due,
    Done(Arc<Lookup>),
    Waived,
}

/// A bank's request that an id never be used, unless it has been.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cancel {
    pub bank: String,
    pub id: PaymentId,
    #[serde(skip)]
    pub(crate) check: IdCheck,
    #[serde(skip)]
    pub(crate) order: Option<Arc<Checked>>,
}

impl Cancel {
    pub(crate) fn bank_id(&self) -> BankId<'_> {
        BankId::of(&self.bank, &self.id)
    }
}

impl Request {
    pub fn cancel(bank: &str, id: PaymentId) -> Self {
        let (bank, check, order) = (bank.to_owned(), IdCheck::Due, None);
        Self::Cancel(Cancel {
            bank,
            id,
            check,
            order,
        })
    }

    /// Whether it needs format 4, and a look-up of any ids that it names.
    pub fn has_ids(&self) -> bool {
        match self {
            Self::Payments(batch) => batch.is_extended(),
            other => matches!(other, Self::Cancel(_) | Self::Decisions(_)),
        }
    }

    /// Its keys, not yet looked for anywhere.
    pub fn lookup(&self) -> Lookup {
        const ROLES: [IdRole; 3] = [IdRole::Payment, IdRole::Ending, IdRole::Return];
        let mut all = Claimant::default();
        all.claims.reserve(self.items());
        match self {
            Self::Payments(batch) => {
                let bank = batch.origin().bank;
                for (item, order) in (0..).zip(batch.orders()) {
                    if !order.id.is_empty() {
                        let usage = Usage::of(&order, &mut all.scratch);
                        let roles = &ROLES[..=order.parts.has_hold().into()];
                        all.add(item, BankId { bank, id: order.id }, roles, usage);
                    }
                    if let Some(original) = order.parts.returns() {
                        all.add(item, original, &ROLES, Usage::Other);
                    }
                }
            }
            Self::Cancel(cancel) => all.add(0, cancel.bank_id(), &ROLES[..2], Usage::Other),
            Self::Decisions(decisions) => {
                for (item, decision) in (0..).zip(decisions.as_slice()) {
                    let name = BankId::of(&decision.bank, &decision.id);
                    all.add(item, name, &ROLES[..2], Usage::Other);
                }
            }
            _ => {}
        }
        Lookup {
            through: Seqno(0),
            claims: all.claims,
            remembers_all: false,
        }
    }

    /// This request with its own [`Self::lookup`], completed.
    #[must_use]
    pub fn looked_up(self, lookup: Arc<Lookup>) -> Self {
        self.with_check(IdCheck::Done(lookup))
    }

    /// This request with every id taken to be new, for a maker of synthetic ledgers.
    #[must_use]
    pub fn with_ids_unchecked(self) -> Self {
        self.with_check(IdCheck::Waived)
    }

    fn with_check(mut self, check: IdCheck) -> Self {
        match &mut self {
            Self::Payments(batch) => batch.check = check,
            Self::Cancel(cancel) => cancel.check = check,
            Self::Decisions(decisions) => decisions.check = check,
            _ => {}
        }
        self
    }
}
