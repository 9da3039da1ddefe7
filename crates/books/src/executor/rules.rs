//! The rules of the books: the only code that moves money or opens an account.
//!
//! A payment is judged in two steps. *Planning* checks all that depends on the accounts' terms and
//! limits, which no payment changes, so it can run ahead and in parallel. *Settling* checks and
//! moves the balances, one payment after another. Payments with optional parts settle in
//! [`super::together`].

use std::sync::Arc;

use kedge_trust::{Fingerprint, Format, Hash};
use rayon::prelude::*;

use super::credit::Credit;
use super::holds::HoldIndex;
use super::index::Index;
use crate::account::{AccountChange, AccountChangeOutcome, AccountOutcome};
use crate::batch::Order;
use crate::cache::GROUP;
use crate::directory::{BankNumber, Change, Principal};
use crate::effects::{BalanceChange, ChannelChange, Effects, LimitChange};
use crate::intent::{Version, Versions};
use crate::limits::MAX_CHANNELS;
use crate::outcome::{Outcome, Reason};
use crate::record::{AccountRecord, ChangeRecord, RecordedAccountChange};
use crate::state::State;
use crate::state::accounts::AccountNumber;
use crate::state::channels::Channel;
use crate::state::day::{Currency, Flows};
use crate::state::limits::Limit;
use crate::state::short_id::ShortId;
use crate::state::terms::Terms;
use crate::wire::Put;

/// Payments that are worth waking another thread to plan.
const PLANS_PER_TASK: usize = 384;

/// A payment that passed every check but those on balances.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    pub from: AccountNumber,
    pub to: AccountNumber,
    pub payer_bank: BankNumber,
    pub payee_bank: BankNumber,
    pub currency: Currency,
    pub amount: i64,
    /// The lowest balance that the payer may be left with.
    pub floor: i64,
}

impl Transfer {
    /// Counts it in the business day's totals.
    #[inline]
    pub fn add_to(&self, flows: &mut Flows) {
        let banks = [self.payer_bank, self.payee_bank];
        flows.pay(banks, self.currency, self.amount as u128);
    }
}

/// What a payment comes to if the balances allow it.
///
/// [`Reason::UnknownAccount`] goes stale when an account is opened, and any plan when one is changed
/// or the directory is.
pub(super) type Plan = Result<Transfer, Reason>;

/// A payment with the bank that sent it.
#[derive(Clone, Copy)]
pub(super) struct Sent<'a> {
    pub bank: BankNumber,
    pub order: Order<'a>,
    /// How many accounts were open when it was made. It cannot see later ones.
    pub open: usize,
}

/// Where a request stands on its channel.
pub(super) enum Turn<'a> {
    Next,
    /// It bears the number of the last request, which is given.
    Repeat(&'a Channel),
    Conflict {
        expected: u64,
    },
    TooManyChannels,
}

/// A state with its indexes. Every change goes into a journal.
#[derive(Clone)]
pub(super) struct IndexedState {
    pub state: State,
    pub index: Index,
    pub holds: Box<HoldIndex>,
    pub credit: Box<Credit>,
}

impl IndexedState {
    pub fn new(state: State) -> Self {
        let (index, holds) = rayon::join(|| Index::new(&state.accounts), || HoldIndex::new(&state));
        Self {
            state,
            index,
            holds,
            credit: Box::default(),
        }
    }

    pub fn find(&self, id: &[u8]) -> Option<(AccountNumber, Terms<'_>)> {
        self.index.find(&self.state.accounts, id)
    }

    pub fn plan(&self, sent: &Sent<'_>) -> Plan {
        judge(
            &self.state,
            sent,
            self.find(sent.order.from),
            self.find(sent.order.to),
        )
    }

