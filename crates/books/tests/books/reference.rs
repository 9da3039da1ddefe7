//! The payment rules, written as plainly as they are specified.

use std::collections::BTreeMap;

use kedge_books::*;
use kedge_trust::Seqno;

#[derive(Clone, Debug)]
pub enum Action {
    AddBank(String),
    Open(Vec<NewAccount>),
    Change(Vec<AccountChange>),
    Pay {
        bank: String,
        channel: String,
        sequence: u64,
        payments: Vec<Payment>,
    },
}

impl Action {
    pub fn request(&self) -> Request {
        match self {
            Self::AddBank(name) => {
                Request::Changes(vec![crate::harness::add_bank(name, name.as_bytes()[0])])
            }
            Self::Open(accounts) => crate::harness::open(accounts.clone()),
            Self::Change(changes) => Request::account_changes(changes.clone()).unwrap(),
            Self::Pay {
                bank,
                channel,
                sequence,
                payments,
            } => crate::harness::pay(bank, channel, *sequence, payments),
        }
    }
}

#[derive(Clone, Default)]
pub struct Reference {
    pub seqno: u64,
    /// The time that the next requests are to record.
    pub time: Option<kedge_trust::Time>,
    pub banks: Vec<String>,
    pub accounts: BTreeMap<String, (NewAccount, i128)>,
    pub limits: BTreeMap<String, Limit>,
    pub channels: BTreeMap<(String, String), (u64, Vec<Payment>, Reply)>,
}

impl Reference {
    pub fn apply(&mut self, action: &Action) -> Reply {
        match action {
            Action::AddBank(name) => {
                if !self.banks.contains(name) {
                    self.banks.push(name.clone());
                    self.seqno += 1;
                }
                Reply::Changes(Ok(()))
            }
            Action::Open(accounts) => {
                Reply::Accounts(accounts.iter().map(|account| self.open(account)).collect())
            }
            Action::Change(changes) => {
                Reply::AccountChanges(changes.iter().map(|change| self.change(change)).collect())
            }
            Action::Pay { bank, .. } if !self.banks.contains(bank) => Reply::UnknownBank,
            Action::Pay {
                bank,
                channel,
                sequence,
                payments,
            } => {
                let key = (bank.clone(), channel.clone());
                let last = self.channels.get(&key);
                if let Some((_, _, reply)) =
                    last.filter(|last| (last.0, &last.1) == (*sequence, payments))
                {
                    return reply.clone();
                }
                let expected = last.map_or(0, |last| last.0) + 1;
                if *sequence != expected {
                    return Reply::SequenceConflict { expected };
                }
                let first = Seqno(self.seqno + 1);
                let outcomes = payments
                    .iter()
                    .map(|payment| self.pay(bank, payment))
                    .collect();
                let reply = Reply::Payments {
                    first,
                    time: self.time,
                    outcomes,
                };
                self.channels
                    .insert(key, (*sequence, payments.clone(), reply.clone()));
                reply
            }
        }
    }

    fn open(&mut self, account: &NewAccount) -> AccountOutcome {
        match self.accounts.get(&account.id) {
            _ if !self.banks.contains(&account.bank) => AccountOutcome::UnknownBank,
            Some((known, _)) if known == account => AccountOutcome::Exists,
            Some((known, _))
                if (&known.bank, &known.currency) == (&account.bank, &account.currency)
                    && self.limits[&account.id].credit_limit == account.credit_limit =>
            {
                AccountOutcome::Exists
            }
            Some(_) => AccountOutcome::IdTaken,
            None => {
                self.accounts
                    .insert(account.id.clone(), (account.clone(), 0));
                let limit = Limit {
                    credit_limit: account.credit_limit,
                    frozen: false,
                };
                self.limits.insert(account.id.clone(), limit);
                self.seqno += 1;
                AccountOutcome::Opened
            }
        }
    }

    fn change(&mut self, change: &AccountChange) -> AccountChangeOutcome {
        let Some(limit) = self.limits.get_mut(&change.id) else {
            return AccountChangeOutcome::UnknownAccount;
        };
        let before = *limit;
        limit.credit_limit = change.credit_limit.unwrap_or(limit.credit_limit);
        limit.frozen = change.frozen.unwrap_or(limit.frozen);
        if *limit == before {
            return AccountChangeOutcome::Unchanged;
        }
        self.seqno += 1;
        AccountChangeOutcome::Changed
    }

    fn pay(&mut self, bank: &str, payment: &Payment) -> Outcome {
        self.seqno += 1;
        let amount = i128::from(payment.amount);
        let reason = match (
            self.accounts.get(&payment.from),
            self.accounts.get(&payment.to),
        ) {
            (None, _) | (_, None) => Reason::UnknownAccount,
            (Some((from, _)), _) if from.bank != bank => Reason::NotOwner,
            _ if payment.from == payment.to => Reason::SameAccount,
            (Some((from, _)), Some((to, _)))
                if from.currency != payment.currency || to.currency != payment.currency =>
            {
                Reason::CurrencyMismatch
            }
            _ if self.limits[&payment.from].frozen || self.limits[&payment.to].frozen => {
                Reason::AccountFrozen
            }
            (Some((_, balance)), _)
                if balance - amount < -i128::from(self.limits[&payment.from].credit_limit) =>
            {
                Reason::InsufficientFunds
            }
            (_, Some((_, balance))) if balance + amount > i128::from(i64::MAX) => Reason::Overflow,
            _ => {
                self.accounts.get_mut(&payment.from).unwrap().1 -= amount;
                self.accounts.get_mut(&payment.to).unwrap().1 += amount;
                return Outcome::Settled;
            }
        };
        Outcome::Rejected(reason)
    }

    pub fn account(&self, id: &str) -> Option<Account> {
        let (
            NewAccount {
                id, bank, currency, ..
            },
            balance,
        ) = self.accounts.get(id)?.clone();
        let Limit {
            credit_limit,
            frozen,
        } = self.limits[&id];
        Some(Account {
            held: 0,
            id,
            bank,
            currency,
            credit_limit,
            frozen,
            balance: balance.try_into().unwrap(),
        })
    }

    pub fn channels(&self, bank: &str) -> Vec<(String, u64)> {
        let own = self.channels.iter().filter(|((owner, _), _)| owner == bank);
        own.map(|((_, name), last)| (name.clone(), last.0))
            .collect()
    }
}
