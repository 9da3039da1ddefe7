//! `kedge bench regions`: the main job, on one machine.
//!
//! Fourteen banks pay a service of seven replicas in three regions, with five spares in a fourth and five
//! keepers. Then something fails. The figure is the time until the last bank pays again.
//!
//! Invariant: a run in which a payment is lost, doubled or wrongly answered, or a bank halts, has no
//! figure. It fails.

mod activity;
mod banks;
mod bucket;
mod faults;
mod founding;
mod machines;
mod network;
mod operator;
mod places;
mod report;
mod run;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use kedge_commands::output::Output;
use tempfile::TempDir;

use self::bucket::Bucket;
use self::faults::{Fault, Mishap};
use self::machines::Machines;
use self::network::Network;
use self::report::{Report, Series};
use super::Traffic;
use crate::synth::workload::{BANKS, CURRENCY, bank_name};

/// For anything that a run waits for.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(mut_arg("ids", |it| it.default_value("random")))]
#[command(mut_arg("accounts", |it| it.default_value("1000000")))]
pub struct Arguments {
    /// What fails
    fault: Fault,
    /// The regions are only cut off, with four of the banks, and are joined again later
    #[arg(long)]
    cut_off: bool,
    /// Operators recover, with a dry run and two approvals. Otherwise the service does, after a second
    #[arg(long)]
    by_hand: bool,
    /// What else has gone wrong
    #[arg(long, value_delimiter = ',')]
    with: Vec<Mishap>,
    /// Between any two places: regions, keepers, the banks and the operator
    #[arg(long, value_name = "MS", default_value_t = 0)]
    round_trip: u16,
    /// What each place's link carries each way, once the accounts are open [default: no cap]
    #[arg(long, value_name = "MB/S", value_parser = clap::value_parser!(u32).range(1..))]
    link: Option<u32>,
    /// Begin with a made-up history of this size, such as 2GB, that has had 24 recoveries
    #[arg(long, value_name = "SIZE")]
    history: Option<ByteSize>,
    /// Each node's, so that a large ledger fits on one machine
    #[arg(long, value_name = "SIZE")]
    disk_budget: Option<ByteSize>,
    /// Empty machines choose their snapshot. Otherwise the operators name the archive's oldest, if they can
    #[arg(long)]
    any_snapshot: bool,
    /// The largest packet. The peak needs 65535, since one thread carries all that a place sends
    #[arg(long, value_name = "BYTES", default_value_t = 9000, value_parser = clap::value_parser!(u16).range(1280..))]
    mtu: u16,
    /// How long the banks pay before the fault
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    /// How long they pay on once it is over
    #[arg(long, default_value_t = 5, value_name = "SECONDS", value_parser = clap::value_parser!(u16).range(3..))]
    afterwards: u16,
    /// Runs, each on a new service
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u16).range(..=2000))]
    mirrors: u16,
    /// Transactions between snapshots
    #[arg(long, value_name = "N", default_value_t = 200_000)]
    snapshot_every: u64,
    /// All 14 banks are busy, and none uses Python
    #[arg(long)]
    only_rust: bool,
    /// Another build of Kedge, for the nodes and the operator's commands
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Print what the nodes logged in the outage, in order of time
    #[arg(long)]
    logs: bool,
    /// Where to put the machines' disks. A run that fails leaves them there
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    scratch: PathBuf,
    #[command(flatten)]
    traffic: Traffic,
}

impl Arguments {
    pub fn run(mut self, out: Output) -> anyhow::Result<()> {
        self.by_hand |= self.fault == Fault::EveryMachine;
        self.only_rust |= self.traffic.peak;
        ensure!(
            self.fault.is_disaster() || self.with.is_empty() && !self.cut_off,
            "--with and --cut-off go with a fault that takes replicas"
        );
        ensure!(
            !(self.cut_off && self.by_hand),
            "--cut-off goes only with a recovery that starts by itself"
        );
        let mut runs = Vec::new();
        for _ in 0..self.runs {
            out.narrate(runs.push_mut(self.once(out)?));
        }
        let series = Series { runs };
        out.print(&series, &series)
    }

    fn once(&self, out: Output) -> anyhow::Result<Report> {
        let network = Network::new(places::COUNT, self.mtu)?;
        network.set_round_trip(Duration::from_millis(self.round_trip.into()));
        network.door(places::OFFICE)();
        let program =
            (self.program.as_ref()).map_or_else(std::env::current_exe, std::path::absolute);
        let home = TempDir::with_prefix_in("kedge-regions-", &self.scratch)?;
        let _archive = Bucket::start(&network, &home.path().join("archive"))?;
        let report = kedge_commands::block_on(async {
            let mut machines = Machines::new(&network, program?, home.path(), &self.settings())?;
            let run = run::measure(self, &mut machines, out);
            let report = kedge_commands::unless_interrupted(run).await;
            machines.kill(&machines.names(|_| true)).await?;
            report
        });
        report.map_err(|why| why.context(format!("the run in {} failed", home.keep().display())))
    }

    /// In bytes a second.
    fn link(&self) -> Option<f64> {
        self.link.map(|megabytes| f64::from(megabytes) * 1e6)
    }

    /// What `cluster.toml` has besides the nodes.
    fn settings(&self) -> String {
        let banks = Vec::from_iter((0..BANKS).map(bank_name));
        let recover_after = if self.by_hand { "off" } else { "1s" };
        let budget = (self.disk_budget.iter()).map(|it| format!("disk_budget = '{}B'\n", it.0));
        let budget = String::from_iter(budget);
        format!(
            "{budget}banks = {banks:?}\noperators = 3\noperators_needed = 2\narchive = '{}'\n\
             credit_caps = [{{ currency = '{CURRENCY}', amount = {} }}]\n\
             snapshot_every = {}\nrecover_after = '{recover_after}'\n",
            bucket::LOCATION,
            i64::MAX,
            self.snapshot_every
        )
    }
}