    /// [`IndexedState::plan`] for many payments; in parallel, if there are enough.
    pub fn plan_all(&self, payments: &[Sent<'_>]) -> Vec<Plan> {
        let mut plans = vec![Err(Reason::UnknownAccount); payments.len()];
        let plan_group =
            |(payments, plans): (&[Sent<'_>], &mut [Plan])| self.plan_group(payments, plans);
        if payments.len() < 2 * PLANS_PER_TASK {
            payments
                .chunks(GROUP)
                .zip(plans.chunks_mut(GROUP))
                .for_each(plan_group);
        } else {
            let groups = payments.par_chunks(GROUP).zip(plans.par_chunks_mut(GROUP));
            groups
                .with_min_len(PLANS_PER_TASK / GROUP)
                .for_each(plan_group);
        }
        plans
    }

    /// A lookup is a chain of cache misses, so each link is taken for the whole group at once.
    fn plan_group(&self, payments: &[Sent<'_>], plans: &mut [Plan]) {
        let ids = || {
            payments
                .iter()
                .flat_map(|sent| [sent.order.from, sent.order.to])
        };
        let guesses = self.index.guess_all(ids());
        self.state.accounts.fetch_terms(&guesses);
        let mut found = ids().zip(guesses).map(|(id, guess)| {
            let (account, accounts) = (guess?, &self.state.accounts);
            if accounts.id(account) == ShortId::new(id)? {
                Some((account, accounts.terms(account)))
            } else {
                self.find(id)
            }
        });
        for (sent, plan) in payments.iter().zip(plans) {
            *plan = judge(
                &self.state,
                sent,
                found.next().flatten(),
                found.next().flatten(),
            );
        }
    }

    /// Readies the cache for `plans[next]` and those that follow it. Call it for each in turn.
    #[inline]
    pub fn fetch_ahead(&self, plans: &[Plan], next: usize) {
        if next.is_multiple_of(GROUP) {
            let transfers = plans[next..].iter().take(GROUP).flatten();
            self.state
                .accounts
                .fetch_balances(transfers.flat_map(|transfer| [transfer.from, transfer.to]));
        }
    }

    /// Settles a payment that has no optional part but an id.
    #[inline]
    pub fn settle(&mut self, plan: Plan, effects: &mut Effects) -> Outcome {
        let transfer = match plan {
            Ok(transfer) => transfer,
            Err(reason) => return Outcome::Rejected(reason),
        };
        let (accounts, reserved) = (&self.state.accounts, &self.holds.reserved);
        let (from, to, amount) = (transfer.from, transfer.to, transfer.amount.into());
        if !(reserved.of(from)).can_pay(accounts.balance(from), amount, transfer.floor) {
            return Outcome::Rejected(Reason::InsufficientFunds);
        }
        if !reserved.of(to).has_room(accounts.balance(to), amount) {
            return Outcome::Rejected(Reason::Overflow);
        }
        self.transfer(transfer, effects);
        Outcome::Settled
    }

    #[inline]
    pub fn transfer(&mut self, transfer: Transfer, effects: &mut Effects) {
        effects.parties.insert(transfer.payee_bank.0.into());
        self.move_money([transfer.from, transfer.to], transfer.amount, effects);
        transfer.add_to(&mut effects.flows);
    }

    /// The caller has checked the balances. Only a false tally can make one wrap.
    #[inline]
    pub fn move_money(
        &mut self,
        [from, to]: [AccountNumber; 2],
        amount: i64,
        effects: &mut Effects,
    ) {
        let accounts = &mut self.state.accounts;
        let mut change = |account, by: i64| {
            let before = accounts.balance(account);
            let after = before.wrapping_add(by);
            accounts.set_balance(account, after);
            BalanceChange {
                account,
                before,
                after,
            }
        };
        effects
            .balances
            .extend([change(from, -amount), change(to, amount)]);
    }

    /// The name that a payment's leaf gives as the payee's bank: none, if it was rejected.
    #[inline]
    pub fn payee_bank(&self, plan: Plan, outcome: Outcome) -> &[u8] {
        match (plan, outcome) {
            (Ok(transfer), Outcome::Settled | Outcome::Held) => self
                .state
                .directory
                .bank_name(transfer.payee_bank)
                .as_bytes(),
            _ => crate::wire::NOTHING,
        }
    }

    pub fn standing(&self, bank: BankNumber, channel: &[u8], sequence: u64) -> Turn<'_> {
        let last = self.state.channels.get(bank, channel);
        let expected = last.map_or(1, |last| last.sequence + 1);
        match last {
            Some(last) if sequence == last.sequence => Turn::Repeat(last),
            _ if sequence != expected => Turn::Conflict { expected },
            None if self.state.channels.count(bank) >= MAX_CHANNELS => Turn::TooManyChannels,
            _ => Turn::Next,
        }
    }

    /// Remembers a request whose payments have all been settled or rejected.
    pub fn finish_request(&mut self, bank: BankNumber, channel: Channel, effects: &mut Effects) {
        effects.parties.insert(bank.0.into());
        // A request that came on no channel leaves no state but balances.
        if channel.name.is_empty() {
            return;
        }
        let after = Arc::new(channel);
        let before = self.state.channels.set(bank, after.clone());
        effects.channels.push(ChannelChange {
            bank,
            before,
            after,
        });
    }

    /// Brings into cache what opening accounts with these ids will read.
    pub fn fetch_ids<'a>(&self, ids: impl Iterator<Item = &'a str>) {
        std::hint::black_box(self.index.guess_all(ids.map(str::as_bytes)));
    }

    /// The terms that an account would have; `None` if its bank is unknown.
    pub fn terms_of<'a>(&self, account: &AccountRecord<'a>) -> Option<Terms<'a>> {
        Some(Terms {
            currency: account.currency.as_bytes(),
            bank: self.state.directory.bank_number(account.bank.as_bytes())?,
            credit_limit: account.credit_limit,
        })
    }

