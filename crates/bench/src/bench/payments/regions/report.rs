//! The figures of a run, and of a series of them.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use kedge_client::wire::{Recovery, Status};
use kedge_trust::Time;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;

use super::super::tally::{Answer, Figures, Tally, histogram};
use super::Arguments;
use super::activity::{Activity, Stretch};
use super::banks::{Habit, Kind, Program};
use super::machines::Machines;
use super::operator::{FIRST_COMMAND, LAST_APPROVAL};
use super::run::Lived;

/// Latency is judged over the requests that fall due in each such stretch. It is normal while their p90
/// is at most half as much again as before the failure, plus the slack.
const WINDOW: Duration = Duration::from_millis(250);
const SLACK_MICROS: u64 = 10_000;
/// How long after the last bank's payment the figures of `after` begin.
const SETTLING: Duration = Duration::from_secs(2);
/// What an account takes on the wire at the least, with its balance.
const ACCOUNT_BYTES: f64 = 19.0;

/// What happened when, in seconds from the failure.
pub struct Phases {
    pub failure: Instant,
    failure_unix: f64,
    noted: Mutex<Vec<(String, f64)>>,
    /// The bytes that each keeper, and last the archive, sent during the dry run.
    pub fed: Mutex<Vec<u64>>,
}

#[derive(Serialize)]
pub struct Series {
    pub runs: Vec<Report>,
}

#[derive(Serialize)]
pub struct Report {
    pub before: Figures,
    /// The p50 and the p99 of reading a balance meanwhile.
    pub read_ms: [f64; 2],
    /// From the fault on, or after a disaster from 2 s after the last bank paid.
    pub after: Option<Figures>,
    /// Every second of the run.
    pub timeline: Vec<Figures>,
    /// The longest time since the fault in which nothing was acknowledged.
    pub longest_gap_seconds: f64,
    pub outage: Option<Outage>,
    pub payments_audited: u64,
}

/// Seconds count from the failure.
#[derive(Serialize)]
pub struct Outage {
    /// When the last bank that was not cut off had made a payment under the new identity.
    pub last_bank_seconds: f64,
    phases: Vec<(String, f64)>,
    recoveries: usize,
    /// How long the payment of a worker that had missed the whole outage took, by its kind.
    worker_seconds: Vec<(String, f64)>,
    /// The most cores that a bank of each kind kept busy in the first second.
    bank_cores: Vec<(String, f64)>,
    /// The report of the operator's command.
    command: Option<Value>,
    /// The least time in which an empty machine's link can bring the state.
    floor_seconds: Option<f64>,
    /// What the empty machines did.
    machines: Vec<Stretch>,
    /// What each keeper, and last the archive, sent during the dry run.
    fed_bytes: Vec<u64>,
    #[serde(skip)]
    failure: Instant,
}

impl Phases {
    pub fn begin() -> Self {
        Self {
            failure: Instant::now(),
            failure_unix: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            noted: Mutex::default(),
            fed: Mutex::default(),
        }
    }

    pub fn note(&self, what: &str) {
        (self.noted.lock()).push((what.into(), self.failure.elapsed().as_secs_f64()));
    }

    pub fn note_openings(&self, role: &str, statuses: &[Status]) {
        let times = statuses.iter().filter_map(|it| it.open_since);
        let (first, last) = (times.clone().reduce(f64::min), times.reduce(f64::max));
        for (which, time) in [("first", first), ("last", last)] {
            let phase = time.map(|it| (format!("{which} {role} open"), it - self.failure_unix));
            self.noted.lock().extend(phase);
        }
    }

    /// What the nodes logged in the first `seconds`.
    pub fn logs(&self, machines: &Machines, seconds: f64) -> anyhow::Result<String> {
        let mut lines = Vec::new();
        for name in machines.names(|_| true) {
            let log = self.log_of(machines, &name)?.into_iter();
            let log = log.filter(|(time, _)| (0.0..seconds).contains(time));
            lines.extend(log.map(|(time, said)| format!("{time:7.3} {name:9}{said}")));
        }
        lines.sort();
        Ok(lines.join("\n"))
    }

    /// Each line that a node has logged, with its time.
    fn log_of(&self, machines: &Machines, name: &str) -> anyhow::Result<Vec<(f64, String)>> {
        let log = std::fs::read_to_string(machines.path(&format!("logs/{name}.log")))?;
        Ok(Vec::from_iter(log.lines().filter_map(|line| {
            let (time, said) = line.split_once(' ')?;
            let time = time.parse::<Time>().ok()?.millis() as f64 / 1000.0;
            Some((time - self.failure_unix, said.to_owned()))
        })))
    }
}

