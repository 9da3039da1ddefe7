//! One run: a new service, the banks' traffic, the fault, and the audit.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use kedge_client::wire::{Readiness, Role, Status};
use kedge_commands::cluster::Cluster;
use kedge_commands::output::Output;
use serde_json::Value;
use tokio::time::{sleep, sleep_until, timeout};

use super::super::load::{Pace, Running};
use super::super::tally::{histogram, quantile_ms};
use super::super::{Service, WARM_UP, audit};
use super::activity::{Activity, Watch};
use super::banks::{self, Habit, Program};
use super::faults::Fault;
use super::founding::found;
use super::machines::Machines;
use super::report::{Outage, Phases, Report};
use super::{Arguments, LONGEST_WAIT, operator, places};
use crate::synth::workload::account_id;

/// No outage is shorter, so each quiet bank's payment falls due at some time in this.
const SHORTEST_OUTAGE: Duration = Duration::from_secs(1);
/// From the failure until the operators begin.
const ALARM: Duration = Duration::from_secs(2);

pub async fn measure(
    arguments: &Arguments,
    machines: &mut Machines<'_>,
    out: Output,
) -> anyhow::Result<Report> {
    let Arguments { fault, traffic, .. } = arguments;
    found(arguments, machines).await?;
    let service = Service::prepare(&Cluster::at(machines.office.path())?, traffic, out).await?;
    let everyone = machines.names(|_| true);
    (machines.until(&everyone, |it| it.commit >= service.before)).await?;
    for mishap in &arguments.with {
        mishap.prepare(machines).await?;
    }
    machines.network.cap(arguments.link());
    let (programs, senders) = banks::start(machines, traffic, arguments.only_rust).await?;
    let pace = match traffic.peak {
        true => Pace::UpTo(f64::INFINITY),
        false => Pace::Open(traffic.rate.into()),
    };
    let banks = Banks {
        running: service.load(senders, pace),
        programs,
    };
    let started = banks.running.started();
    let calm = WARM_UP..WARM_UP + usize::from(arguments.seconds);
    let at = |second: usize| started + Duration::from_secs(second as u64);
    let seldom = banks.which(|it| matches!(it.kind.habit, Habit::Quiet | Habit::Idle));
    try_join_all(seldom.into_iter().map(|it| banks.running.pay_once(it))).await?;
    sleep_until(at(calm.start).into()).await;
    let read_ms = time_reads(&service, at(calm.end)).await?;

    let (mut outage, struck) = (None, Instant::now());
    if fault.is_disaster() {
        let lived = timeout(LONGEST_WAIT, live_through(arguments, machines, &banks)).await;
        outage = Some(lived.context("some bank never paid again")??);
    } else if *fault != Fault::Nothing {
        fault.trouble_keepers(machines).await?;
        sleep(Duration::from_secs(arguments.afterwards.into())).await;
    }
    let (ended, tally) = (started.elapsed(), banks.running.stop().await?);

    out.say("Auditing the ledger.");
    machines.network.set_round_trip(Duration::ZERO);
    machines.network.cap(None);
    let (operator, before) = (machines.operator()?, service.before);
    let (accounts, told) = (traffic.accounts, tally.checksum);
    match arguments.history {
        // Its balances would take a reading of all of it.
        Some(_) => audit::each_once(&operator, before.next(), told).await?,
        None => audit::audit(&operator, accounts, before.next(), before, told).await?,
    }
    let mut recoveries = operator.recoveries().await?;
    recoveries.retain(|it| it.last >= before);
    ensure!(
        recoveries.is_empty() != (fault.is_disaster() || *fault == Fault::KeeperReplaced),
        "the service has had {} recoveries",
        recoveries.len()
    );
    let seated = operator.directory().await?.replicas;
    let outage = match outage {
        None => None,
        Some(lived) => {
            let is_seated = |name: &String| seated.iter().any(|it| it.name == *name);
            let voters = machines.names(|it| is_seated(&it.name) && !lived.lost.contains(&it.name));
            let mirrors = machines.names(|it| it.place == places::MIRRORS);
            let (epoch, mut opened) = (recoveries.last().map(|it| it.epoch), BTreeMap::new());
            for (what, names) in [("replica", voters), ("mirror", mirrors)] {
                let is_open = |it: &Status| it.epoch == epoch && it.open_since.is_some();
                let statuses = machines.until(&names, is_open).await?;
                lived.phases.note_openings(what, &statuses);
                opened.extend(
                    names
                        .into_iter()
                        .zip(statuses.iter().map(|it| it.open_since)),
                );
            }
            let mut outage =
                Outage::new(&lived, &tally, &banks.programs, &recoveries, at(calm.start))?;
            if let Some(activity) = &lived.activity {
                outage.describe_machines(
                    arguments,
                    machines,
                    &lived.phases,
                    (activity, &opened),
                )?;
            }
            if arguments.logs {
                out.say(lived.phases.logs(machines, outage.last_bank_seconds)?);
            }
            Some(outage)
        }
    };
    let answers = tally.recent.iter().map(|it| it.at);
    let answers = Vec::from_iter(
        [struck]
            .into_iter()
            .chain(answers.filter(|at| *at > struck)),
    );
    let gap = answers.windows(2).map(|pair| pair[1] - pair[0]).max();
    let from = outage.as_ref().map_or(struck, Outage::settled_at) - started;
    let after = from.as_secs_f64().round() as usize..ended.as_secs() as usize;
    Ok(Report {
        before: tally.figures(calm),
        read_ms,
        after: (*fault != Fault::Nothing).then(|| tally.figures(after)),
        timeline: tally.timeline(),
        longest_gap_seconds: gap.unwrap_or_default().as_secs_f64(),
        outage,
        payments_audited: told.count,
    })
}

