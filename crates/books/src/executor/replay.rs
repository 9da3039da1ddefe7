//! Everyone else's side: executing leaves again, and checking that each says what happened.
//!
//! A block is first *prepared*: parsed, and its payments planned. That only reads the books.
//! The steps are then taken in order here, or for a whole segment at once in [`super::bulk`].

use std::ops::Range;

use kedge_trust::leaf::Kind;
use kedge_trust::{Format, Hash, Seqno, Time};

use super::divergence::Divergence;
use super::execute::{Place, redo};
use super::rules::{IndexedState, Plan, Sent, Turn};
use super::together::Members;
use super::{day, format};
use crate::account::AccountOutcome;
use crate::batch::RequestOrigin;
use crate::block::Block;
use crate::cache::stream;
use crate::directory::BankNumber;
use crate::effects::Effects;
use crate::orders;
use crate::outcome::{Outcome, Reason};
use crate::payment::Group;
use crate::payment_id::PaymentId;
use crate::record::{
    self, AccountRecord, BankId, ChangeRecord, EmptyRequestRecord, PaymentRecord,
    RecordedAccountChange,
};
use crate::stamp::Stamp;
use crate::state::channels::Channel;
use crate::transaction::Transaction;
use crate::wire::Malformed;

/// Executes the next block, leaving the tree to the caller. After an error, `effects` hold what
/// must be undone. With a `place` it also judges what operators asked for, which a sealed segment needs no more.
pub(super) fn replay(
    books: &mut IndexedState,
    (block, place): (&Block, Option<Place>),
    effects: &mut Effects,
) -> Result<(), Divergence> {
    format::follow(&mut books.state, block)?;
    day::check_start(&mut books.state, block)?;
    Prepared::new(books, block, books.state.account_count())?.take_steps(
        books,
        (block, place),
        effects,
    )?;
    day::end_block(&mut books.state, block, effects);
    Ok(())
}

pub(super) fn expect_first(block: &Block, next: Seqno) -> Result<(), Divergence> {
    if block.first == next {
        return Ok(());
    }
    Err(Divergence::at(
        next,
        format!("the next block starts at seqno {}", block.first),
    ))
}

/// One or more leaves that take effect together.
pub(super) enum ReplayStep<'a> {
    /// A request on a channel, or consecutive payments of one bank on none. With no payment it is
    /// one leaf: an empty request or a cancellation.
    Request {
        origin: RequestOrigin<'a>,
        digest: Hash,
        count: usize,
    },
    /// The seqno of a hold, how it ends, and the body of that leaf.
    Ending(Seqno, Outcome, &'a [u8]),
    Account(AccountRecord<'a>),
    AccountChange(RecordedAccountChange),
    Changes(Vec<ChangeRecord>),
    /// The leaf that follows the order of changes with that hash.
    Instructed(Hash),
    /// One of the service's own records, which change nothing but the tree.
    Record,
    /// A leaf of a business day's closing, which is checked apart.
    Closing,
}

/// What a payment's leaf says became of it.
#[derive(Clone, Copy)]
struct Claim<'a> {
    outcome: Outcome,
    payee_bank: &'a [u8],
}

pub(super) struct Prepared<'a> {
    first: Seqno,
    stamp: Option<Stamp>,
    is_upgrade: bool,
    pub steps: Vec<ReplayStep<'a>>,
    /// How many accounts are open after the leaves read so far.
    open: usize,
    /// These three have an item for each payment.
    payments: Vec<Sent<'a>>,
    claims: Vec<Claim<'a>>,
    plans: Vec<Plan>,
    /// The request whose last payment has not been seen yet, with its bank and its first payment.
    request: Option<(RequestOrigin<'a>, BankNumber, usize)>,
}

/// Stands for a bank that is added after planning. It owns no account that was open by then.
const LATER_BANK: BankNumber = BankNumber(u16::MAX);

impl<'a> Prepared<'a> {
    /// `open` accounts were opened before the block.
    pub fn new(books: &IndexedState, block: &'a Block, open: usize) -> Result<Self, Divergence> {
        stream(&block.records);
        block
            .check_framing()
            .map_err(|malformed| Divergence::at(block.first, malformed))?;
        let mut prepared = Self {
            first: block.first,
            stamp: block.stamp,
            is_upgrade: format::is_upgrade(block),
            steps: Vec::new(),
            open,
            payments: Vec::with_capacity(block.count as usize),
            claims: Vec::with_capacity(block.count as usize),
            plans: Vec::new(),
            request: None,
        };
        for (seqno, leaf) in (block.first.0..).zip(block.records()) {
            prepared
                .read(books, Seqno(seqno), leaf)
                .map_err(|malformed| Divergence::at(Seqno(seqno), malformed))?;
        }
        if prepared.request.is_some() {
            return Err(Divergence::at(
                block.last(),
                "the block ends within a request",
            ));
        }
        prepared.plans = books.plan_all(&prepared.payments);
        Ok(prepared)
    }