impl Outage {
    /// The payments from `calm` until the failure say what latency is normal.
    pub fn new(
        lived: &Lived,
        tally: &Tally,
        programs: &[Program],
        recoveries: &[Recovery],
        calm: Instant,
    ) -> anyhow::Result<Self> {
        let (failure, kept) = (lived.phases.failure, recoveries[0].last);
        let since = |at: Instant| (at - failure).as_secs_f64();
        let pays = |sender: usize| {
            let mut answers = tally.recent.iter();
            let first = answers.find(|it| it.sender == sender && it.first > kept);
            first.map(|it| since(it.at))
        };
        let paid = lived.counted.iter().map(|&it| Some((it, pays(it)?)));
        let paid: Vec<_> = Option::from_iter(paid).context("a bank has not paid since")?;
        let times = paid.iter().map(|(_, seconds)| *seconds);
        let is_bank = |it: &usize| matches!(programs[*it].kind.habit, Habit::Busy | Habit::Quiet);
        let cut_off = (0..programs.len()).filter(|it| is_bank(it) && !lived.counted.contains(it));
        let answers = (tally.recent.iter()).filter(|it| lived.counted.contains(&it.sender));
        let in_flight = answers.clone().filter(|it| it.due < failure);

        let mut phases = lived.phases.noted.lock().clone();
        let last = |(kind, seconds)| (format!("last {kind} bank pays"), seconds);
        phases.extend(most_by_kind(programs, paid.iter().copied()).map(last));
        for (what, seconds) in [
            ("first bank pays", times.clone().reduce(f64::min)),
            (
                "all in flight answered",
                in_flight.map(|it| it.at).max().map(since),
            ),
            (
                "latency normal",
                Some(normal_after(answers, calm, failure).as_secs_f64()),
            ),
            (
                "last cut-off bank pays",
                cut_off.filter_map(pays).reduce(f64::max),
            ),
        ] {
            phases.extend(seconds.map(|seconds| (what.to_owned(), seconds)));
        }
        phases.sort_by(|a, b| a.1.total_cmp(&b.1));
        let workers = (lived.workers.iter()).map(|(it, took)| (*it, took.as_secs_f64()));
        let cores = (lived.cores.iter().copied().enumerate()).filter(|(it, _)| is_bank(it));
        Ok(Self {
            last_bank_seconds: times.fold(0.0, f64::max),
            phases,
            recoveries: recoveries.len(),
            worker_seconds: most_by_kind(programs, workers).collect(),
            bank_cores: most_by_kind(programs, cores).collect(),
            command: lived.command.clone(),
            floor_seconds: None,
            machines: Vec::new(),
            fed_bytes: lived.phases.fed.lock().clone(),
            failure,
        })
    }

    /// `opened` has the Unix time at which each machine opened.
    pub fn describe_machines(
        &mut self,
        arguments: &Arguments,
        machines: &Machines,
        phases: &Phases,
        (activity, opened): (&Activity, &BTreeMap<String, Option<f64>>),
    ) -> anyhow::Result<()> {
        let state = arguments.traffic.accounts as f64 * ACCOUNT_BYTES;
        self.floor_seconds = arguments.link().map(|link| state / link);
        let at = |seconds: f64| self.failure + Duration::from_secs_f64(seconds.max(0.0));
        let began = |phase| Some(at(self.last_bank_seconds - self.since(phase)?));
        let (first, approval) = (began(FIRST_COMMAND).zip(began(LAST_APPROVAL)))
            .context("no operator recovered the service")?;
        let restored = |name: &str| {
            let log = phases.log_of(machines, name).ok()?;
            let (seconds, _) = log.iter().rfind(|it| it.1.contains("restored seqno"))?;
            Some(at(*seconds))
        };
        let open = |name: &str| Some(at((*opened.get(name)?)? - phases.failure_unix));
        let paid = at(self.last_bank_seconds);
        let stretches = [
            activity.stretch("from the first command to a state", first, restored),
            activity.stretch("from the last approval to the opening", approval, open),
            activity.stretch("2 s after the last bank paid", paid, |_| {
                Some(paid + SETTLING)
            }),
        ];
        self.machines = stretches.into_iter().flatten().collect();
        Ok(())
    }

    pub fn settled_at(&self) -> Instant {
        self.failure + Duration::from_secs_f64(self.last_bank_seconds) + SETTLING
    }

    /// From a phase, if the run had it, to the last bank's payment.
    fn since(&self, phase: &str) -> Option<f64> {
        let (_, seconds) = self.phases.iter().find(|(name, _)| name == phase)?;
        Some(self.last_bank_seconds - seconds)
    }
}

fn most_by_kind(
    programs: &[Program],
    values: impl Iterator<Item = (usize, f64)>,
) -> impl Iterator<Item = (String, f64)> {
    let mut most = BTreeMap::<Kind, f64>::new();
    for (program, value) in values {
        let so_far = most.entry(programs[program].kind).or_default();
        *so_far = so_far.max(value);
    }
    most.into_iter()
        .map(|(kind, most)| (kind.to_string(), most))
}

