//! Drawing payments between the made-up accounts.
//!
//! Accounts come in rows of one for each bank. Popularity goes by row, and the popular rows are
//! scattered over all the accounts, so that skew gives no locality that real traffic would lack.

use std::ops::Range;

use kedge_books::{Batch, Invalid, Payment, PaymentId, PaymentRef};
use rand::Rng;
use rand_distr::Zipf;

use super::iban::{self, push_account_id};
use super::{BANKS, CURRENCY, bank_name, reference};

const ROW: u64 = BANKS as u64;
const ZIPF_EXPONENT: f64 = 0.99;
/// A prime above any number of rows, so that multiplying by it permutes them.
const SCATTER: u64 = 2_654_435_761;

/// How payments are spread over the accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Skew {
    /// A few accounts are very busy (Zipf's law, with the exponent 0.99)
    Zipf,
    /// Every account is as busy as any other
    Uniform,
}

/// How long the references are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum References {
    /// 12 bytes
    Short,
    /// Varied, so that a payment takes about 300 bytes in the ledger
    Long,
}

/// A kind of traffic, from which any number of threads can draw.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    accounts: u64,
    open: u64,
    skew: Skew,
    references: References,
    mistakes: f64,
}

impl Traffic {
    /// Sound payments among accounts `0..accounts`, of which there must be two or more. Only the
    /// few from accounts without credit may be rejected.
    pub fn new(accounts: u64, skew: Skew, references: References) -> Self {
        assert!(accounts >= 2, "a payment needs two accounts");
        Self {
            accounts,
            open: accounts,
            skew,
            references,
            mistakes: 0.0,
        }
    }

    /// The same traffic while only the first `open` accounts exist.
    pub fn while_open(self, open: u64) -> Self {
        Self {
            open: open.clamp(2, self.accounts),
            ..self
        }
    }

    /// The same traffic, with this share of payments spoilt so that they are rejected.
    pub fn with_mistakes(self, share: f64) -> Self {
        Self {
            mistakes: share,
            ..self
        }
    }

    /// Draws `count` payments from the accounts of `bank`.
    pub fn draw(&self, rng: &mut impl Rng, bank: usize, count: usize) -> Payments {
        let payer_rows = Ranks::new(self.skew, self.rows(), self.open.div_ceil(ROW));
        let payees = Ranks::new(self.skew, self.accounts, self.open);
        let mut payments = Payments {
            bank,
            text: String::with_capacity(count * 256),
            items: Vec::with_capacity(count),
        };
        for _ in 0..count {
            let from = self.account(payer_rows.draw(rng), bank as u64);
            let rank = payees.draw(rng);
            let to = self.account(rank / ROW, rank % ROW);
            let to = if to == from { (to + 1) % self.open } else { to };
            let (from, to, currency) = match rng
                .random_bool(self.mistakes)
                .then(|| rng.random_range(0..4))
            {
                None => (from, to, CURRENCY),
                Some(0) => (from, NEVER_OPENED + to, CURRENCY),
                Some(1) => ((from + 1) % self.open, to, CURRENCY),
                Some(2) => (from, from, CURRENCY),
                Some(_) => (from, to, "USD"),
            };
            payments.push(rng, from, to, currency, self.references);
        }
        payments
    }

    fn rows(&self) -> u64 {
        self.accounts.div_ceil(ROW)
    }

    /// The account of `bank` in the row of that rank. Until it opens, an older one stands in.
    fn account(&self, rank: u64, bank: u64) -> u64 {
        let row = match self.skew {
            Skew::Zipf => rank * SCATTER % self.rows(),
            Skew::Uniform => rank,
        };
        if row * ROW + bank < self.open {
            return row * ROW + bank;
        }
        // A power of two, so that the stand-in seldom changes as more accounts open.
        let open_rows = 1 << (self.open / ROW).max(1).ilog2();
        (row % open_rows * ROW + bank) % self.open
    }
}

/// Far beyond the number of any account.
const NEVER_OPENED: u64 = iban::NUMBERS / 2;

/// A source of popularity ranks, from 0.
enum Ranks {
    Zipf(Zipf<f64>),
    Uniform(u64),
}

