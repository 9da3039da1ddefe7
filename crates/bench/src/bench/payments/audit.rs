//! Reads the ledger back, and checks it against what was acknowledged and against arithmetic.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::AddAssign;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use kedge_books::{Outcome, PaymentRef, Reason, RecordedPayment};
use kedge_client::Client;
use kedge_client::wire::{MAX_PAGE, PaymentResult};
use kedge_trust::Seqno;

use crate::synth::workload::{account_id, account_number, credit_limit};

const PAGES_AT_ONCE: usize = 8;
const BALANCES_READ: usize = 1000;

/// A set of payments with their places and outcomes, in constant space and in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum {
    pub count: u64,
    sum: u64,
}

impl Checksum {
    /// `origin` is the bank, the channel and the sequence number.
    pub fn of(origin: (&str, &str, u64), payment: PaymentRef, result: PaymentResult) -> Self {
        let PaymentRef {
            id,
            from,
            to,
            amount,
            currency,
            reference,
            ..
        } = payment;
        // The ledger does not say which attempt was answered.
        let result = PaymentResult {
            id: None,
            repeated: false,
            ..result
        };
        let everything = (origin, id, from, to, amount, currency, reference, result);
        Self {
            count: 1,
            sum: BuildHasherDefault::<DefaultHasher>::default().hash_one(everything),
        }
    }
}

impl AddAssign for Checksum {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

/// One of the benchmark's payments, as far as the balances are concerned.
struct Movement {
    seqno: Seqno,
    from: usize,
    to: usize,
    amount: i64,
    outcome: Outcome,
}

/// Checks that the ledger has no gap from `from` on, that its payments after `before` are exactly those
/// acknowledged, and that every outcome and a sample of the balances follow from the payments.
pub async fn audit(
    operator: &Client,
    accounts: u64,
    from: Seqno,
    before: Seqno,
    acknowledged: Checksum,
) -> anyhow::Result<()> {
    let mut balances = vec![0; accounts as usize];
    read_back(operator, from, before, acknowledged, |movement| {
        if movement.seqno > before {
            check(&balances, &movement)?;
        }
        settle(&mut balances, &movement);
        Ok(())
    })
    .await?;
    let moved: Vec<_> = balances
        .iter()
        .enumerate()
        .filter(|(_, balance)| **balance != 0)
        .collect();
    for &(number, &balance) in moved.iter().step_by(moved.len() / BALANCES_READ + 1) {
        let account = operator.account(&account_id(number as u64)).await?;
        ensure!(
            account.balance == balance,
            "the payments add up to {balance}, not to {account:?}"
        );
    }
    Ok(())
}

/// Checks only that the ledger's payments from `first` on are exactly those acknowledged.
pub async fn each_once(
    operator: &Client,
    first: Seqno,
    acknowledged: Checksum,
) -> anyhow::Result<()> {
    read_back(
        operator,
        first,
        Seqno(first.0 - 1),
        acknowledged,
        |_| Ok(()),
    )
    .await
}

async fn read_back(
    operator: &Client,
    from: Seqno,
    before: Seqno,
    acknowledged: Checksum,
    mut take: impl FnMut(Movement) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let last = operator.directory().await?.as_of.0;
    let read = |first: u64| {
        let end = (first + MAX_PAGE as u64).min(last + 1);
        tokio::spawn(read_stretch(operator.clone(), first, end, before))
    };
    let mut stretches = stream::iter((from.0..=last).step_by(MAX_PAGE))
        .map(read)
        .buffered(PAGES_AT_ONCE);
    let mut recorded = Checksum::default();
    while let Some(stretch) = stretches.next().await {
        let (movements, checksum) = stretch??;
        recorded += checksum;
        movements.into_iter().try_for_each(&mut take)?;
    }
    ensure!(
        recorded == acknowledged,
        "the ledger holds {recorded:?}, but the banks were told {acknowledged:?}"
    );
    Ok(())
}

async fn read_stretch(
    operator: Client,
    mut next: u64,
    end: u64,
    before: Seqno,
) -> anyhow::Result<(Vec<Movement>, Checksum)> {
    let (mut movements, mut checksum) = (Vec::new(), Checksum::default());
    while next < end {
        let page = operator
            .transactions(Seqno(next), (end - next) as usize)
            .await?;
        ensure!(
            !page.transactions.is_empty(),
            "the ledger ends before {next}"
        );
        for transaction in page.transactions {
            let seqno = transaction.seqno;
            ensure!(
                seqno.0 == next,
                "the ledger has {seqno} where {next} belongs"
            );
            next += 1;
            let Some(payment) = transaction.payment() else {
                continue;
            };
            movements.extend(movement(seqno, payment));
            if seqno > before {
                let RecordedPayment {
                    bank,
                    channel,
                    sequence,
                    ..
                } = payment;
                let result = PaymentResult::of(&transaction).expect("it is a payment");
                checksum += Checksum::of(
                    (bank, channel, *sequence),
                    payment.payment().borrowed(),
                    result,
                );
            }
        }
    }
    Ok((movements, checksum))
}

fn movement(seqno: Seqno, payment: &RecordedPayment) -> Option<Movement> {
    Some(Movement {
        seqno,
        from: account_number(&payment.from)? as usize,
        to: account_number(&payment.to)? as usize,
        amount: payment.amount.cast_signed(),
        outcome: payment.outcome,
    })
}

/// The one rule that this traffic can break, written apart from the service's own code.
fn check(balances: &[i64], movement: &Movement) -> anyhow::Result<()> {
    let Movement {
        seqno,
        from,
        amount,
        outcome,
        ..
    } = *movement;
    let balance = balances
        .get(from)
        .with_context(|| format!("payment {seqno} is a stranger's"))?;
    let expected = match balance - amount >= -credit_limit(from as u64).cast_signed() {
        true => Outcome::Settled,
        false => Outcome::Rejected(Reason::InsufficientFunds),
    };
    ensure!(
        outcome == expected,
        "payment {seqno} was {outcome}, not {expected}"
    );
    Ok(())
}

/// An earlier run may have used more accounts than this one follows.
fn settle(balances: &mut [i64], movement: &Movement) {
    for (account, change) in [
        (movement.from, -movement.amount),
        (movement.to, movement.amount),
    ] {
        if let (Outcome::Settled, Some(balance)) = (movement.outcome, balances.get_mut(account)) {
            *balance += change;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_that_settled_without_funds_fails_the_audit() {
        let poor = (0..).find(|&account| credit_limit(account) == 0).unwrap() as usize;
        let pay = |from, to| Movement {
            seqno: Seqno(1),
            from,
            to,
            amount: 5,
            outcome: Outcome::Settled,
        };
        let mut balances = vec![0; poor + 1];
        assert!(check(&balances, &pay(poor, 0)).is_err());
        settle(&mut balances, &pay(0, poor));
        check(&balances, &pay(poor, 0)).unwrap();
    }
}
