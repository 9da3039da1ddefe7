//! Every bank reads its busiest account's past as fast as it is answered, while many feeds wait.

use std::time::Instant;

use futures::future::try_join_all;
use kedge_client::Client;
use kedge_client::wire::{AccountParameters, PageParameters};
use kedge_trust::Seqno;
use tokio::task::JoinSet;

use super::Service;
use crate::synth::workload::{account_id, bank_of};

const FEEDS: u64 = 5000;
const READERS_A_BANK: usize = 2;

/// Tells what the readers got.
pub async fn read_history(service: &Service, until: Instant) -> anyhow::Result<String> {
    let (began, end) = (Instant::now(), service.operator.directory().await?.as_of);
    let (accounts, mut feeds) = (service.traffic.accounts, JoinSet::new());
    // The accounts with the highest numbers are the quietest.
    for account in accounts.saturating_sub(FEEDS)..accounts {
        let mut feed = service.banks[bank_of(account)].feed(PageParameters {
            from: Some(end.next()),
            account: Some(account_id(account)),
            ..PageParameters::default()
        });
        feeds.spawn(async move {
            loop {
                if let Err(error) = feed.next().await {
                    return error;
                }
            }
        });
    }
    let readers = (0..).zip(&service.banks).flat_map(|(account, bank)| {
        [(); READERS_A_BANK].map(|()| statements(bank, account, service.before..end, until))
    });
    let read: u64 = try_join_all(readers).await?.into_iter().sum();
    if let Some(failed) = feeds.try_join_next() {
        return Err(failed?.into());
    }
    let rate = read as f64 / began.elapsed().as_secs_f64();
    Ok(format!(
        "{} feeds waited, and the banks read {rate:.0} past balances and as many pages a second",
        feeds.len()
    ))
}

async fn statements(
    bank: &Client,
    account: u64,
    seqnos: std::ops::Range<Seqno>,
    until: Instant,
) -> anyhow::Result<u64> {
    let (id, mut read) = (account_id(account), 0);
    while Instant::now() < until {
        let as_of = Some(Seqno(rand::random_range(seqnos.start.0..=seqnos.end.0)));
        bank.account_then(&id, &AccountParameters { as_of, at: None })
            .await?;
        let page = PageParameters {
            from: as_of,
            account: Some(id.clone()),
            ..PageParameters::default()
        };
        bank.page(&page).await?;
        read += 1;
    }
    Ok(read)
}