    pub fn open(&mut self, account: &AccountRecord<'_>, effects: &mut Effects) -> AccountOutcome {
        let Some(terms) = self.terms_of(account) else {
            return AccountOutcome::UnknownBank;
        };
        if let Some((number, known)) = self.find(account.id.as_bytes()) {
            let credit_limit = self.state.accounts.limit(number, &known).credit_limit;
            let today = Terms {
                credit_limit,
                ..known
            };
            return match [known, today].contains(&terms) {
                true => AccountOutcome::Exists,
                false => AccountOutcome::IdTaken,
            };
        }
        let mut encoded = Vec::with_capacity(96);
        terms.put(account.id.as_bytes(), &mut encoded);
        let number = self.state.accounts.open(&encoded);
        self.index.insert(&self.state.accounts, number);
        effects.opened.put_medium(&encoded);
        effects.flows.open(terms.bank, terms.currency);
        AccountOutcome::Opened
    }

    pub fn unfreezes(&self, change: &AccountChange) -> bool {
        let is_frozen = |(account, terms)| self.state.accounts.limit(account, &terms).frozen;
        change.frozen == Some(false) && self.find(change.id.as_bytes()).is_some_and(is_frozen)
    }

    /// Gives what is to be recorded, or else why nothing is.
    pub fn change_account(
        &mut self,
        change: &AccountChange,
        by: Option<Fingerprint>,
        effects: &mut Effects,
    ) -> Result<RecordedAccountChange, AccountChangeOutcome> {
        let found = self.find(change.id.as_bytes());
        let (account, terms) = found.ok_or(AccountChangeOutcome::UnknownAccount)?;
        let before = self.state.accounts.limit(account, &terms);
        let after = Limit {
            credit_limit: change.credit_limit.unwrap_or(before.credit_limit),
            frozen: change.frozen.unwrap_or(before.frozen),
        };
        if after == before {
            return Err(AccountChangeOutcome::Unchanged);
        }
        let bank = self.state.directory.bank_name(terms.bank).to_owned();
        effects.limits.push(LimitChange {
            account,
            before: self.state.accounts.set_limit(account, Some(after)),
            after,
        });
        self.recount(account, before.credit_limit);
        Ok(RecordedAccountChange {
            id: change.id.clone(),
            bank,
            credit_limit: after.credit_limit,
            frozen: after.frozen,
            before,
            by: by.filter(|_| self.state.format >= Format::V3),
        })
    }

    /// Refuses what the ledger's format cannot record.
    pub fn require(&self, format: Format) -> Result<(), String> {
        (self.state.format >= format).then_some(()).ok_or_else(|| {
            format!(
                "this needs format {format}, which begins once every replica, spare and keeper \
                 runs a release that writes it; `kedge status` names those that are waited for"
            )
        })
    }

