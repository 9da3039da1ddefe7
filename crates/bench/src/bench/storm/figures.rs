//! What a storm measured.

use std::fmt;

use bytesize::ByteSize;
use kedge_client::wire::Status;
use serde::Serialize;

use crate::bench::payments::Figures;

#[derive(Serialize)]
pub struct Report {
    pub storms: Vec<Storm>,
}

#[derive(Serialize)]
pub struct Storm {
    pub kind: String,
    pub mirrors: usize,
    pub snapshot_bytes: u64,
    /// From the start of the storm until a mirror was verified and current.
    pub seconds: Spread,
    pub seeded: Seeded,
    /// Leaves out what a killed node had sent.
    pub fetched_bytes_per_mirror: u64,
    pub election: bool,
    /// Payments before the storm, and until the slowest mirror opened.
    pub quiet: Figures,
    pub stormy: Figures,
    /// After the storm, a read on each mirror sent as a payment was acknowledged.
    pub fresh_read_ms: Spread,
}

#[derive(Serialize)]
pub struct Spread {
    pub min: f64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

impl Spread {
    pub fn of(values: impl Iterator<Item = f64>) -> Self {
        let mut values: Vec<_> = values.collect();
        values.sort_by(f64::total_cmp);
        let at = |quantile: f64| {
            let rank = (quantile * values.len() as f64).ceil() as usize;
            values
                .get(rank.saturating_sub(1))
                .copied()
                .unwrap_or(f64::NAN)
        };
        Self {
            min: at(0.0),
            p50: at(0.5),
            p99: at(0.99),
            max: at(1.0),
        }
    }
}

/// What the replicas that lived through a storm sent to mirrors in it.
#[derive(Serialize)]
pub struct Seeded {
    pub snapshot_bytes: u64,
    pub snapshots: f64,
    pub other_bytes: u64,
    /// The other bytes, over the bytes of the payments since the newest snapshot before the storm.
    pub feeds: f64,
}

impl Seeded {
    pub fn between(
        before: &[Status],
        after: &[Status],
        snapshot_size: u64,
        bytes_per_payment: f64,
    ) -> Self {
        let sent = |bytes: fn(&Status) -> u64| -> u64 {
            let earlier = |replica: &Status| {
                before
                    .iter()
                    .find(|then| then.name == replica.name)
                    .map(bytes)
            };
            let since = |replica| {
                bytes(replica)
                    .checked_sub(earlier(replica).unwrap_or(0))
                    .unwrap_or(bytes(replica))
            };
            after.iter().map(since).sum()
        };
        let snapshot_bytes = sent(|replica| replica.snapshot_bytes_served);
        let other_bytes = sent(|replica| replica.bytes_served) - snapshot_bytes;
        let first = before
            .iter()
            .filter_map(|replica| replica.snapshot_seqno)
            .max()
            .unwrap_or_default();
        let last = after
            .iter()
            .map(|replica| replica.commit)
            .max()
            .unwrap_or_default();
        Self {
            snapshot_bytes,
            snapshots: snapshot_bytes as f64 / snapshot_size as f64,
            other_bytes,
            feeds: other_bytes as f64 / (last.0.saturating_sub(first.0) as f64 * bytes_per_payment),
        }
    }
}

impl fmt::Display for Storm {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            kind,
            seconds,
            seeded,
            fresh_read_ms: read,
            ..
        } = self;
        write!(
            f,
            "{kind:<9} {:>5.1} {:>5.1} {:>5.1} s  {:>4.2} snapshots, {:>3.1} feeds  {:>8}  {:>5.1} -> {:>5.1} ms{}  {:>4.0} {:>4.0} ms",
            seconds.p50,
            seconds.p99,
            seconds.max,
            seeded.snapshots,
            seeded.feeds,
            ByteSize(self.fetched_bytes_per_mirror)
                .display()
                .si()
                .to_string(),
            self.quiet.p99_ms,
            self.stormy.p99_ms,
            if self.election { "*" } else { " " },
            read.p50,
            read.p99,
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(Storm {
            mirrors,
            snapshot_bytes,
            ..
        }) = self.storms.first()
        {
            let size = ByteSize(*snapshot_bytes).display().si();
            writeln!(
                f,
                "{mirrors} mirrors, a snapshot of {size}; every mirror's state matches the replicas'."
            )?;
        }
        writeln!(
            f,
            "storm       p50   p99   max    the replicas sent           fetched  payments' p99       read p50/p99"
        )?;
        self.storms
            .iter()
            .try_for_each(|storm| writeln!(f, "{storm}"))?;
        if self.storms.iter().any(|storm| storm.election) {
            writeln!(f, "* with an election")?;
        }
        Ok(())
    }
}
