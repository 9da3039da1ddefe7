//! `kedge bench reopen`: seconds from the recover command to the first acknowledged payment.
//!
//! Each run starts a fresh cluster from the same history, with none of it in the page cache. The
//! clock covers everything: making keys, starting the processes, the recovery, the TLS handshakes,
//! opening two accounts and paying between them. The state is then checked against a full replay.

mod history;

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytesize::ByteSize;
use kedge_books::{NewAccount, Payment};
use kedge_client::wire::PaymentStatus;
use kedge_commands::cluster::{Cluster, bank_name};
use kedge_commands::output::Output;
use kedge_restore::Report;
use serde::Serialize;
use tempfile::TempDir;

use crate::synth::workload::Ids;
use history::History;
pub(super) use history::Recipe;

#[derive(clap::Args)]
pub struct Arguments {
    /// A folder that `kedge synth` made, which stays unchanged [default: make one]
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// Which id the first payment has, and those of a history that is made
    #[arg(long, default_value = "none")]
    ids: Ids,
    #[command(flatten)]
    recipe: Recipe,
    /// Where to start from
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "oldest,newest,full-replay"
    )]
    from: Vec<StartingPoint>,
    /// Runs from each; the worst is reported
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    runs: u32,
    #[arg(long, default_value_t = 7)]
    replicas: u16,
    /// Work in this folder [default: beside the history, or the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

#[derive(clap::ValueEnum, Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum StartingPoint {
    /// The oldest snapshot, with every other snapshot and all sidecars gone
    Oldest,
    /// The newest snapshot
    Newest,
    /// Genesis
    FullReplay,
}

#[derive(Serialize)]
struct Figures {
    replicas: u16,
    ledger_bytes: u64,
    results: Vec<Series>,
}

#[derive(Serialize)]
struct Series {
    from: StartingPoint,
    worst_seconds: f64,
    runs: Vec<Reopening>,
}

#[derive(Serialize)]
struct Reopening {
    first_payment_seconds: f64,
    all_open_seconds: f64,
    report: Report,
}

impl Arguments {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let place = self
            .dir
            .clone()
            .or_else(|| Some(self.history.as_ref()?.join("..")));
        let scratch =
            TempDir::with_prefix_in("kedge-reopen-", place.unwrap_or_else(std::env::temp_dir))?;
        let history = kedge_commands::unless_interrupted(self.history(scratch.path(), out)).await?;
        let mut results = Vec::new();
        for &from in &self.from {
            let mut runs = Vec::new();
            for _ in 0..self.runs {
                let dir = TempDir::new_in(&scratch)?;
                let cluster = Cluster::at(&dir.path().join("cluster"))?;
                let run = cluster
                    .for_the_length_of(self.once(&cluster, &history, from, dir.path()))
                    .await?;
                out.say(format_args!("{from}: {:.2} s", run.first_payment_seconds));
                runs.push(run);
            }
            let worst_seconds = runs
                .iter()
                .map(|run| run.first_payment_seconds)
                .fold(0.0, f64::max);
            results.push(Series {
                from,
                worst_seconds,
                runs,
            });
        }
        let figures = Figures {
            replicas: self.replicas,
            ledger_bytes: history.ledger_bytes(),
            results,
        };
        out.print(&figures, &figures)
    }

    async fn history(&self, scratch: &Path, out: Output) -> anyhow::Result<History> {
        let dir = self
            .history
            .clone()
            .unwrap_or_else(|| scratch.join("history"));
        if self.history.is_none() {
            out.say("Making a history.");
            self.recipe.make(&dir, self.ids).await?;
        }
        out.say("Replaying it in full, to know the right state.");
        History::replay(dir, scratch).await
    }

    async fn once(
        &self,
        cluster: &Cluster,
        history: &History,
        from: StartingPoint,
        scratch: &Path,
    ) -> anyhow::Result<Reopening> {
        let data = match from {
            StartingPoint::Oldest => history.with_only_its_oldest_snapshot(scratch)?,
            StartingPoint::Newest | StartingPoint::FullReplay => history.data(),
        };
        let words = if from == StartingPoint::FullReplay {
            "up --full-replay"
        } else {
            "up"
        };
        let command = cluster
            .command(words)?
            .with("--replicas", self.replicas.to_string());
        let command = command
            .with("--from", data)
            .with("--identity", history.identity());
        history.drop_from_page_cache()?;

        let began = Instant::now();
        let recover = async {
            let report = command.run::<Report>().await?;
            cluster.until_all_open().await?;
            anyhow::Ok((report, began.elapsed().as_secs_f64()))
        };
        let pay = async {
            first_payment(cluster, self.ids)
                .await
                .map(|()| began.elapsed().as_secs_f64())
        };
        let ((report, all_open_seconds), first_payment_seconds) = tokio::try_join!(recover, pay)?;

        let used_snapshot = report.snapshot.is_some();
        ensure!(
            used_snapshot == (from != StartingPoint::FullReplay) && report.rejected.is_empty(),
            "it did not start from {from}:\n{report}"
        );
        history.check(&report, cluster).await?;
        Ok(Reopening {
            first_payment_seconds,
            all_open_seconds,
            report,
        })
    }
}

/// Pays as soon as there is a certificate to trust, as a waiting bank would.
async fn first_payment(cluster: &Cluster, ids: Ids) -> anyhow::Result<()> {
    while !cluster.folder.identity().exists() {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    let [from, to] = ["reopen-payer", "reopen-payee"].map(String::from);
    let account = |id: &String| NewAccount {
        id: id.clone(),
        bank: bank_name(1),
        currency: "EUR".into(),
        credit_limit: 1,
    };
    let (operator, bank) = (cluster.operator()?, cluster.bank(1)?);
    operator
        .open_accounts(&[account(&from), account(&to)])
        .await?;
    let payment = Payment {
        id: ids.fresh(),
        from,
        to,
        amount: 1,
        currency: "EUR".into(),
        reference: "first".into(),
        ..Default::default()
    };
    let results = match ids {
        Ids::None => bank.pay("reopen", 1, &[payment]).await?,
        _ => bank.pay_by_new_id(&[payment]).await?,
    };
    ensure!(
        results[0].status == PaymentStatus::Settled,
        "the first payment was rejected: {results:?}"
    );
    Ok(())
}

impl fmt::Display for StartingPoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Oldest => "the oldest snapshot",
            Self::Newest => "the newest snapshot",
            Self::FullReplay => "a full replay",
        })
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes| ByteSize(bytes).display().si().to_string();
        let (replicas, ledger) = (self.replicas, size(self.ledger_bytes));
        writeln!(
            f,
            "{replicas} replicas, a ledger of {ledger}, cold cache; every state matches a full replay."
        )?;
        writeln!(
            f,
            "from                 first payment  all open  one replica read  each run"
        )?;
        for Series {
            from,
            worst_seconds,
            runs,
        } in &self.results
        {
            let all_open = runs
                .iter()
                .map(|run| run.all_open_seconds)
                .fold(0.0, f64::max);
            let read = size(
                runs.iter()
                    .map(|run| run.report.bytes_read)
                    .max()
                    .unwrap_or(0),
            );
            let each: Vec<_> = runs
                .iter()
                .map(|run| format!("{:.2}", run.first_payment_seconds))
                .collect();
            writeln!(
                f,
                "{from:<20} {worst_seconds:>11.2} s {all_open:>7.2} s {read:>17}  {}",
                each.join(" ")
            )?;
        }
        Ok(())
    }
}