impl Ranks {
    fn new(skew: Skew, all: u64, open: u64) -> Self {
        match skew {
            Skew::Zipf => {
                Self::Zipf(Zipf::new(all as f64, ZIPF_EXPONENT).expect("there is an account"))
            }
            Skew::Uniform => Self::Uniform(open),
        }
    }

    fn draw(&self, rng: &mut impl Rng) -> u64 {
        match self {
            Self::Zipf(zipf) => rng.sample(zipf) as u64 - 1,
            Self::Uniform(count) => rng.random_range(0..*count),
        }
    }
}

/// One bank's payments, with all their text in one buffer.
pub struct Payments {
    bank: usize,
    text: String,
    items: Vec<Item>,
}

struct Item {
    id: Option<PaymentId>,
    from: Range<usize>,
    to: Range<usize>,
    reference: Range<usize>,
    amount: u64,
    currency: &'static str,
}

impl Payments {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = PaymentRef<'_>> + Clone {
        self.items.iter().map(|item| PaymentRef {
            id: item.id,
            from: &self.text[item.from.clone()],
            to: &self.text[item.to.clone()],
            amount: item.amount,
            currency: item.currency,
            reference: &self.text[item.reference.clone()],
            ..Default::default()
        })
    }

    pub fn to_vec(&self) -> Vec<Payment> {
        self.iter().map(PaymentRef::to_payment).collect()
    }

    pub fn with_ids(mut self, mut id: impl FnMut() -> Option<PaymentId>) -> Self {
        self.items.iter_mut().for_each(|item| item.id = id());
        self
    }

    /// These payments as one request of their bank: on that channel, unless they have ids.
    pub fn batch(&self, channel: &str, sequence: u64) -> Result<Batch, Invalid> {
        let needs_channel = self.items.iter().any(|item| item.id.is_none());
        Batch::on(
            &bank_name(self.bank),
            needs_channel.then_some((channel, sequence)),
            self.iter(),
        )
    }

    fn push(
        &mut self,
        rng: &mut impl Rng,
        from: u64,
        to: u64,
        currency: &'static str,
        references: References,
    ) {
        let mut write = |fill: &mut dyn FnMut(&mut String)| {
            let start = self.text.len();
            fill(&mut self.text);
            start..self.text.len()
        };
        let from = write(&mut |text| push_account_id(text, from));
        let to = write(&mut |text| push_account_id(text, to));
        let reference = write(&mut |text| match references {
            References::Short => reference::push_short(text, rng),
            References::Long => reference::push_long(text, rng),
        });
        // From cents to about 80,000 euros, with as many payments in each order of magnitude.
        let most = 1 << rng.random_range(8..24);
        self.items.push(Item {
            id: None,
            from,
            to,
            reference,
            amount: rng.random_range(1..=most),
            currency,
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::super::{account_id, bank_of};
    use super::*;

    #[test]
    fn sound_payments_leave_the_senders_bank_for_another_open_account() {
        let mut rng = SmallRng::seed_from_u64(1);
        for (accounts, open) in [(14, 14), (200, 200), (5000, 33), (5000, 4999)] {
            let numbers: HashMap<_, _> = (0..open)
                .map(|number| (account_id(number), number))
                .collect();
            for (skew, bank) in [(Skew::Zipf, 13), (Skew::Uniform, 5)] {
                let traffic = Traffic::new(accounts, skew, References::Short).while_open(open);
                for payment in traffic.draw(&mut rng, bank, 2000).to_vec() {
                    assert_eq!(bank_of(numbers[&payment.from]), bank);
                    assert_ne!(numbers[&payment.from], numbers[&payment.to]);
                }
            }
        }
    }

    #[test]
    fn a_payment_with_a_long_reference_weighs_about_300_bytes() {
        let traffic = Traffic::new(1000, Skew::Zipf, References::Long);
        let payments = traffic.draw(&mut SmallRng::seed_from_u64(1), 0, 8000);
        let weight = payments.batch("gw-1", 1).unwrap().weight() / 8000;
        assert!((295..=310).contains(&weight), "{weight}");
    }
}
