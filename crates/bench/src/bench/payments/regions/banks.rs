//! The banks' programs. Each has its own copy of the first certificate, and the replicas' URLs, and is
//! never told anything else.

use std::fmt;

use kedge_client::Client;
use kedge_commands::client::connection::from_folder;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Runtime};

use super::super::python::{PYTHON_THREADS, Python, RUST_SHARES};
use super::super::sender::{Sender, Way};
use super::super::{Traffic, usage};
use super::machines::Machines;
use super::network::Place;
use super::{LONGEST_WAIT, places};
use crate::synth::workload::{BANKS, bank_name};

/// A busy bank's requests in flight.
const IN_FLIGHT: u16 = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Habit {
    /// It has a share of the traffic.
    Busy,
    /// It pays as the run begins, and once more in the outage.
    Quiet,
    /// A further worker of a bank. It pays as the run begins, and once more when the outage is over.
    Idle,
    /// The same, but it makes no call until then.
    New,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    pub habit: Habit,
    pub is_python: bool,
}

pub struct Program {
    pub kind: Kind,
    pub place: Place,
    thread: Option<Runtime>,
    pid: Option<u32>,
}

/// Ten busy banks and four quiet ones, of which two each use Python, and then the further workers. Or
/// else only 14 busy banks in Rust.
fn cast(only_rust: bool) -> Vec<(Kind, Place)> {
    let counts: &[_] = match only_rust {
        true => &[(Habit::Busy, BANKS, 0)],
        false => &[
            (Habit::Busy, 8, 2),
            (Habit::Quiet, 2, 2),
            (Habit::Idle, 1, 1),
            (Habit::New, 1, 1),
        ],
    };
    let mut cast = Vec::new();
    for &(habit, rust, python) in counts {
        for (is_python, count) in [(false, rust), (true, python)] {
            cast.extend((0..count).map(|number| match number {
                1 => (Kind { habit, is_python }, places::UNLUCKY_BANKS),
                _ => (Kind { habit, is_python }, places::BANKS),
            }));
        }
    }
    cast
}

/// Starts the programs, which call nobody yet. Both lists are in one order.
pub async fn start(
    machines: &Machines<'_>,
    traffic: &Traffic,
    only_rust: bool,
) -> anyhow::Result<(Vec<Program>, Vec<Sender>)> {
    let (mut programs, mut senders) = (Vec::new(), Vec::new());
    for (number, (kind, place)) in cast(only_rust).into_iter().enumerate() {
        let bank = number % BANKS;
        let settings = from_folder(&machines.office, Some(&bank_name(bank)))?;
        let own = format!("program{number}");
        let mut settings = crate::own_copy::settings(settings, &machines.path("banks"), &own)?;
        (settings.patience, settings.follower) = (LONGEST_WAIT, traffic.spread.then_some(bank));
        let mut thread = Builder::new_multi_thread();
        thread.on_thread_start(machines.network.door(place));
        let thread = thread.worker_threads(1).enable_all().build()?;
        let handle = thread.handle().clone();
        let program = programs.push_mut(Program {
            kind,
            place,
            thread: Some(thread),
            pid: None,
        });
        let in_flight = usize::from(traffic.channels.unwrap_or(match kind.is_python {
            true => PYTHON_THREADS,
            false if traffic.peak => 1,
            false => IN_FLIGHT,
        }));
        let way = if kind.is_python {
            let python = handle.spawn(Python::start(settings, in_flight)).await??;
            program.pid = python.pid();
            Way::Python(python.into())
        } else if traffic.batcher && kind.habit == Habit::Busy {
            let batcher = async move { Client::new(settings)?.batcher(&own).await };
            Way::Batcher(handle.spawn(batcher).await??)
        } else {
            let client = Client::new(settings)?;
            let open = |channel| client.channel_after(&format!("{own}-{channel}"), 0);
            Way::of(&client, traffic.ids, (0..in_flight).map(open))
        };
        let sender = senders.push_mut(Sender::new(bank, &handle, traffic.ids, in_flight, way));
        sender.shares = match kind.habit {
            Habit::Busy if kind.is_python || only_rust => 1,
            Habit::Busy => RUST_SHARES,
            _ => 0,
        };
    }
    Ok((programs, senders))
}

impl Program {
    /// Its processor time so far, in seconds.
    pub async fn processor_seconds(&self) -> f64 {
        if let Some(pid) = self.pid {
            return usage::seconds_of(pid).unwrap_or_default();
        }
        let thread = self.thread.as_ref().expect("it is there until the drop");
        let used = thread.spawn(async { clock_gettime(ClockId::ThreadCPUTime) });
        (used.await).map_or(0.0, |used| used.tv_sec as f64 + used.tv_nsec as f64 / 1e9)
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        if let Some(thread) = self.thread.take() {
            kedge_api::end_in_background(thread);
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let habit = match self.habit {
            Habit::Busy => "busy",
            Habit::Quiet => "quiet",
            Habit::Idle => "idle",
            Habit::New => "new",
        };
        let language = if self.is_python { "Python" } else { "Rust" };
        write!(f, "{habit} {language}")
    }
}
