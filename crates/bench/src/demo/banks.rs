//! The demo's banks: they pay without a pause, and remember every acknowledgement. Each is
//! given the first certificate, and follows every recovery by itself.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use kedge_books::{Detail, NewAccount, Payment};
use kedge_client::wire::{MAX_PAGE, PaymentResult, PaymentStatus};
use kedge_client::{Channel, Client};
use kedge_commands::client::connection::from_folder;
use kedge_commands::cluster::{Cluster, bank_name};
use kedge_trust::Seqno;
use rand::random_range;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::own_copy;

const ACCOUNTS_A_BANK: u16 = 10;
const CREDIT_LIMIT: u64 = 200_000;
const LARGEST_AMOUNT: u64 = 50_000;
const LARGEST_REQUEST: usize = 8;
const PAUSE: Duration = Duration::from_millis(20);
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Banks {
    payers: JoinSet<anyhow::Result<()>>,
    stopping: Arc<AtomicBool>,
    acknowledged: watch::Sender<Acknowledged>,
}

/// What the banks were told.
#[derive(Default)]
pub struct Acknowledged(Vec<(Payment, PaymentResult)>);

impl Banks {
    /// Opens accounts for `banks` banks, and sets them paying each other.
    pub async fn start(cluster: &Cluster, banks: u16) -> anyhow::Result<Self> {
        let accounts = (1..=banks).flat_map(|bank| {
            (0..ACCOUNTS_A_BANK).map(move |number| NewAccount {
                id: account(bank, number),
                bank: bank_name(bank),
                currency: "EUR".into(),
                credit_limit: CREDIT_LIMIT,
            })
        });
        cluster
            .operator()?
            .open_accounts(&accounts.collect::<Vec<_>>())
            .await?;
        let (payers, stopping, acknowledged) = Default::default();
        let mut all = Self {
            payers,
            stopping,
            acknowledged,
        };
        for bank in 1..=banks {
            let name = bank_name(bank);
            let settings = from_folder(&cluster.folder, Some(&name))?;
            let channel = own_copy::client(settings, &cluster.folder.path().join("banks"), &name)?
                .with_patience(PAYMENT_TIMEOUT)
                .channel_after("gateway", 0);
            let (stopping, acknowledged) = (all.stopping.clone(), all.acknowledged.clone());
            all.payers
                .spawn(keep_paying(channel, bank, banks, stopping, acknowledged));
        }
        Ok(all)
    }

    /// Waits until `more` further payments have been acknowledged, and gives the total.
    pub async fn have_paid(&self, more: usize) -> anyhow::Result<usize> {
        let mut acknowledged = self.acknowledged.subscribe();
        let wanted = acknowledged.borrow().len() + more;
        let reached = timeout(
            PAYMENT_TIMEOUT,
            acknowledged.wait_for(|so_far| so_far.len() >= wanted),
        );
        Ok(reached
            .await
            .context("the service acknowledges no payments")??
            .len())
    }

    /// Lets each bank finish the request that it has begun.
    pub async fn stop(self) -> anyhow::Result<Acknowledged> {
        self.stopping.store(true, Relaxed);
        self.payers
            .join_all()
            .await
            .into_iter()
            .collect::<anyhow::Result<()>>()?;
        Ok(self.acknowledged.send_replace(Acknowledged::default()))
    }
}

async fn keep_paying(
    mut channel: Channel,
    bank: u16,
    banks: u16,
    stopping: Arc<AtomicBool>,
    acknowledged: watch::Sender<Acknowledged>,
) -> anyhow::Result<()> {
    while !stopping.load(Relaxed) {
        let payment = |item| Payment {
            from: account(bank, random_range(0..ACCOUNTS_A_BANK)),
            to: account(random_range(1..=banks), random_range(0..ACCOUNTS_A_BANK)),
            amount: random_range(1..=LARGEST_AMOUNT),
            currency: "EUR".into(),
            reference: format!("invoice {bank}/{}/{item}", channel.sequence()),
            ..Default::default()
        };
        let payments: Vec<_> = (0..random_range(1..=LARGEST_REQUEST))
            .map(payment)
            .collect();
        let results = channel.pay(&payments).await?;
        acknowledged.send_modify(|so_far| so_far.0.extend(payments.into_iter().zip(results)));
        sleep(PAUSE).await;
    }
    Ok(())
}

impl Acknowledged {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Counts the payments that the ledger lacks at their seqno. With none missing, it must also
    /// hold no others, and the balances must be what they leave.
    pub async fn missing_from(&self, cluster: &Cluster) -> anyhow::Result<usize> {
        let operator = cluster.operator()?;
        let ledger = payments_in_ledger(&operator).await?;
        let in_place = |(payment, result): &&(Payment, PaymentResult)| {
            ledger.get(&result.seqno) == Some(&(payment.clone(), result.reason))
        };
        let missing = self.len() - self.0.iter().filter(in_place).count();
        if missing == 0 {
            ensure!(
                ledger.len() == self.len(),
                "the ledger holds a payment twice"
            );
            self.check_balances(&operator).await?;
        }
        Ok(missing)
    }

    async fn check_balances(&self, operator: &Client) -> anyhow::Result<()> {
        let mut balances = HashMap::<&str, i64>::new();
        for (payment, _) in self
            .0
            .iter()
            .filter(|(_, result)| result.status == PaymentStatus::Settled)
        {
            *balances.entry(&payment.from).or_default() -= payment.amount.cast_signed();
            *balances.entry(&payment.to).or_default() += payment.amount.cast_signed();
        }
        for (id, expected) in balances {
            let found = operator.account(id).await?.balance;
            ensure!(
                found == expected,
                "{id} holds {found}, but its payments leave {expected}"
            );
        }
        Ok(())
    }
}

async fn payments_in_ledger(
    operator: &Client,
) -> anyhow::Result<BTreeMap<Seqno, (Payment, Option<kedge_books::Reason>)>> {
    let (mut payments, mut next) = (BTreeMap::new(), Some(Seqno(1)));
    while let Some(from) = next {
        let page = operator.transactions(from, MAX_PAGE).await?;
        for transaction in page.transactions {
            if let Detail::Payment(recorded) = transaction.detail {
                payments.insert(
                    transaction.seqno,
                    (recorded.payment(), recorded.outcome.reason()),
                );
            }
        }
        next = page.next;
    }
    Ok(payments)
}

fn account(bank: u16, number: u16) -> String {
    format!("{}-{number:04}", bank_name(bank))
}
