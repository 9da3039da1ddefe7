//! What was acknowledged, and how long it took from when it was due.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use hdrhistogram::Histogram;
use kedge_trust::{Code, Seqno};
use serde::Serialize;

use super::audit::Checksum;

/// More requests than any disaster could lose.
const REMEMBERED: usize = 1 << 20;

/// Latencies by the second in which their requests were due. Every payment counts once, so a slow
/// batch weighs as much as the payments in it.
#[derive(Clone)]
pub struct Tally {
    start: Instant,
    start_unix: f64,
    seconds: Vec<Second>,
    last_acknowledgement: Instant,
    pub longest_silence: Duration,
    /// When that silence ended.
    pub resumed: Instant,
    /// Each bank's first acknowledgement since then, and its last.
    banks: BTreeMap<usize, Range<Instant>>,
    /// The banks that stopped for a person to decide, and why.
    pub halted: BTreeMap<usize, Code>,
    /// The last requests that were acknowledged.
    pub recent: VecDeque<Answer>,
    /// For each sender, when the latest of its answered requests was due.
    pub newest_due: BTreeMap<usize, Instant>,
    pub first_seqno: Seqno,
    pub checksum: Checksum,
    /// When each settled payment that [`is_sampled`] was acknowledged.
    pub samples: Vec<(Seqno, Instant)>,
}

/// A request's acknowledgement.
#[derive(Clone, Copy)]
pub struct Answer {
    pub sender: usize,
    pub due: Instant,
    pub at: Instant,
    /// The place of the first of its `count` payments.
    pub first: Seqno,
    pub count: u64,
}

#[derive(Clone)]
struct Second {
    microseconds: Histogram<u64>,
    acknowledged: u64,
}

/// The figures for a stretch of a run.
#[derive(Serialize)]
pub struct Figures {
    /// When the stretch began.
    pub unix_time: f64,
    /// Payments acknowledged within the stretch, for each of its seconds.
    pub payments_per_second: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    /// The p99 of the worst single second, which a spike at a snapshot would raise.
    pub worst_second_p99_ms: f64,
}

impl Tally {
    pub fn new(start: Instant) -> Self {
        Self {
            start,
            start_unix: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            seconds: Vec::new(),
            last_acknowledgement: start,
            longest_silence: Duration::ZERO,
            resumed: start,
            banks: BTreeMap::new(),
            halted: BTreeMap::new(),
            recent: VecDeque::new(),
            newest_due: BTreeMap::new(),
            first_seqno: Seqno(u64::MAX),
            checksum: Checksum::default(),
            samples: Vec::new(),
        }
    }

    pub fn record(&mut self, bank: usize, answer: Answer, payments: Checksum) {
        let (due, answered, first) = (answer.due, answer.at, answer.first);
        let latency = (answered - due).as_micros() as u64;
        let recorded = self
            .second(due)
            .microseconds
            .record_n(latency, payments.count);
        recorded.expect("the histogram grows to fit");
        self.second(answered).acknowledged += payments.count;
        let silence = answered - self.last_acknowledgement;
        if silence > self.longest_silence {
            (self.longest_silence, self.resumed) = (silence, answered);
            self.banks.clear();
        }
        self.banks.entry(bank).or_insert(answered..answered).end = answered;
        self.last_acknowledgement = self.last_acknowledgement.max(answered);
        self.checksum += payments;
        self.first_seqno = self.first_seqno.min(first);
        if self.recent.len() == REMEMBERED {
            self.recent.pop_front();
        }
        self.recent.push_back(answer);
        let newest = self.newest_due.entry(answer.sender).or_insert(due);
        *newest = due.max(*newest);
    }

    /// How many payments had been acknowledged by `instant` at seqnos after `kept`.
    pub fn acknowledged_beyond(&self, kept: Seqno, instant: Instant) -> u64 {
        let requests = self.recent.iter();
        let lost = requests.filter(|answer| answer.at < instant && answer.first > kept);
        lost.map(|answer| answer.count).sum()
    }

    pub fn banks_paying_after(&self, instant: Instant) -> usize {
        self.banks
            .values()
            .filter(|paid| paid.end > instant)
            .count()
    }

    /// When the last bank was first answered after the longest silence.
    pub fn all_resumed(&self) -> Instant {
        let firsts = self.banks.values().map(|paid| paid.start);
        firsts.max().unwrap_or(self.resumed)
    }

    fn second(&mut self, instant: Instant) -> &mut Second {
        let index = (instant - self.start).as_secs() as usize;
        while self.seconds.len() <= index {
            self.seconds.push(Second {
                microseconds: histogram(),
                acknowledged: 0,
            });
        }
        &mut self.seconds[index]
    }

    /// The figures for these seconds, counted from the start.
    pub fn figures(&self, stretch: Range<usize>) -> Figures {
        let seconds = self.seconds.iter().take(stretch.end).skip(stretch.start);
        let all = seconds
            .clone()
            .fold(histogram(), |all, second| all + &second.microseconds);
        let acknowledged: u64 = seconds.clone().map(|second| second.acknowledged).sum();
        let p99s = seconds.map(|second| quantile_ms(&second.microseconds, 0.99));
        Figures {
            unix_time: self.start_unix + stretch.start as f64,
            payments_per_second: acknowledged / stretch.len().max(1) as u64,
            p50_ms: quantile_ms(&all, 0.5),
            p99_ms: quantile_ms(&all, 0.99),
            p999_ms: quantile_ms(&all, 0.999),
            max_ms: quantile_ms(&all, 1.0),
            worst_second_p99_ms: p99s.fold(0.0, f64::max),
        }
    }

    /// The figures of every second of the run.
    pub fn timeline(&self) -> Vec<Figures> {
        (0..self.seconds.len())
            .map(|second| self.figures(second..second + 1))
            .collect()
    }
}

/// Whether a payment is one of those that are timed into their payees' feeds.
pub fn is_sampled(seqno: Seqno) -> bool {
    seqno.0.is_multiple_of(31)
}

pub fn histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two digits of precision are allowed")
}

pub fn quantile_ms(microseconds: &Histogram<u64>, quantile: f64) -> f64 {
    microseconds.value_at_quantile(quantile) as f64 / 1000.0
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} payments/s; p50 {:.1} ms, p99 {:.1}, p99.9 {:.1}, max {:.1}; worst second's p99 {:.1}",
            self.payments_per_second,
            self.p50_ms,
            self.p99_ms,
            self.p999_ms,
            self.max_ms,
            self.worst_second_p99_ms
        )
    }
}