    /// The time of the block's requests.
    pub fn time(&self) -> Option<Time> {
        self.stamp?.time.known()
    }

    /// Each payment's plan and claimed outcome, and whether its leaf names the payee's bank as
    /// those two require.
    pub fn judged(&self, books: &IndexedState) -> impl Iterator<Item = (Plan, Outcome, bool)> {
        self.plans.iter().zip(&self.claims).map(|(&plan, claim)| {
            (
                plan,
                claim.outcome,
                claim.payee_bank == books.payee_bank(plan, claim.outcome),
            )
        })
    }

    #[inline]
    fn read(
        &mut self,
        books: &IndexedState,
        seqno: Seqno,
        leaf: &'a [u8],
    ) -> Result<(), Malformed> {
        match record::open(leaf)? {
            (
                Kind::ExtendedPayment
                | Kind::Cancellation
                | Kind::HoldEnding
                | Kind::EmptyRequest
                | Kind::IdRuns,
                _,
            ) if books.state.format < Format::V4 => {
                return Err(Malformed("a leaf is of a later format than the ledger"));
            }
            (Kind::Order | Kind::Omitted | Kind::Vouching, _)
                if books.state.directory.signing.is_none() =>
            {
                return Err(Malformed("a leaf is of a later format than the ledger"));
            }
            (kind @ (Kind::Payment | Kind::ExtendedPayment), body) => {
                return self.read_payment(books, seqno, PaymentRecord::read(kind, body)?);
            }
            _ if self.request.is_some() => return Err(Malformed("a request is interrupted")),
            (Kind::Order | Kind::Omitted, _) => {
                let step = orders::instructed_by(leaf).map(ReplayStep::Instructed);
                self.steps.push(step.unwrap_or(ReplayStep::Record));
            }
            (Kind::Position | Kind::DayClosed, _) => match self.steps.last() {
                None | Some(ReplayStep::Closing) => self.steps.push(ReplayStep::Closing),
                _ => return Err(Malformed("a closing does not begin its block")),
            },
            (Kind::Cancellation, body) => {
                let BankId { bank, id } = BankId::read(body)?;
                PaymentId::from_stored(id)?;
                self.steps.push(ReplayStep::Request {
                    origin: RequestOrigin::of_bank(bank),
                    digest: Hash::default(),
                    count: 0,
                });
            }
            (kind @ Kind::HoldEnding, body) => {
                let record = PaymentRecord::read(kind, body)?;
                let held_at = record.held_at.expect("an ending has one");
                (self.steps).push(ReplayStep::Ending(held_at, record.outcome, body));
            }
            (Kind::EmptyRequest, body) => {
                let EmptyRequestRecord { origin, digest } = EmptyRequestRecord::read(body)?;
                origin.check_limits()?;
                self.end_request(origin, (seqno, digest), 0);
            }
            (Kind::Account, body) => {
                self.steps
                    .push(ReplayStep::Account(AccountRecord::read(body)?));
                self.open += 1;
            }
            (Kind::AccountChange, body) => {
                let record = RecordedAccountChange::read(body)?;
                self.steps.push(ReplayStep::AccountChange(record));
            }
            (Kind::Change, body) => {
                let change = ChangeRecord::read(body)?;
                match self.steps.last_mut() {
                    Some(ReplayStep::Changes(changes)) => changes.push(change),
                    _ => self.steps.push(ReplayStep::Changes(vec![change])),
                }
            }
            (Kind::Upgrade, _) if !self.is_upgrade => {
                return Err(Malformed("an upgrade shares its block"));
            }
            (
                Kind::Evidence
                | Kind::Endorsement
                | Kind::Genesis
                | Kind::Upgrade
                | Kind::IdRuns
                | Kind::Vouching,
                _,
            ) => {
                Transaction::decode(leaf)?;
                self.steps.push(ReplayStep::Record);
            }
        }
        Ok(())
    }

