//! The rules of the books: the only code that moves money or opens an account.
//!
//! A payment is judged in two steps. *Planning* checks all that depends on the accounts' terms and
//! limits, which no payment changes, so it can run ahead and in parallel. *Settling* checks and
//! moves the balances, one payment after another.

use std::sync::Arc;

use kedge_trust::{Fingerprint, Format};
use rayon::prelude::*;

use super::index::Index;
use crate::account::{AccountChange, AccountChangeOutcome, AccountOutcome};
use crate::batch::Order;
use crate::cache::GROUP;
use crate::directory::{BankNumber, Change, Principal};
use crate::effects::{BalanceChange, ChannelChange, Effects, LimitChange};
use crate::limits::MAX_CHANNELS;
use crate::payment::{Outcome, Reason};
use crate::record::{AccountRecord, ChangeRecord, RecordedAccountChange};
use crate::state::State;
use crate::state::accounts::{AccountNumber, Accounts};
use crate::state::channels::Channel;
use crate::state::limits::Limit;
use crate::state::terms::Terms;
use crate::wire::Put;

/// Payments that are worth waking another thread to plan.
const PLANS_PER_TASK: usize = 384;

/// A payment that passed every check but those on balances.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    pub from: AccountNumber,
    pub to: AccountNumber,
    payee_bank: BankNumber,
    pub amount: i64,
    /// The lowest balance that the payer may be left with.
    pub floor: i64,
}

/// What a payment comes to if the balances allow it.
///
/// [`Reason::UnknownAccount`] goes stale when an account is opened, and any plan when one is changed.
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

/// A state with its index. Every change goes into a journal.
#[derive(Clone)]
pub(super) struct IndexedState {
    pub state: State,
    pub index: Index,
}

impl IndexedState {
    pub fn new(state: State) -> Self {
        Self {
            index: Index::new(&state.accounts),
            state,
        }
    }

    pub fn find(&self, id: &[u8]) -> Option<(AccountNumber, Terms<'_>)> {
        self.index.find(&self.state.accounts, id)
    }

