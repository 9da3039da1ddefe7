//! Times each kind of read, one at a time, at the old and the new end of the ledger.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Instant;

use anyhow::ensure;
use kedge_trust::{Receipt, Seqno};
use serde::Serialize;

use super::Service;
use super::tally::{histogram, quantile_ms};
use crate::synth::workload::account_id;

const SAMPLES: usize = 100;
const PAGE: usize = 100;

#[derive(Serialize)]
pub struct Timing {
    read: String,
    p50_ms: f64,
    p99_ms: f64,
}

pub async fn time(service: &Service) -> anyhow::Result<Vec<Timing>> {
    let (operator, bank) = (&service.operator, &service.banks[1]);
    let (first, last) = (service.before.0 + 1, operator.directory().await?.as_of.0);
    let tenth = last.saturating_sub(first) / 10;
    let account = async |number| {
        let id = account_id(number);
        ensure!(
            operator.account(&id).await?.id == id,
            "another account came back"
        );
        Ok(())
    };
    let page = async |from| {
        let page = bank.transactions(Seqno(from), PAGE).await?;
        ensure!(
            page.transactions
                .iter()
                .all(|listed| listed.seqno.0 >= from),
            "the page starts early"
        );
        Ok(())
    };
    let receipt = async |seqno| {
        let receipt = Receipt::from_bytes(&operator.receipt(Seqno(seqno)).await?)?;
        ensure!(
            receipt.seqno().0 == seqno,
            "another transaction's receipt came back"
        );
        Ok(())
    };
    let mut timings =
        vec![sample("account".into(), 0..=service.traffic.accounts - 1, account).await?];
    for (age, seqnos) in [
        ("old", first..=first + tenth),
        ("recent", last - tenth.min(10_000)..=last),
    ] {
        timings.push(sample(format!("{age} page"), seqnos.clone(), &page).await?);
        timings.push(sample(format!("{age} receipt"), seqnos, &receipt).await?);
    }
    Ok(timings)
}

async fn sample(
    read: String,
    among: RangeInclusive<u64>,
    call: impl AsyncFn(u64) -> anyhow::Result<()>,
) -> anyhow::Result<Timing> {
    let mut microseconds = histogram();
    for _ in 0..SAMPLES {
        let started = Instant::now();
        call(rand::random_range(among.clone())).await?;
        microseconds.record(started.elapsed().as_micros() as u64)?;
    }
    Ok(Timing {
        read,
        p50_ms: quantile_ms(&microseconds, 0.5),
        p99_ms: quantile_ms(&microseconds, 0.99),
    })
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:.2}/{:.2}", self.read, self.p50_ms, self.p99_ms)
    }
}