    /// Makes all of the changes or none, and returns the records of those that made a difference,
    /// if only to a version.
    pub fn change<'a>(
        &mut self,
        changes: impl IntoIterator<Item = (&'a Change, Option<Fingerprint>)>,
        effects: &mut Effects,
    ) -> Result<Vec<ChangeRecord>, String> {
        let mut directory = (*self.state.directory).clone();
        let (mut made, has_versions) = (Vec::new(), self.state.format >= Format::V4);
        if has_versions && directory == *State::new(self.state.format).directory {
            directory.versions = Versions::from_the_start().into();
        }
        for (change, by) in changes {
            self.require(change.format())?;
            super::day::check_change(&self.state, change)?;
            let revoked = match change {
                Change::RevokeKey { key } if self.state.format >= Format::V2 => {
                    directory.principal(key)
                }
                _ => None,
            };
            let leaver = by.and_then(|_| directory.leaver_by(change));
            let has_altered = directory.apply(change)?;
            if has_altered || has_versions && by.is_some() && change.says_what_holds() {
                if has_versions {
                    Arc::make_mut(&mut directory.versions).note(change, by, has_altered);
                    let leavers = directory.leavers_after(change, leaver);
                    Arc::make_mut(&mut directory.versions).leavers = leavers;
                }
                made.push(ChangeRecord {
                    change: change.clone(),
                    by: by.filter(|_| self.state.format >= Format::V3),
                    revoked_from: match revoked {
                        Some(Principal::Bank(name)) => Some(name),
                        _ => None,
                    },
                });
            }
        }
        for record in made.iter().filter(|_| self.state.format >= Format::V4) {
            if let Change::SnapshotEvery(every) = record.change {
                effects.least_snapshot_every = effects.least_snapshot_every.min(every);
            }
        }
        if !made.is_empty() {
            self.state.directory = Arc::new(directory);
            effects.directory = Some(self.state.directory.clone());
        }
        Ok(made)
    }

    /// Takes up an order of changes. `before` was the newest version until then.
    pub fn note_order(&mut self, order: &Hash, before: Version, effects: &mut Effects) {
        Arc::make_mut(&mut self.state.directory).note_order(order, before);
        effects.directory = Some(self.state.directory.clone());
    }

    pub fn undo(&mut self, effects: Effects) {
        self.uncount(&effects);
        self.index
            .truncate(&self.state.accounts, effects.before.accounts);
        for change in effects.holds.iter().rev() {
            self.holds.set_open(&change.hold, !change.is_open);
        }
        effects.undo(&mut self.state);
    }
}

type Found<'a> = Option<(AccountNumber, Terms<'a>)>;

#[inline]
fn judge(state: &State, sent: &Sent<'_>, payer: Found<'_>, payee: Found<'_>) -> Plan {
    let were_open = |((from, _), (to, _)): &((AccountNumber, _), (AccountNumber, _))| {
        from.max(to).get() < sent.open
    };
    let ((from, payer), (to, payee)) = payer
        .zip(payee)
        .filter(were_open)
        .ok_or(Reason::UnknownAccount)?;
    if payer.bank != sent.bank {
        return Err(Reason::NotOwner);
    }
    if (state.directory).is_stopped(state.directory.bank_name(sent.bank)) {
        return Err(Reason::BankStopped);
    }
    if from == to {
        return Err(Reason::SameAccount);
    }
    // Byte by byte: for three letters, a call to `memcmp` costs more than it saves.
    if payer.currency.iter().ne(sent.order.currency)
        || payee.currency.iter().ne(sent.order.currency)
    {
        return Err(Reason::CurrencyMismatch);
    }
    let limit = state.accounts.limit(from, &payer);
    if limit.frozen || state.accounts.limit(to, &payee).frozen {
        return Err(Reason::AccountFrozen);
    }
    Ok(Transfer {
        from,
        to,
        payer_bank: payer.bank,
        payee_bank: payee.bank,
        currency: Currency::new(payer.currency),
        amount: sent.order.amount,
        floor: -limit.credit_limit.cast_signed(),
    })
}
