//! Where the time of a recovery's new machines goes, seen from outside their processes.
//!
//! Each machine is looked at every [`INTERVAL`], and that stretch is put down to the first [`Doing`]
//! that fits.

use std::fmt::{self, Display};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use serde::Serialize;

use super::super::usage;
use super::machines::Machines;
use super::network::Counter;

const INTERVAL: Duration = Duration::from_millis(50);
/// Stands in for the cap of a link that has none.
const USUAL_LINK: f64 = 125e6;

#[derive(Clone, Copy, PartialEq)]
enum Doing {
    /// Its link brings half of what it can, or more.
    Receiving,
    /// It keeps half a core busy, or more.
    Computing,
    /// One of its threads waits for the disk.
    OnDisk,
    Waiting,
}

/// One stretch of one machine.
#[derive(Clone, Copy)]
struct Sample {
    end: Instant,
    seconds: f64,
    doing: Doing,
    processor_seconds: f64,
    bytes: u64,
    resident_mib: u64,
}

pub struct Watch {
    stop: mpsc::Sender<()>,
    watchers: JoinHandle<Activity>,
}

/// Each machine's name and samples.
pub struct Activity(Vec<(String, Vec<Sample>)>);

/// One phase of all machines. The last three figures are medians.
#[derive(Serialize)]
pub struct Stretch {
    name: &'static str,
    /// Seconds from the phase's start until half had finished, 90%, and all.
    finished: [f64; 3],
    last: String,
    /// Percent of their time until each had finished: receiving, computing, on disk and waiting.
    doing: [f64; 4],
    processor_seconds: f64,
    received_bytes: f64,
    peak_mib: f64,
}

impl Watch {
    /// `link` is the bytes a second of each link, if they are capped.
    pub fn begin(machines: &Machines<'_>, names: &[String], link: Option<f64>) -> Self {
        let chosen = machines.all.iter().filter(|it| names.contains(&it.name));
        let each = chosen.filter_map(|machine| {
            let received = machines.network.received(machine.place);
            Some((machine.name.clone(), machine.pid()?, received))
        });
        let (each, (stop, stopped)) = (Vec::from_iter(each), mpsc::channel());
        let watchers = thread::spawn(move || {
            let read = |(_, pid, received): &(_, u32, Counter)| {
                let processor = usage::seconds_of(*pid).unwrap_or_default();
                (Instant::now(), processor, received.get())
            };
            let mut before = Vec::from_iter(each.iter().map(read));
            let mut all = Vec::from_iter(each.iter().map(|it| (it.0.clone(), Vec::new())));
            while stopped.recv_timeout(INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                for ((machine, before), (_, samples)) in each.iter().zip(&mut before).zip(&mut all)
                {
                    let now = read(machine);
                    let then = std::mem::replace(before, now);
                    samples.push(Sample::between(then, now, machine.1, link));
                }
            }
            Activity(all)
        });
        Self { stop, watchers }
    }

    pub fn end(self) -> Activity {
        drop(self.stop);
        self.watchers.join().expect("it does not panic")
    }
}

impl Sample {
    fn between(
        then: (Instant, f64, u64),
        now: (Instant, f64, u64),
        pid: u32,
        link: Option<f64>,
    ) -> Self {
        let seconds = (now.0 - then.0).as_secs_f64();
        let (processor_seconds, bytes) = (now.1 - then.1, now.2 - then.2);
        let doing = if bytes as f64 >= link.unwrap_or(USUAL_LINK) * seconds / 2.0 {
            Doing::Receiving
        } else if processor_seconds >= seconds / 2.0 {
            Doing::Computing
        } else if usage::waits_for_disk(pid) {
            Doing::OnDisk
        } else {
            Doing::Waiting
        };
        Self {
            end: now.0,
            seconds,
            doing,
            processor_seconds,
            bytes,
            resident_mib: usage::resident_mib(pid).unwrap_or_default(),
        }
    }
}

impl Activity {
    /// The phase that began at `start`, of the machines for which it has an `end`.
    pub fn stretch(
        &self,
        name: &'static str,
        start: Instant,
        end: impl Fn(&str) -> Option<Instant>,
    ) -> Option<Stretch> {
        let mut each = Vec::from_iter(self.0.iter().filter_map(|(machine, samples)| {
            let end = end(machine).filter(|end| *end >= start)?;
            let is_within = |it: &&Sample| (start..end + INTERVAL).contains(&it.end);
            Some((
                end,
                machine,
                Vec::from_iter(samples.iter().filter(is_within)),
            ))
        }));
        each.sort_by_key(|(end, ..)| *end);
        let last = each.last()?.1.clone();
        let rank = |share: f64| (each.len() as f64 * share).round() as usize - 1;
        let median = |of: &dyn Fn(&[&Sample]) -> f64| {
            let mut values = Vec::from_iter(each.iter().map(|(.., samples)| of(samples)));
            values.sort_by(f64::total_cmp);
            values[rank(0.5)]
        };
        let total = |of: &dyn Fn(&Sample) -> f64| {
            let all = each.iter().flat_map(|(.., samples)| samples);
            all.map(|it| of(it)).sum::<f64>()
        };
        let percent = |doing| {
            let spent = total(&|it| f64::from(it.doing == doing) * it.seconds);
            100.0 * spent / total(&|it| it.seconds).max(f64::EPSILON)
        };
        use Doing::*;
        Some(Stretch {
            name,
            finished: [0.5, 0.9, 1.0].map(|share| (each[rank(share)].0 - start).as_secs_f64()),
            last,
            doing: [Receiving, Computing, OnDisk, Waiting].map(percent),
            processor_seconds: median(&|all| all.iter().map(|it| it.processor_seconds).sum()),
            received_bytes: median(&|all| all.iter().map(|it| it.bytes as f64).sum()),
            peak_mib: median(&|all| all.iter().map(|it| it.resident_mib).max().unwrap_or(0) as f64),
        })
    }
}

impl Display for Stretch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ([half, most, all], [receiving, computing, disk, waiting]) =
            (self.finished, self.doing);
        write!(
            f,
            "{}: half {half:.2} s, 90% {most:.2}, last {all:.2} ({}); receiving {receiving:.0}%, \
             computing {computing:.0}%, on disk {disk:.0}%, waiting {waiting:.0}%; each {:.0} MB, \
             {:.1} processor s, at most {:.0} MiB",
            self.name,
            self.last,
            self.received_bytes / 1e6,
            self.processor_seconds,
            self.peak_mib
        )
    }
}
