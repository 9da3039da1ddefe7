//! Each bank's total credit in each currency, by which the leader holds it to its cap.
//!
//! The totals follow from the accounts, so they are no part of the state. They are counted when a cap
//! is first checked, and no reopening waits for that.
//!
//! An account counts with its limit, or with what it owes and holds if that is more. Otherwise one
//! operator could let an account spend the whole cap, set its limit to 0, and begin again.

use std::collections::HashMap;

use foldhash::fast::RandomState;
use rayon::prelude::*;

use super::rules::IndexedState;
use crate::account::AccountChange;
use crate::directory::BankNumber;
use crate::effects::Effects;
use crate::limits::MAX_AMOUNT;
use crate::record::AccountRecord;
use crate::state::CHUNK;
use crate::state::accounts::AccountNumber;
use crate::state::terms::Terms;

#[derive(Clone, Default)]
pub(super) struct Credit {
    /// The totals cover so many accounts, from the first.
    counted: usize,
    totals: HashMap<(BankNumber, Vec<u8>), i128>,
    /// Those accounts that may count with more than their limit, and with how much they do.
    overdrawn: HashMap<u32, u64>,
}

/// What a run of accounts adds.
type Share<'a> = (
    HashMap<(BankNumber, &'a [u8]), i128, RandomState>,
    Vec<(u32, u64)>,
);

impl IndexedState {
    /// Takes up what payments have done to the totals. Call it before judging a request.
    pub fn review_debts(&mut self) {
        for (account, counted) in std::mem::take(&mut self.credit.overdrawn) {
            self.recount(AccountNumber(account), counted);
        }
    }

    pub fn opening_passes_cap(&mut self, account: &AccountRecord<'_>) -> bool {
        let terms = (self.terms_of(account)).filter(|terms| terms.credit_limit > 0);
        let Some((terms, cap)) = terms.and_then(|it| Some((it, self.cap_on(&it)?))) else {
            return false;
        };
        let key = (terms.bank, terms.currency.into());
        self.find(account.id.as_bytes()).is_none()
            && self.total(&key) + i128::from(terms.credit_limit) > cap
    }

    pub fn change_passes_cap(&mut self, change: &AccountChange) -> bool {
        let rise = || {
            let (account, terms) = self.find(change.id.as_bytes())?;
            let (limit, now) = self.credit_of(account, &terms);
            let wanted = change.credit_limit.filter(|wanted| *wanted > limit)?;
            let key = (terms.bank, terms.currency.into());
            Some((key, wanted.saturating_sub(now), self.cap_on(&terms)?))
        };
        rise().is_some_and(|(key, more, cap)| self.total(&key) + i128::from(more) > cap)
    }

    /// Takes up a change to an account whose limit was `before`.
    pub fn recount(&mut self, account: AccountNumber, before: u64) {
        if account.get() >= self.credit.counted {
            return;
        }
        let terms = self.state.accounts.terms(account);
        let ((limit, now), credit) = (self.credit_of(account, &terms), &mut self.credit);
        let before = credit.overdrawn.remove(&account.0).unwrap_or(before);
        let total = credit.totals.entry((terms.bank, terms.currency.into()));
        *total.or_default() += i128::from(now) - i128::from(before);
        (credit.overdrawn).extend((now > limit).then_some((account.0, now)));
    }

    /// Call it just before `effects` are undone. Each change of limits is tried out and undone, so
    /// that is cheap. All else is undone only when a leader is deposed.
    pub fn uncount(&mut self, effects: &Effects) {
        if !(effects.opened.is_empty() && effects.balances.is_empty() && effects.holds.is_empty()) {
            *self.credit = Credit::default();
        }
        let (accounts, credit) = (&self.state.accounts, &mut *self.credit);
        let changed = effects.limits.iter().map(|change| change.account);
        for account in changed.filter(|account| account.get() < credit.counted) {
            let limit = accounts.limit(account, &accounts.terms(account));
            (credit.overdrawn.entry(account.0)).or_insert(limit.credit_limit);
        }
    }

    /// Where approvals are required, no cap means no new credit. Otherwise one stolen key of an
    /// operator's gives an account 9×10^18, in any currency that nobody thought to cap. The greatest
    /// cap is their word that there is no limit.
    fn cap_on(&self, terms: &Terms<'_>) -> Option<i128> {
        let (directory, currency) = (&self.state.directory, str::from_utf8(terms.currency).ok()?);
        let cap = directory.credit_cap(directory.bank_name(terms.bank), currency);
        let unless_approved = directory.guards_accounts(self.state.format).then_some(0);
        (cap.or(unless_approved).filter(|cap| *cap < MAX_AMOUNT)).map(i128::from)
    }

    /// Its limit, and what it counts with.
    fn credit_of(&self, account: AccountNumber, terms: &Terms<'_>) -> (u64, u64) {
        let accounts = &self.state.accounts;
        let Some(limit) = accounts.changed_limit(account).map(|it| it.credit_limit) else {
            return (terms.credit_limit, terms.credit_limit);
        };
        let owed = i128::from(self.holds.reserved.of(account).outgoing)
            - i128::from(accounts.balance(account));
        (limit, limit.max(owed.try_into().unwrap_or(0)))
    }

    fn total(&mut self, key: &(BankNumber, Vec<u8>)) -> i128 {
        let mut credit = std::mem::take(&mut *self.credit);
        let open = self.state.account_count();
        let new = (credit.counted..open).into_par_iter().with_min_len(CHUNK);
        let shares = new.fold(Share::default, |(mut totals, mut overdrawn), number| {
            let account = AccountNumber::new(number);
            let terms = self.state.accounts.terms(account);
            let (limit, now) = self.credit_of(account, &terms);
            if now > 0 {
                *totals.entry((terms.bank, terms.currency)).or_default() += i128::from(now);
            }
            overdrawn.extend((now > limit).then_some((account.0, now)));
            (totals, overdrawn)
        });
        for (totals, overdrawn) in shares.collect::<Vec<_>>() {
            for ((bank, currency), amount) in totals {
                *credit.totals.entry((bank, currency.into())).or_default() += amount;
            }
            credit.overdrawn.extend(overdrawn);
        }
        credit.counted = open;
        *self.credit = credit;
        self.credit.totals.get(key).copied().unwrap_or(0)
    }
}
