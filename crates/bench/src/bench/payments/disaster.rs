//! `kedge bench disaster`: what 14 banks see while an operator's command reopens a real service.
//!
//! The banks keep sending at their usual rate whatever happens, so the payments that fell due
//! during the outage are waiting when it ends.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fmt;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use futures::future::join_all;
use kedge_client::wire::Readiness;
use kedge_client::{Client, Member};
use kedge_commands::client::connection::from_folder;
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use kedge_trust::Seqno;
use serde::Serialize;
use tokio::time::{sleep, sleep_until, timeout};

use super::{Figures, Service, Traffic, WARM_UP, audit};
use crate::synth::workload::{BANKS, bank_name};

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
    /// Seconds to wait afterwards for every voter and mirror to say `open`
    #[arg(long, default_value_t = 60)]
    patience: u16,
    /// So many of the banks, the last ones, use the Python client. Each has a sixth of another's traffic
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=BANKS as i64))]
    python: u8,
    #[command(flatten)]
    traffic: Traffic,
    /// The operator's command, such as `kedge recover --json --config FILE`
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

/// Seconds count from the start of the command.
#[derive(Serialize)]
pub struct Report {
    command_unix_time: f64,
    /// The recoveries since the first payment.
    recoveries: usize,
    /// When each bank first made a payment that lies after the first of those in the ledger.
    bank_seconds: BTreeMap<String, f64>,
    /// When the last request that was due before the longest silence had its answer.
    in_flight_seconds: Option<f64>,
    /// The end of the longest time in which nothing was acknowledged; null if every bank halted.
    first_payment_seconds: Option<f64>,
    /// When the last bank that did not halt had its first acknowledgement after that.
    every_bank_seconds: Option<f64>,
    /// Whether the banks held only the old certificate.
    banks_followed: bool,
    /// The banks that stopped for a person to decide, and the code of each.
    banks_halted: BTreeMap<String, String>,
    /// Acknowledged before the command, beyond the seqno that it reports.
    payments_lost: u64,
    /// When the last voter and the last mirror said `open`, by their own clocks; null if one did not.
    every_voter_seconds: Option<f64>,
    every_mirror_seconds: Option<f64>,
    /// The payments before the disaster, if there were enough.
    before: Option<Figures>,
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
        // A history that is being imported has no certificate here yet. Each bank then gets its own
        // copy, as real ones do, and does not queue for the lock of one folder.
        let own = (!cluster.folder.identity().exists()).then(|| copies.path());
        let banks = async {
            while !cluster.folder.identity().exists() {
                sleep(Duration::from_millis(2)).await;
            }
            let service =
                following.map_or_else(|| Service::unprepared(&cluster, &self.traffic, own), Ok)?;
            let running = service.start_on_new_channels(self.python.into()).await?;
            anyhow::Ok((service, running))
        };
        let ((command, took), (_banks, running)) = tokio::try_join!(command, banks)?;
        let command: Option<serde_json::Value> = command;
        running.until_every_bank_pays_or_halts(Instant::now()).await;
        sleep(Duration::from_secs(self.after.into())).await;
        let (started, stopped) = (running.started(), Instant::now());
        let tally = running.stop_though_halted().await?;

        // The old replicas may be dark, and the command has told the operator's folder so.
        let operator = Client::new(from_folder(&cluster.folder, None)?)?;
        let listing = operator.directory().await?;
        let due_unix = (SystemTime::now() - due.elapsed()).duration_since(UNIX_EPOCH)?;
        let since_command = |opened: Option<f64>| Some(opened? - due_unix.as_secs_f64());
        let patience = Duration::from_secs(self.patience.into());
        let (voters, mirrors) = tokio::join!(
            last_to_open(&operator, &listing.replicas, patience),
            last_to_open(&operator, &listing.mirrors, patience)
        );
        let kept = command.as_ref().and_then(|said| said["seqno"].as_u64());
        let payments_lost = kept.map_or(0, |kept| tally.acknowledged_beyond(Seqno(kept), due));
        // A bank that has halted has requests in doubt, which the ledger may hold.
        let is_audited = tally.halted.is_empty();
        if is_audited {
            out.say("Reading the payments back.");
            audit::each_once(&operator, tally.first_seqno, tally.checksum).await?;
        }
        let silent_from = tally.resumed - tally.longest_silence;
        let quiet =
            WARM_UP..((silent_from.min(due) - started).as_secs() as usize).saturating_sub(1);
        let (halted, any_pays) = (tally.halted.iter(), tally.halted.len() < BANKS);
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
        let mut recoveries = operator.recoveries().await?;
        recoveries.retain(|it| it.last >= tally.first_seqno);
        let pays = |bank: usize| {
            let kept = recoveries.first()?.last;
            let first = (tally.recent.iter()).find(|it| it.sender == bank && it.first > kept)?;
            Some((bank_name(bank), since_due(first.at)))
        };
        let in_flight = tally.recent.iter().filter(|it| it.due < silent_from);
        Ok(Report {
            command_unix_time: due_unix.as_secs_f64(),
            recoveries: recoveries.len(),
            bank_seconds: (0..BANKS).filter_map(pays).collect(),
            in_flight_seconds: in_flight.map(|it| it.at).max().map(since_due),
            first_payment_seconds: any_pays.then(|| since_due(tally.resumed)),
            every_bank_seconds: any_pays.then(|| since_due(tally.all_resumed())),
            banks_followed,
            banks_halted: BTreeMap::from_iter(
                halted.map(|(&bank, code)| (bank_name(bank), code.to_string())),
            ),
            payments_lost,
            every_voter_seconds: since_command(voters),
            every_mirror_seconds: since_command(mirrors),
            before: (!quiet.is_empty()).then(|| tally.figures(quiet)),
            longest_silence_seconds: tally.longest_silence.as_secs_f64(),
            command_seconds: took.as_secs_f64(),
            full_rate_after_seconds: at_full_rate
                .saturating_duration_since(tally.resumed)
                .as_secs_f64(),
            payments_audited: if is_audited { tally.checksum.count } else { 0 },
            timeline,
            command,
        })
    }
}

/// The Unix time at which the last of these nodes opened, unless one has not in time.
async fn last_to_open(operator: &Client, nodes: &[Member], patience: Duration) -> Option<f64> {
    let opened = async |node: &Member| loop {
        match operator.status(&node.url).await {
            Ok(status) if status.state == Readiness::Open => break status.open_since,
            _ => sleep(Duration::from_millis(500)).await,
        }
    };
    let all = timeout(patience, join_all(nodes.iter().map(opened)));
    let times: Option<Vec<f64>> = all.await.ok()?.into_iter().collect();
    times?.into_iter().reduce(f64::max)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let or_never = |at: Option<f64>| at.map_or("never".to_owned(), |at| format!("{at:.2} s"));
        write!(
            f,
            "first payment: {}; every bank: {}; the command ended: {:.2} s\n\
             longest silence: {:.2} s; full rate: {:.2} s after the first payment\n\
             audited: {} payments; lost: {}; banks that halted: {}",
            or_never(self.first_payment_seconds),
            or_never(self.every_bank_seconds),
            self.command_seconds,
            self.longest_silence_seconds,
            self.full_rate_after_seconds,
            self.payments_audited,
            self.payments_lost,
            self.banks_halted.len()
        )
    }
}