/// The start of the first second after the failure in which latency was normal throughout.
fn normal_after<'a>(
    answers: impl Iterator<Item = &'a Answer>,
    calm: Instant,
    failure: Instant,
) -> Duration {
    let (mut before, mut windows) = (histogram(), Vec::new());
    for answer in answers.filter(|it| it.due >= failure || it.due >= calm && it.at < failure) {
        let window = answer.due.checked_duration_since(failure).map(|since| {
            let window = since.div_duration_f64(WINDOW) as usize;
            windows.resize_with(windows.len().max(window + 1), histogram);
            window
        });
        *window.map_or(&mut before, |it| &mut windows[it]) +=
            (answer.at - answer.due).as_micros() as u64;
    }
    let bound = before.value_at_quantile(0.9) * 3 / 2 + SLACK_MICROS;
    let mut seconds = windows.windows(Duration::from_secs(1).div_duration_f64(WINDOW) as usize);
    let first = seconds.position(|all| all.iter().all(|it| it.value_at_quantile(0.9) <= bound));
    WINDOW * first.unwrap_or(windows.len()) as u32
}

fn listed<N: Display>(values: impl IntoIterator<Item = (N, f64)>) -> String {
    let each = values.into_iter();
    Vec::from_iter(each.map(|(name, value)| format!("{name} {value:.2}"))).join(", ")
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99] = self.read_ms;
        writeln!(f, "before: {}", self.before)?;
        writeln!(f, "a read: p50 {p50:.1} ms, p99 {p99:.1}")?;
        if let Some(outage) = &self.outage {
            for (what, seconds) in &outage.phases {
                writeln!(f, "{seconds:7.3} s  {what}")?;
            }
            if let Some(steps) = outage
                .command
                .as_ref()
                .and_then(|it| it["steps"].as_array())
            {
                let steps = steps
                    .iter()
                    .filter_map(|it| it["name"].as_str().zip(it["seconds"].as_f64()));
                writeln!(f, "the command's steps, s: {}", listed(steps))?;
            }
            for stretch in &outage.machines {
                writeln!(f, "{stretch}")?;
            }
            if !outage.machines.is_empty() {
                let each = outage
                    .fed_bytes
                    .iter()
                    .map(|it| (it / 1_000_000).to_string());
                let each = Vec::from_iter(each).join(" ");
                writeln!(
                    f,
                    "each keeper, and the archive, sent in the dry run, MB: {each}"
                )?;
            }
            if !outage.worker_seconds.is_empty() {
                writeln!(
                    f,
                    "a worker's next payment, s: {}",
                    listed(outage.worker_seconds.clone())
                )?;
            }
            writeln!(
                f,
                "a bank's cores in the outage: {}",
                listed(outage.bank_cores.clone())
            )?;
            writeln!(f, "recoveries: {}", outage.recoveries)?;
        }
        if let Some(after) = &self.after {
            writeln!(
                f,
                "after: {after}\nlongest gap: {:.3} s",
                self.longest_gap_seconds
            )?;
        }
        writeln!(f, "audited: {} payments", self.payments_audited)
    }
}

impl Display for Series {
    /// Each figure of every run, in order of size.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line = |what: &str, decimals: usize, of: &dyn Fn(&Report) -> Option<f64>| {
            let mut values = Vec::from_iter(self.runs.iter().filter_map(of));
            values.sort_by(f64::total_cmp);
            let values = Vec::from_iter(values.iter().map(|it| format!("{it:.decimals$}")));
            match values.is_empty() {
                true => Ok(()),
                false => writeln!(f, "{what}: {}", values.join(" ")),
            }
        };
        if self.runs.iter().all(|it| it.outage.is_none()) {
            line("payments/s", 0, &|it| {
                Some(it.before.payments_per_second as f64)
            })?;
            line("a payment's p50, ms", 1, &|it| Some(it.before.p50_ms))?;
            line("its p99", 1, &|it| Some(it.before.p99_ms))?;
            line("a read's p50", 1, &|it| Some(it.read_ms[0]))?;
            line("p50 with the fault", 1, &|it| {
                Some(it.after.as_ref()?.p50_ms)
            })?;
            line("p99 with the fault", 1, &|it| {
                Some(it.after.as_ref()?.p99_ms)
            })?;
            line("longest gap, s", 3, &|it| {
                it.after.as_ref().and(Some(it.longest_gap_seconds))
            })?;
        }
        line("from the failure to the last bank, s", 2, &|it| {
            let unattended = it.outage.as_ref().filter(|it| it.command.is_none());
            Some(unattended?.last_bank_seconds)
        })?;
        line("the least in which a link brings the state, s", 2, &|it| {
            it.outage.as_ref()?.floor_seconds
        })?;
        for phase in [FIRST_COMMAND, LAST_APPROVAL, "first replica open"] {
            let what = format!("from the {phase} to the last bank, s");
            line(&what, 2, &|it| it.outage.as_ref()?.since(phase))?;
        }
        line("from then to normal latency, s", 2, &|it| {
            Some((-it.outage.as_ref()?.since("latency normal")?).max(0.0))
        })?;
        let audited: u64 = self.runs.iter().map(|it| it.payments_audited).sum();
        write!(
            f,
            "{audited} payments are each in the ledger once, as answered; no bank halted"
        )
    }
}
