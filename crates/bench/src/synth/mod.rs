//! Makes a synthetic history with the product's own writer.
//!
//! ```text
//! script ──► service ──► sealing ──► sealed segments, on the disk or in an archive
//! (threads)  (executor) ◄─evidence─┘└──► snapshots
//! ```
//!
//! Each stage has its own thread and a bounded queue. Nothing depends on their timing, so the seed
//! fixes every payment and its seqno.

mod script;
mod sealing;
mod service;
mod snapshots;
mod target;
pub mod workload;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use clap::value_parser;
use kedge_books::Directory;
use kedge_commands::output::Output;
use kedge_trust::{Epoch, Fingerprint, Hash, Seqno};
use serde::Serialize;

use self::script::Script;
use self::sealing::Sealing;
use self::service::{Service, Tip};
use self::snapshots::Keep;
use self::target::Target;
use self::workload::{Ids, Skew};

const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a synthetic history, for drills and benchmarks
    Synth(Settings),
}

/// Which history to make, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// Where to put the data directory, data/, and the newest certificate, service.pem
    #[arg(long)]
    pub dir: PathBuf,
    /// About how large the ledger is to be, such as 2GB or 512MiB
    #[arg(long)]
    pub size: ByteSize,
    /// How many disaster recoveries it goes through
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100_000))]
    pub recoveries: u32,
    /// How many more recoveries die halfway, each leaving a dangling branch
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=100_000))]
    pub crashed: u32,
    /// How many accounts open in the course of it [default: 1000000, or fewer if they would take
    /// over a quarter of the size]
    #[arg(long, value_parser = value_parser!(u64).range(2..=1_000_000_000))]
    pub accounts: Option<u64>,
    /// Fixes the payments. Keys are always fresh
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Transactions from one snapshot to the next
    #[arg(long, default_value_t = Directory::DEFAULT_SNAPSHOT_EVERY, value_parser = value_parser!(u64).range(1..))]
    pub snapshot_every: u64,
    /// Leave each identity's key and certificate in identities/
    #[arg(long)]
    pub keep_keys: bool,
    /// How payments are spread over the accounts
    #[arg(long, value_enum, default_value_t = Skew::Zipf)]
    pub traffic: Skew,
    /// Which ids the payments have
    #[arg(long, value_enum, default_value_t = Ids::None, conflicts_with = "format_1")]
    pub ids: Ids,
    /// Which snapshots to write
    #[arg(long, value_enum, default_value_t = Keep::All)]
    pub snapshots: Keep,
    /// Write about this much of it in format 1, as release 0.1.0 did, and upgrade there. With the
    /// whole size or more, there is no upgrade
    #[arg(long = "format-1", value_name = "SIZE")]
    pub format_1: Option<ByteSize>,
    /// Put the sealed segments in this archive instead: a directory, or s3://bucket/prefix
    #[arg(long)]
    pub archive: Option<String>,
}

/// What was made.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub seqno: Seqno,
    pub epoch: Epoch,
    pub state_digest: Hash,
    pub fingerprint: Fingerprint,
    pub accounts: u64,
    pub snapshots: usize,
    pub ledger_bytes: u64,
    pub seconds: f64,
}

impl Command {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let Self::Synth(settings) = self;
        let summary = synthesize(&settings, out)?;
        let Summary {
            seqno,
            epoch,
            state_digest,
            accounts,
            snapshots,
            seconds,
            ..
        } = &summary;
        let text = format!(
            "Made {} of ledger in {}, with {accounts} accounts and {snapshots} snapshots, in {seconds:.1} s.\n\
             seqno {seqno}\nepoch {epoch}\nstate_digest {state_digest}",
            ByteSize(summary.ledger_bytes).display().si(),
            settings.dir.display(),
        );
        out.print(&summary, text)
    }
}

/// Writes the history. The certificate comes last, so a run that was cut short cannot be mistaken
/// for a whole one.
pub fn synthesize(settings: &Settings, out: Output) -> anyhow::Result<Summary> {
    let started = Instant::now();
    let (target, script) = (Target::prepare(settings)?, Script::new(settings));
    let (tip, written) = std::thread::scope(|scope| {
        let (sealing, thread) = Sealing::start(scope, &target, settings.snapshots);
        let tip = play(
            script.steps(scope),
            Service::new(settings, &target, sealing),
            &script,
            out,
        );
        // A stage that fails stops those before it, so the last error is the cause.
        let written = sealing::join(thread)?;
        anyhow::Ok((tip?, written))
    })?;
    target.finish(&tip.anchor, tip.seqno)?;
    Ok(Summary {
        seqno: tip.seqno,
        epoch: tip.epoch,
        state_digest: tip.state_digest,
        fingerprint: tip.anchor.fingerprint(),
        accounts: script.accounts(),
        snapshots: written.snapshots,
        ledger_bytes: written.ledger_bytes,
        seconds: started.elapsed().as_secs_f64(),
    })
}

fn play(
    steps: impl Iterator<Item = script::ScriptStep>,
    service: anyhow::Result<Service<'_>>,
    script: &Script,
    out: Output,
) -> anyhow::Result<Tip> {
    let (mut service, mut reported) = (service?, Instant::now());
    for step in steps {
        if reported.elapsed() >= PROGRESS_EVERY {
            reported = Instant::now();
            let done = script.transactions() - step.remaining;
            out.say(format_args!(
                "written {done} of {} transactions",
                script.transactions()
            ));
        }
        service.take(step)?;
    }
    service.stop(script.crashes_at_the_tip())
}