    #[inline]
    fn read_payment(
        &mut self,
        books: &IndexedState,
        seqno: Seqno,
        record: PaymentRecord<'a>,
    ) -> Result<(), Malformed> {
        // Earlier formats promise nothing against a false leader, and their history need not pay for this.
        if books.state.format >= Format::V5 {
            record.origin.check_limits()?;
            record.order.check_limits()?;
        } else if record.order.amount == 0 {
            return Err(Malformed("a leaf is of a later format than the ledger"));
        }
        let (origin, bank, start) = *self.request.get_or_insert_with(|| {
            let bank = books.state.directory.bank_number(record.origin.bank);
            (
                record.origin,
                bank.unwrap_or(LATER_BANK),
                self.payments.len(),
            )
        });
        if record.origin != origin || self.payments.len() - start >= crate::limits::MAX_ITEMS {
            return Err(Malformed("a request does not end where it should"));
        }
        self.payments.push(Sent {
            bank,
            order: record.order,
            open: self.open,
        });
        self.claims.push(Claim {
            outcome: record.outcome,
            payee_bank: record.payee_bank,
        });
        if let Some(digest) = record.request_digest() {
            self.end_request(origin, (seqno, digest), self.payments.len() - start);
        } else if !origin.has_channel() {
            match self.steps.last_mut() {
                Some(ReplayStep::Request {
                    origin: last,
                    count: count @ 1..,
                    ..
                }) if *last == origin => *count += 1,
                _ => self.steps.push(ReplayStep::Request {
                    origin,
                    digest: Hash::default(),
                    count: 1,
                }),
            }
            self.request = None;
        }
        Ok(())
    }

    /// Ends a request on a channel, whose leaf at `seqno` holds `digest`.
    fn end_request(
        &mut self,
        origin: RequestOrigin<'a>,
        (seqno, digest): (Seqno, Hash),
        count: usize,
    ) {
        let digest = self.stamp.map_or(digest, |stamp| stamp.mask(seqno, digest));
        self.steps.push(ReplayStep::Request {
            origin,
            digest,
            count,
        });
        self.request = None;
    }

    fn take_steps(
        mut self,
        books: &mut IndexedState,
        (block, place): (&Block, Option<Place>),
        effects: &mut Effects,
    ) -> Result<(), Divergence> {
        let (mut seqno, mut payment) = (self.first, 0);
        // With one operator's key as well, an intruder could open an account with any credit.
        let checks_caps = place.is_some() && books.state.directory.operators_must_sign();
        let mut has_reviewed_debts = false;
        let steps = std::mem::take(&mut self.steps);
        books.fetch_ids(steps.iter().filter_map(|step| match step {
            ReplayStep::Account(account) => Some(account.id),
            _ => None,
        }));
        for step in &steps {
            seqno.0 += match step {
                &ReplayStep::Request {
                    origin,
                    digest,
                    count,
                } => {
                    let bank =
                        admit(books, &origin).map_err(|detail| Divergence::at(seqno, detail))?;
                    let outcomes =
                        self.settle(books, bank, seqno, payment..payment + count, effects)?;
                    let channel = Channel {
                        name: origin.channel.into(),
                        sequence: origin.sequence,
                        digest,
                        first: seqno,
                        time: self.time(),
                        outcomes,
                    };
                    books.finish_request(bank, channel, effects);
                    (payment, has_reviewed_debts) = (payment + count, false);
                    count.max(1) as u64
                }
                &ReplayStep::Ending(held_at, outcome, body) => {
                    let diverges = |detail| Err(Divergence::at(seqno, detail));
                    let hold = (books.state.holds.get(held_at)).filter(|it| it.is_ended_by(body));
                    let Some(hold) = hold.cloned() else {
                        return diverges("no such hold is open");
                    };
                    let is_late = books.is_late(&hold, self.time().unwrap_or_default());
                    if is_late != (outcome == Outcome::Expired) {
                        return diverges("the hold cannot end in that way at this time");
                    }
                    books.end_hold(hold, outcome, effects);
                    1
                }
                ReplayStep::Account(account) => {
                    if checks_caps && !std::mem::replace(&mut has_reviewed_debts, true) {
                        books.review_debts();
                    }
                    let outcome = match checks_caps && books.opening_passes_cap(account) {
                        true => AccountOutcome::OverCap,
                        false => books.open(account, effects),
                    };
                    if outcome != AccountOutcome::Opened {
                        let why = format!("the account cannot be opened: {outcome:?}");
                        return Err(Divergence::at(seqno, why));
                    }
                    1
                }
                ReplayStep::Instructed(order) => {
                    if let Some(place) = place {
                        let first = Seqno(seqno.0 - 1);
                        let redone = orders::instructed_at(block, first)
                            .and_then(|it| redo(books, (block, first), (&it, place), effects));
                        return redone.map_err(|why| Divergence::at(first, why));
                    }
                    books.note_order(order, books.state.directory.newest_version(), effects);
                    1
                }
                ReplayStep::AccountChange(record) => {
                    let allowed = books.require(Format::V2);
                    allowed.map_err(|refusal| Divergence::at(seqno, refusal))?;
                    if books
                        .change_account(&record.request(), record.by, effects)
                        .as_ref()
                        != Ok(record)
                    {
                        return Err(Divergence::at(
                            seqno,
                            "the account is not as the change says",
                        ));
                    }
                    1
                }
                ReplayStep::Changes(records) => {
                    match books.change(
                        records.iter().map(|record| (&record.change, record.by)),
                        effects,
                    ) {
                        Ok(made) if made == *records => made.len() as u64,
                        Ok(_) => {
                            return Err(Divergence::at(
                                seqno,
                                "a recorded change makes no difference, or names the wrong bank",
                            ));
                        }
                        Err(refusal) => return Err(Divergence::at(seqno, refusal)),
                    }
                }
                ReplayStep::Record | ReplayStep::Closing => {
                    effects.has_records = true;
                    1
                }
            };
        }
        Ok(())
    }

