//! Every bank follows its feed, and payments are timed from acknowledgement to arrival there.

use std::collections::HashMap;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kedge_books::Outcome;
use kedge_client::Client;
use kedge_client::wire::{MAX_PAGE, PageParameters};
use kedge_commands::client::connection::from_folder;
use kedge_commands::cluster::Cluster;
use kedge_trust::Seqno;
use serde::Serialize;

use super::Service;
use super::tally::{histogram, is_sampled, quantile_ms};
use crate::synth::workload::{account_number, bank_name, bank_of};

/// How long the feeds go on after the stretch, for its last payments to arrive.
const DRAIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Source {
    Replica,
    Mirror,
}

/// When each sampled payment reached its payee's feed.
pub struct Arrivals {
    from: Seqno,
    times: HashMap<Seqno, Instant>,
}

#[derive(Serialize)]
pub struct Delays {
    payments: u64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

/// Spreads the banks over the nodes of that kind, and follows from now `until` then.
pub async fn follow(
    cluster: &Cluster,
    service: &Service,
    source: Source,
    until: Instant,
) -> anyhow::Result<Arrivals> {
    let directory = service.operator.directory().await?;
    let nodes = match source {
        Source::Replica => directory.replicas,
        Source::Mirror => directory.mirrors,
    };
    ensure!(
        !nodes.is_empty(),
        "there is no mirror to follow; add --mirrors 1"
    );
    let (from, mut feeds) = (directory.as_of.next(), Vec::new());
    for (bank, node) in (0..service.banks.len()).zip(nodes.iter().cycle()) {
        let mut settings = from_folder(&cluster.folder, Some(&bank_name(bank)))?;
        settings.urls = vec![node.url.clone()];
        feeds.push(tokio::spawn(arrivals(
            Client::new(settings)?,
            bank,
            from,
            until + DRAIN,
        )));
    }
    let mut times = HashMap::new();
    for feed in feeds {
        times.extend(feed.await??);
    }
    Ok(Arrivals { from, times })
}

async fn arrivals(
    client: Client,
    bank: usize,
    from: Seqno,
    until: Instant,
) -> anyhow::Result<Vec<(Seqno, Instant)>> {
    let mut feed = client.feed(PageParameters {
        from: Some(from),
        limit: Some(MAX_PAGE),
        wait: Some(1.0),
        ..PageParameters::default()
    });
    let (mut arrived, mut last) = (Vec::new(), Seqno(0));
    while Instant::now() < until {
        let (transactions, now) = (feed.next().await?, Instant::now());
        for transaction in transactions {
            let seqno = transaction.seqno;
            ensure!(seqno > last, "a feed gave {seqno} after {last}");
            last = seqno;
            let payment = transaction
                .payment()
                .context("a feed gave more than payments")?;
            let is_payee = account_number(&payment.to).map(bank_of) == Some(bank);
            if is_sampled(seqno) && is_payee && payment.outcome == Outcome::Settled {
                arrived.push((seqno, now));
            }
        }
    }
    Ok(arrived)
}

impl Arrivals {
    /// Fails if a payment that was acknowledged in time never arrived. One that arrived before its
    /// acknowledgement counts as no delay.
    pub fn delays(
        &self,
        acknowledged: &[(Seqno, Instant)],
        until: Instant,
    ) -> anyhow::Result<Delays> {
        let mut microseconds = histogram();
        for (seqno, answered) in acknowledged {
            if *seqno >= self.from && *answered < until {
                let arrived = self.times.get(seqno);
                let arrived = arrived.with_context(|| {
                    format!(
                        "payment {seqno} had not reached its payee's feed {DRAIN:?} after the end"
                    )
                })?;
                microseconds
                    .record(arrived.saturating_duration_since(*answered).as_micros() as u64)?;
            }
        }
        Ok(Delays {
            payments: microseconds.len(),
            p50_ms: quantile_ms(&microseconds, 0.5),
            p99_ms: quantile_ms(&microseconds, 0.99),
            max_ms: quantile_ms(&microseconds, 1.0),
        })
    }
}

impl fmt::Display for Delays {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            payments,
            p50_ms,
            p99_ms,
            max_ms,
        } = self;
        write!(
            f,
            "p50 {p50_ms:.1} ms, p99 {p99_ms:.1}, max {max_ms:.1}, of {payments} payments"
        )
    }
}