    pub fn plan(&self, sent: &Sent<'_>) -> Plan {
        judge(
            &self.state.accounts,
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
            let (account, terms) = (guess?, self.state.accounts.terms(guess?));
            if terms.id == id {
                Some((account, terms))
            } else {
                self.find(id)
            }
        });
        for (sent, plan) in payments.iter().zip(plans) {
            *plan = judge(
                &self.state.accounts,
                sent,
                found.next().flatten(),
                found.next().flatten(),
            );
        }
    }

    /// Settles `plans[next]`. Those that follow it are expected to come next.
    #[inline]
    pub fn settle(&mut self, plans: &[Plan], next: usize, effects: &mut Effects) -> Outcome {
        if next.is_multiple_of(GROUP) {
            let transfers = plans[next..].iter().take(GROUP).flatten();
            self.state
                .accounts
                .fetch_balances(transfers.flat_map(|transfer| [transfer.from, transfer.to]));
        }
        match plans[next].and_then(|transfer| self.transfer(transfer, effects)) {
            Ok(()) => Outcome::Settled,
            Err(reason) => Outcome::Rejected(reason),
        }
    }

    #[inline]
    fn transfer(&mut self, transfer: Transfer, effects: &mut Effects) -> Result<(), Reason> {
        let Transfer {
            from,
            to,
            payee_bank,
            amount,
            floor,
        } = transfer;
        let accounts = &mut self.state.accounts;
        let (payer, payee) = (accounts.balance(from), accounts.balance(to));
        let debited = debited(payer, amount, floor).ok_or(Reason::InsufficientFunds)?;
        let credited = credited(payee, amount).ok_or(Reason::Overflow)?;
        accounts.set_balance(from, debited);
        accounts.set_balance(to, credited);
        effects.parties.insert(payee_bank.0.into());
        effects.balances.extend([
            BalanceChange {
                account: from,
                before: payer,
                after: debited,
            },
            BalanceChange {
                account: to,
                before: payee,
                after: credited,
            },
        ]);
        Ok(())
    }

    /// The name that a payment's leaf gives as the payee's bank: none, unless money moved.
    #[inline]
    pub fn payee_bank(&self, plan: Plan, outcome: Outcome) -> &[u8] {
        match (plan, outcome) {
            (Ok(transfer), Outcome::Settled) => self
                .state
                .directory
                .bank_name(transfer.payee_bank)
                .as_bytes(),
            _ => &[],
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
        let after = Arc::new(channel);
        let before = self.state.channels.set(bank, after.clone());
        effects.parties.insert(bank.0.into());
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
            id: account.id.as_bytes(),
            currency: account.currency.as_bytes(),
            bank: self.state.directory.bank_number(account.bank.as_bytes())?,
            credit_limit: account.credit_limit,
        })
    }

    pub fn open(&mut self, account: &AccountRecord<'_>, effects: &mut Effects) -> AccountOutcome {
        let Some(terms) = self.terms_of(account) else {
            return AccountOutcome::UnknownBank;
        };
        if let Some((number, known)) = self.find(terms.id) {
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
        terms.put(&mut encoded);
        self.index
            .insert(terms.id, self.state.accounts.open(&encoded));
        effects.opened.put_medium(&encoded);
        AccountOutcome::Opened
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
                "this needs format {format}, which begins once every replica runs a release that \
                 writes it; `kedge status` shows their versions"
            )
        })
    }

    /// Makes all of the changes or none, and returns the records of those that made a difference.
    pub fn change<'a>(
        &mut self,
        changes: impl IntoIterator<Item = (&'a Change, Option<Fingerprint>)>,
        effects: &mut Effects,
    ) -> Result<Vec<ChangeRecord>, String> {
        let mut directory = (*self.state.directory).clone();
        let mut made = Vec::new();
        for (change, by) in changes {
            self.require(change.format())?;
            let revoked = match change {
                Change::RevokeKey { key } if self.state.format >= Format::V2 => {
                    directory.principal(key)
                }
                _ => None,
            };
            if directory.apply(change)? {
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
        if !made.is_empty() {
            self.state.directory = Arc::new(directory);
            effects.directory = Some(self.state.directory.clone());
        }
        Ok(made)
    }

    pub fn undo(&mut self, effects: Effects) {
        self.index
            .truncate(&self.state.accounts, effects.before.accounts);
        effects.undo(&mut self.state);
    }
}

/// The payer's balance afterwards, if it may go that low.
#[inline]
pub(super) fn debited(balance: i64, amount: i64, floor: i64) -> Option<i64> {
    balance.checked_sub(amount).filter(|&left| left >= floor)
}

/// The payee's balance afterwards, if it can go that high.
#[inline]
pub(super) fn credited(balance: i64, amount: i64) -> Option<i64> {
    balance.checked_add(amount)
}

type Found<'a> = Option<(AccountNumber, Terms<'a>)>;

#[inline]
fn judge(accounts: &Accounts, sent: &Sent<'_>, payer: Found<'_>, payee: Found<'_>) -> Plan {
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
    if from == to {
        return Err(Reason::SameAccount);
    }
    // Byte by byte: for three letters, a call to `memcmp` costs more than it saves.
    if payer.currency.iter().ne(sent.order.currency)
        || payee.currency.iter().ne(sent.order.currency)
    {
        return Err(Reason::CurrencyMismatch);
    }
    let limit = accounts.limit(from, &payer);
    if limit.frozen || accounts.limit(to, &payee).frozen {
        return Err(Reason::AccountFrozen);
    }
    Ok(Transfer {
        from,
        to,
        payee_bank: payee.bank,
        amount: sent.order.amount,
        floor: -limit.credit_limit.cast_signed(),
    })
}
