//! `kedge bench disaster`: what 14 banks see while an operator's command reopens a real service.
//!
//! The banks keep sending at their usual rate whatever happens, so the payments that fell due
//! during the outage are waiting when it ends.

use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::ensure;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use serde::Serialize;
use tokio::time::{sleep, sleep_until};

use super::{Figures, Service, Traffic, audit};

#[derive(clap::Args)]
pub struct Arguments {
    /// The operator's folder. The benchmark's accounts must be open, by `kedge synth` or
    /// `kedge bench payments`, and its payments stay in the ledger for ever
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Seconds of payments before the command
    #[arg(long, default_value_t = 0)]
    before: u16,
    /// Seconds of payments after the command has ended
    #[arg(long, default_value_t = 5)]
    after: u16,
    /// Let the banks read the operator's certificate, as they must after an accepted loss. By
    /// default each holds only the old one, and follows by itself
    #[arg(long)]
    hand_out: bool,
    #[command(flatten)]
    traffic: Traffic,
    /// The operator's command, such as `kedge recover --json --config FILE`
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// Seconds count from the start of the command.
#[derive(Serialize)]
pub struct Report {
    /// The end of the longest time in which nothing was acknowledged.
    first_payment_seconds: f64,
    /// When the last bank had its first acknowledgement after that.
    every_bank_seconds: f64,
    /// Whether the banks held only the old certificate.
    banks_followed: bool,
    longest_silence_seconds: f64,
    command_seconds: f64,
    /// Seconds from the first payment to the start of the first second that carried 95% of the rate.
    full_rate_after_seconds: f64,
    payments_audited: u64,
    timeline: Vec<Figures>,
    /// What the command printed, if that was JSON.
    command: Option<serde_json::Value>,
}

impl Arguments {
    pub async fn measure(&self, out: Output) -> anyhow::Result<Report> {
        let cluster = Cluster::at(&self.dir)?;
        // Copied before the command can publish another. An import has no succession to follow.
        let (copies, is_import) = (
            tempfile::tempdir()?,
            self.command
                .iter()
                .any(|word| word.as_encoded_bytes().starts_with(b"--import")),
        );
        let following = (!is_import && !self.hand_out && cluster.folder.identity().exists())
            .then(|| Service::unprepared(&cluster, &self.traffic, Some(copies.path())))
            .transpose()?;
        let banks_followed = following.is_some();
        let due = Instant::now() + Duration::from_secs(self.before.into());
        let command = async {
            sleep_until(due.into()).await;
            let mut command = tokio::process::Command::new(&self.command[0]);
            command.args(&self.command[1..]).stderr(Stdio::inherit());
            let output = command
                .stdout(Stdio::piped())
                .spawn()?
                .wait_with_output()
                .await?;
            let said = String::from_utf8_lossy(&output.stdout);
            ensure!(output.status.success(), "the command failed: {said}");
            Ok((serde_json::from_str(&said).ok(), due.elapsed()))
        };
        let banks = async {
            // A history that is being imported has no certificate here yet.
            while !cluster.folder.identity().exists() {
                sleep(Duration::from_millis(2)).await;
            }
            let service =
                following.map_or_else(|| Service::unprepared(&cluster, &self.traffic, None), Ok)?;
            let running = service.start_on_new_channels();
            anyhow::Ok((service, running))
        };
        let ((command, took), (service, running)) = tokio::try_join!(command, banks)?;
        running.until_every_bank_pays_after(Instant::now()).await;
        sleep(Duration::from_secs(self.after.into())).await;
        let (started, stopped) = (running.started(), Instant::now());
        let tally = running.stop().await?;

        out.say("Reading the payments back.");
        audit::each_once(&service.operator, tally.first_seqno, tally.checksum).await?;
        let since_due = |at: Instant| at.saturating_duration_since(due).as_secs_f64();
        let mut timeline = tally.timeline();
        timeline.truncate((stopped - started).as_secs() as usize);
        let is_full =
            |second: &Figures| second.payments_per_second * 20 >= u64::from(self.traffic.rate) * 19;
        let resumed = (tally.resumed - started).as_secs() as usize;
        let slow = timeline
            .iter()
            .skip(resumed)
            .take_while(|second| !is_full(second));
        let at_full_rate = started + Duration::from_secs((resumed + slow.count()) as u64);
        Ok(Report {
            first_payment_seconds: since_due(tally.resumed),
            every_bank_seconds: since_due(tally.all_resumed()),
            banks_followed,
            longest_silence_seconds: tally.longest_silence.as_secs_f64(),
            command_seconds: took.as_secs_f64(),
            full_rate_after_seconds: at_full_rate
                .saturating_duration_since(tally.resumed)
                .as_secs_f64(),
            payments_audited: tally.checksum.count,
            timeline,
            command,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "first payment: {:.2} s; every bank: {:.2} s; the command ended: {:.2} s\n\
             longest silence: {:.2} s; full rate: {:.2} s after the first payment\n\
             audited: {} payments",
            self.first_payment_seconds,
            self.every_bank_seconds,
            self.command_seconds,
            self.longest_silence_seconds,
            self.full_rate_after_seconds,
            self.payments_audited
        )
    }
}
