//! Checks every mirror's state against the replicas', through the public API alone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use kedge_books::{Detail, Member, NewAccount, Payment};
use kedge_client::wire::{PaymentStatus, Status};
use kedge_client::{Channel, Client};
use kedge_commands::cluster::bank_name;
use kedge_trust::{Hash, Seqno};

use crate::bench::payments::Service;

const PAYER: &str = "storm-payer";
const PAYEE: &str = "storm-payee";
/// Mirrors that are read after one payment.
const GROUP: usize = 25;

/// Compares the digest that each mirror computed at its newest cut with the ledger's evidence.
pub async fn digests(operator: &Client, mirrors: &[Status]) -> anyhow::Result<()> {
    let mut recorded = BTreeMap::new();
    for Status {
        name,
        snapshot_seqno,
        snapshot_digest,
        alarms,
        ..
    } in mirrors
    {
        ensure!(alarms.is_empty(), "{name} raised alarms: {alarms:?}");
        let (cut, digest) = snapshot_seqno
            .zip(*snapshot_digest)
            .with_context(|| format!("{name} has no snapshot"))?;
        let expected = match recorded.get(&cut) {
            Some(digest) => *digest,
            None => evidence_for(operator, cut).await?,
        };
        recorded.insert(cut, expected);
        ensure!(
            digest == expected,
            "{name} has the digest {digest} at seqno {cut}, and the replicas {expected}"
        );
    }
    Ok(())
}

async fn evidence_for(operator: &Client, cut: Seqno) -> anyhow::Result<Hash> {
    let mut from = Some(cut.next());
    while let Some(next) = from {
        let page = operator.transactions(next, 2000).await?;
        for transaction in page.transactions {
            if let Detail::Evidence { evidence } = transaction.detail
                && evidence.seqno == cut
            {
                return Ok(evidence.state);
            }
        }
        from = page.next;
    }
    bail!("the ledger holds no evidence for seqno {cut}")
}

/// Pays, and at once reads the payee on mirrors, which must show the payment. Returns how long
/// each mirror took, which bounds its lag.
pub async fn fresh_reads(
    service: &Service,
    mirrors: &[Member],
    client_of: impl Fn(&Member) -> anyhow::Result<Client>,
) -> anyhow::Result<Vec<Duration>> {
    let open = |id: &str| NewAccount {
        id: id.into(),
        bank: bank_name(1),
        currency: "EUR".into(),
        credit_limit: 1 << 40,
    };
    service
        .operator
        .open_accounts(&[open(PAYER), open(PAYEE)])
        .await?;
    let mut channel = service.banks[0].channel("storm").await?;
    let mut balance = service.operator.account(PAYEE).await?.balance;
    let mut lags = Vec::new();
    for group in mirrors.chunks(GROUP) {
        let mirrors = group
            .iter()
            .map(&client_of)
            .collect::<anyhow::Result<Vec<_>>>()?;
        // The first read opens the connection.
        try_join_all(
            mirrors
                .iter()
                .zip(group)
                .map(|(client, mirror)| read(client, &mirror.name, balance)),
        )
        .await?;
        pay_one(&mut channel).await?;
        balance += 1;
        lags.extend(
            try_join_all(
                mirrors
                    .iter()
                    .zip(group)
                    .map(|(client, mirror)| read(client, &mirror.name, balance)),
            )
            .await?,
        );
    }
    Ok(lags)
}

async fn pay_one(channel: &mut Channel) -> anyhow::Result<()> {
    let payment = Payment {
        from: PAYER.into(),
        to: PAYEE.into(),
        amount: 1,
        currency: "EUR".into(),
        ..Default::default()
    };
    let results = channel.pay(&[payment]).await?;
    ensure!(
        results[0].status == PaymentStatus::Settled,
        "a payment was rejected: {results:?}"
    );
    Ok(())
}

async fn read(mirror: &Client, name: &str, expected: i64) -> anyhow::Result<Duration> {
    let began = Instant::now();
    let found = mirror
        .account(PAYEE)
        .await
        .with_context(|| format!("cannot read from {name}"))?
        .balance;
    ensure!(
        found == expected,
        "{name} shows a balance of {found}, and the replicas {expected}"
    );
    Ok(began.elapsed())
}