    /// Settles one request's payments, of which the first has the seqno `first`.
    fn settle(
        &mut self,
        books: &mut IndexedState,
        bank: BankNumber,
        first: Seqno,
        mut payments: Range<usize>,
        effects: &mut Effects,
    ) -> Result<Vec<Outcome>, Divergence> {
        let is_stale = !effects.limits.is_empty() || effects.directory.is_some();
        if is_stale || !effects.opened.is_empty() {
            for payment in payments.clone() {
                if is_stale || matches!(self.plans[payment], Err(Reason::UnknownAccount)) {
                    self.payments[payment].bank = bank;
                    self.plans[payment] = books.plan(&self.payments[payment]);
                }
            }
        }
        let mut outcomes = Vec::with_capacity(payments.len());
        while !payments.is_empty() {
            let (next, seqno) = (payments.start, Seqno(first.0 + outcomes.len() as u64));
            books.fetch_ahead(&self.plans, next);
            if self.payments[next].order.parts.is_empty() {
                let outcome = books.settle(self.plans[next], effects);
                outcomes.push(self.check(books, next, seqno, outcome)?);
                payments.start += 1;
                continue;
            }
            let members = self.members(payments.clone(), seqno)?;
            let judgement = books.settle_together(&members, effects);
            for (member, sent) in members.payments.iter().enumerate() {
                let (seqno, order) = (Seqno(seqno.0 + member as u64), &sent.order);
                let outcome = judgement.outcome(member, order);
                outcomes.push(self.check(books, next + member, seqno, outcome)?);
            }
            payments.start += members.payments.len();
        }
        Ok(outcomes)
    }

    /// The first of `payments`, which has the seqno `first`, with the rest of its group.
    fn members(&self, payments: Range<usize>, first: Seqno) -> Result<Members<'_>, Divergence> {
        let group_of = |payment: usize| self.payments[payment].order.parts.group();
        let group = group_of(payments.start);
        let own = payments.start..payments.start + group.map_or(1, |it| it.size.into());
        let is_in_place =
            |(payment, position)| group_of(payment) == group.map(|it| Group { position, ..it });
        if own.end > payments.end || !own.clone().zip(0..).all(is_in_place) {
            return Err(Divergence::at(first, "a group is not whole"));
        }
        let bad_return = own.clone().enumerate().find_map(|(member, payment)| {
            let reason = self.claims[payment].outcome.reason()?;
            self.payments[payment].order.parts.returns()?;
            matches!(
                reason,
                Reason::UnknownOriginal | Reason::ReturnMismatch | Reason::AlreadyReturned
            )
            .then_some((member, reason))
        });
        Ok(Members {
            payments: &self.payments[own.clone()],
            plans: &self.plans[own],
            bad_return,
            first,
            time: self.time(),
        })
    }

    /// Checks that a payment's leaf says what became of it here.
    #[inline]
    fn check(
        &self,
        books: &IndexedState,
        payment: usize,
        seqno: Seqno,
        outcome: Outcome,
    ) -> Result<Outcome, Divergence> {
        let claim = self.claims[payment];
        if outcome != claim.outcome {
            let detail = format!(
                "the payment is recorded as {}, and here it is {outcome}",
                claim.outcome
            );
            return Err(Divergence::at(seqno, detail));
        }
        if claim.payee_bank != books.payee_bank(self.plans[payment], outcome) {
            let detail = "the payment names the wrong bank as its payee";
            return Err(Divergence::at(seqno, detail));
        }
        Ok(outcome)
    }
}

/// The bank of a request that is next on its channel, or has none.
pub(super) fn admit(
    books: &IndexedState,
    origin: &RequestOrigin<'_>,
) -> Result<BankNumber, &'static str> {
    let bank = books
        .state
        .directory
        .bank_number(origin.bank)
        .ok_or("the request's bank is unknown")?;
    if !origin.has_channel() {
        return Ok(bank);
    }
    match books.standing(bank, origin.channel, origin.sequence) {
        Turn::Next => Ok(bank),
        _ => Err("the request is not the next on its channel"),
    }
}