/// The p50 and the p99 of reading one balance after another, until `end`.
async fn time_reads(service: &Service, end: Instant) -> anyhow::Result<[f64; 2]> {
    let mut microseconds = histogram();
    while Instant::now() < end {
        let id = account_id(rand::random_range(0..service.traffic.accounts));
        let (began, account) = (Instant::now(), service.operator.account(&id).await?);
        microseconds.record(began.elapsed().as_micros() as u64)?;
        ensure!(account.id == id, "another account came back");
        sleep(Duration::from_millis(10)).await;
    }
    Ok([0.5, 0.99].map(|quantile| quantile_ms(&microseconds, quantile)))
}

struct Banks {
    running: Running,
    programs: Vec<Program>,
}

/// What was noted in a disaster, apart from the banks' answers.
pub struct Lived {
    pub phases: Phases,
    /// The programs that could reach the successor as soon as it opened.
    pub counted: Vec<usize>,
    /// The cores that each program kept busy in the first second.
    pub cores: Vec<f64>,
    /// How long each idle or new worker's payment took afterwards.
    pub workers: Vec<(usize, Duration)>,
    /// The report of the operator's command.
    pub command: Option<Value>,
    /// Of the empty machines, if there were any.
    activity: Option<Activity>,
    lost: Vec<String>,
}

impl Banks {
    fn which(&self, is_wanted: impl Fn(&Program) -> bool) -> Vec<usize> {
        let all = 0..self.programs.len();
        all.filter(|it| is_wanted(&self.programs[*it])).collect()
    }

    async fn cores_in(&self, stretch: Duration) -> Vec<f64> {
        let used = || join_all(self.programs.iter().map(Program::processor_seconds));
        let (before, (), after) = (used().await, sleep(stretch).await, used().await);
        let each = before.into_iter().zip(after);
        (each.map(|(before, after)| (after - before) / stretch.as_secs_f64())).collect()
    }
}

async fn live_through(
    arguments: &Arguments,
    machines: &mut Machines<'_>,
    banks: &Banks,
) -> anyhow::Result<Lived> {
    let (running, taken) = (&banks.running, arguments.fault.places(machines).await?);
    let mut dark = Vec::from_iter(arguments.with.iter().flat_map(|it| it.places()).copied());
    let mut unreached = [&dark[..], &taken].concat();
    match arguments.cut_off {
        true => unreached.push(places::UNLUCKY_BANKS),
        false => dark.extend(&taken),
    }
    let lost = machines.names(|it| taken.contains(&it.place));
    let is_bank = |it: &Program| matches!(it.kind.habit, Habit::Busy | Habit::Quiet);
    let counted = banks.which(|it| is_bank(it) && !unreached.contains(&it.place));

    machines.network.cut_off(&unreached);
    let phases = Phases::begin();
    let quiet = async |sender| {
        sleep(SHORTEST_OUTAGE.mul_f64(rand::random())).await;
        running.pay_once(sender).await
    };
    let quiet = try_join_all(
        banks
            .which(|it| it.kind.habit == Habit::Quiet)
            .into_iter()
            .map(quiet),
    );
    let cores = async { anyhow::Ok(banks.cores_in(SHORTEST_OUTAGE).await) };
    let workers = async {
        running.until_answered(&counted, phases.failure).await?;
        let pay = async |sender| anyhow::Ok((sender, running.pay_once(sender).await?));
        try_join_all(banks.which(|it| !is_bank(it)).into_iter().map(pay)).await
    };
    let service = async {
        let destroyed = machines.names(|it| dark.contains(&it.place));
        machines.kill(&destroyed).await?;
        for name in destroyed {
            let (folder, gone) = (machines.office.node(&name), format!("{name}.lost"));
            fs::rename(folder.path(), machines.path(&gone))?;
        }
        for mishap in &arguments.with {
            mishap.inflict(machines).await?;
        }
        let (mut command, mut watch) = (None, None);
        if arguments.by_hand {
            sleep_until((phases.failure + ALARM).into()).await;
            let (report, watching) = operator::recover(arguments, machines, &phases).await?;
            (command, watch) = (Some(report), watching);
        }
        running.until_answered(&counted, phases.failure).await?;
        sleep(Duration::from_secs(arguments.afterwards.into())).await;
        if arguments.cut_off {
            machines.network.cut_off(&dark);
            phases.note("links mended");
            let is_spare = |it: &Status| it.role == Role::Spare && it.state == Readiness::Open;
            machines.until(&lost, is_spare).await?;
            phases.note("old replicas are spares");
            (running.until_answered(&banks.which(is_bank), phases.failure)).await?;
        }
        anyhow::Ok((command, watch.map(Watch::end)))
    };
    let (_, cores, workers, (command, activity)) =
        tokio::try_join!(quiet, cores, workers, service)?;
    Ok(Lived {
        phases,
        counted,
        cores,
        workers,
        command,
        activity,
        lost,
    })
}
