//! What limits each bank: a stop on its payments, and caps on its credit.
//!
//! Invariant: only a bank in the directory has either.

use std::collections::{BTreeMap, BTreeSet};

use kedge_trust::Epoch;
use serde::{Deserialize, Serialize};

use super::{BankNumber, Directory};
use crate::limits;

const MAX_CAPS: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Controls {
    stopped: BTreeSet<String>,
    /// By currency and bank.
    credit_caps: BTreeMap<(String, Option<String>), u64>,
    /// The epochs whose accepted loss no longer keeps holds from expiring.
    released_holds: BTreeSet<Epoch>,
}

impl Directory {
    /// Whether that bank's new payments are rejected.
    #[inline]
    pub fn is_stopped(&self, bank: &str) -> bool {
        self.controls.stopped.contains(bank)
    }

    /// The most credit that the bank's accounts in that currency may have together.
    pub fn credit_cap(&self, bank: &str, currency: &str) -> Option<u64> {
        self.controls.credit_caps.first_key_value()?;
        let of = |bank| self.controls.credit_caps.get(&(currency.into(), bank));
        of(Some(bank.into())).or_else(|| of(None)).copied()
    }

    /// Each cap's currency, bank and amount. One with no bank is for every other.
    pub fn credit_caps(&self) -> impl Iterator<Item = (&str, Option<&str>, u64)> {
        let caps = self.controls.credit_caps.iter();
        caps.map(|((currency, bank), amount)| (currency.as_str(), bank.as_deref(), *amount))
    }

    pub fn has_released_holds(&self, epoch: Epoch) -> bool {
        self.controls.released_holds.contains(&epoch)
    }

    pub(crate) fn release_holds(&mut self, epoch: Epoch) -> bool {
        self.controls.released_holds.insert(epoch)
    }

    pub(super) fn known_bank(&self, bank: &str) -> Result<BankNumber, String> {
        (self.bank_number(bank.as_bytes())).ok_or_else(|| format!("there is no bank {bank:?}"))
    }

    pub(super) fn set_stopped(&mut self, bank: &str, is_stopped: bool) -> Result<bool, String> {
        self.known_bank(bank)?;
        Ok(match is_stopped {
            true => self.controls.stopped.insert(bank.into()),
            false => self.controls.stopped.remove(bank),
        })
    }

    pub(super) fn set_credit_cap(
        &mut self,
        bank: Option<&str>,
        currency: &str,
        amount: Option<u64>,
    ) -> Result<bool, String> {
        bank.map(|bank| self.known_bank(bank)).transpose()?;
        limits::check_currency(currency)
            .and_then(|()| limits::check_amount("a cap", amount.unwrap_or(0), 0))
            .map_err(|invalid| invalid.to_string())?;
        let (caps, key) = (
            &mut self.controls.credit_caps,
            (currency.into(), bank.map(Into::into)),
        );
        let before = match amount {
            Some(_) if caps.len() >= MAX_CAPS && !caps.contains_key(&key) => {
                return Err(format!("a ledger has at most {MAX_CAPS} caps on credit"));
            }
            Some(amount) => caps.insert(key, amount),
            None => caps.remove(&key),
        };
        Ok(before != amount)
    }
}
