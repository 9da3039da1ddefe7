//! What to do with a file, given what the ledger holds of it. No I/O.
//!
//! The ledger is the record, and one rule covers every way in which a file comes back:
//!
//! - A row is skipped only if the ledger has its whole request, in its place in a *run*: the file's
//!   requests, in order, on one channel.
//! - Any other row that equals a settled payment refuses the file. So does being unable to tell.
//! - The next request takes the number after the last that was read on the [`SHARED`] channel.
//!
//! Without the last: two desks each find nothing of a file and its sorted copy, and both pay. Now
//! they take one number, the service refuses the second, and that desk reads again.

use std::collections::HashMap;

use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_trust::{Seqno, Time};

/// The place in [`Record::channels`] of the channel that all of a bank's files go on.
pub const SHARED: usize = 0;
/// The place of the channel that 0.3.0 took for this command: the one named, or the file's own.
pub const FORMER: usize = 1;

/// Equal rows have one value.
pub type Value = usize;

/// What the ledger holds of a file's rows.
#[derive(Default)]
pub struct Record {
    /// The channels on which the file may have a run.
    pub channels: Vec<Channel>,
    /// Their requests that hold any of its rows, oldest first.
    pub requests: Vec<Request>,
    /// The last payment of each value that settled on another channel.
    pub elsewhere: HashMap<Value, PaymentResult>,
    /// Five days before the ledger's time.
    pub since: Time,
}

#[derive(Clone)]
pub struct Channel {
    pub name: String,
    /// The number of its last request, read before any of the payments.
    pub last: u64,
    /// Whether it is named by this file's hash, and so carries no other.
    pub is_own: bool,
}

pub struct Request {
    pub channel: usize,
    pub sequence: u64,
    pub rows: Vec<(Value, PaymentResult)>,
    /// Whether it has no other rows than those.
    pub is_whole: bool,
}

/// The command's flags.
#[derive(Clone, Copy, Default)]
pub struct Asked {
    pub again: bool,
    pub sequence: Option<u64>,
}

pub struct Plan<'a> {
    /// The requests of the run in question that the ledger has.
    pub run: Vec<&'a Request>,
    pub step: Step,
}

#[derive(Debug, PartialEq)]
pub enum Step {
    /// Send whatever the run lacks, as the next requests on that channel.
    Send(usize),
    /// Use up the next number on the [`FORMER`] channel, where a request may still be on its way.
    VoidFormer,
    /// The whole file was sent.
    Sent,
    /// The run may be this file's, cut short, or that of another which began alike.
    Unfinished,
    /// These rows, by their places in the file, equal those settled payments.
    Settled(Vec<(usize, Seqno)>),
    /// No run of this file has the number that was given, and none can take it now.
    NumberGone,
}

/// `parts` are the file's rows, divided into requests.
pub fn plan<'a>(parts: &[Vec<Value>], record: &'a Record, asked: Asked) -> Plan<'a> {
    let mut runs = runs(parts, record);
    let is_next = |channel: usize| asked.sequence == Some(record.channels[channel].last + 1);
    let is_anew = asked.again && is_next(SHARED);
    let is_finished = |run: &[&Request]| run.len() == parts.len();
    let go_on = |run: Vec<&'a Request>, repeated: &[&Request]| {
        let start = run[0].seqno();
        let step = settled(parts, run.len(), record, |request, result| match request {
            Some(request) if run.iter().chain(repeated).any(|own| own.is(request)) => false,
            _ if asked.again => request.is_some() && result.seqno > start,
            _ => result.seqno > start || record.is_recent(result),
        });
        let step = step.unwrap_or(Step::Send(run[0].channel));
        Plan { run, step }
    };

    let numbered = (0..runs.len())
        .filter(|&at| {
            runs[at]
                .iter()
                .any(|it| Some(it.sequence) == asked.sequence)
        })
        // 0.3.0 refused `--again` with a number. Its run under that one is last month's rent.
        .filter(|&at| runs[at][0].channel == SHARED || !asked.again)
        .min_by_key(|&at| runs[at][0].channel);
    if let Some(at) = numbered {
        // Only `--again` can have begun a run after a finished one.
        let earlier = runs[..at].iter().filter(|run| is_finished(run));
        let repeated = Vec::from_iter(earlier.flatten().copied());
        return go_on(runs.swap_remove(at), &repeated);
    }

    let is_paid = |run: &[&Request]| is_finished(run) && run.iter().any(|it| it.moved_money());
    // 0.3.0 had a run of `--again` repeated with `--sequence` alone.
    let is_former_repeat = !asked.again
        && is_next(FORMER)
        && (runs.last()).is_some_and(|run| is_paid(run) && run[0].channel == FORMER);
    // Last week's file stays paid, although this week's began alike.
    let run = match runs.iter().rposition(|run| !asked.again && is_paid(run)) {
        Some(at) => runs.swap_remove(at),
        None => runs.pop().unwrap_or_default(),
    };
    let refusal = match run.last() {
        Some(last) if !is_finished(&run) => {
            let channel = &record.channels[last.channel];
            // A daily file whose first 8,192 rows never change looks like yesterday's, cut short.
            // Whatever follows the run on its channel may be the rest of yesterday's.
            let may_be_another = !channel.is_own && last.sequence != channel.last;
            let is_in_reach = match asked.again {
                true => last.channel == SHARED && !may_be_another,
                false => channel.is_own || record.is_recent(&run[0].rows[0].1),
            };
            if is_in_reach {
                let mut plan = go_on(run, &[]);
                if may_be_another && matches!(plan.step, Step::Send(_)) {
                    plan.step = Step::Unfinished;
                }
                return plan;
            }
            (!is_anew).then_some(Step::Unfinished)
        }
        Some(_) if !asked.again && !is_former_repeat => is_paid(&run).then_some(Step::Sent),
        Some(last) if asked.again && asked.sequence.is_some_and(|it| it < last.sequence) => {
            (!is_anew && last.channel == SHARED).then_some(Step::Sent)
        }
        _ => None,
    };
    if let Some(step) = refusal {
        return Plan { run, step };
    }

    let refusal = match asked.again {
        true => (asked.sequence.is_some() && !is_anew).then_some(Step::NumberGone),
        false if is_former_repeat => None,
        false => settled(parts, 0, record, |_, result| record.is_recent(result)),
    };
    let step = refusal.unwrap_or(if asked.again || !is_next(FORMER) {
        Step::Send(SHARED)
    } else if !is_next(SHARED) && record.channels[FORMER].last > 0 {
        Step::Send(FORMER)
    } else {
        // Either release may have printed this number, each for its own channel.
        Step::VoidFormer
    });
    let run = Vec::new();
    Plan { run, step }
}

/// Oldest first. Other files' requests may lie between those of a run.
pub fn runs<'a>(parts: &[Vec<Value>], record: &'a Record) -> Vec<Vec<&'a Request>> {
    let mut runs: Vec<Vec<&Request>> = Vec::new();
    for request in record.taken() {
        let open = runs
            .iter_mut()
            .rfind(|run| run[0].channel == request.channel);
        match open.filter(|run| parts.get(run.len()).is_some_and(|it| request.equals(it))) {
            Some(run) => run.push(request),
            None if request.equals(&parts[0]) => runs.push(vec![request]),
            None => {}
        }
    }
    runs
}

/// The refusal, if a row after the first `sent` parts equals a settled payment that `counts`.
fn settled(
    parts: &[Vec<Value>],
    sent: usize,
    record: &Record,
    counts: impl Fn(Option<&Request>, &PaymentResult) -> bool,
) -> Option<Step> {
    #[derive(Default)]
    struct Past {
        settled: Option<Seqno>,
        /// Of two equal rows one settled and one was rejected. That one is still due.
        due: usize,
        /// The first seqno of the last request that had such a row.
        due_since: Seqno,
    }
    let mut past = HashMap::<Value, Past>::new();
    for request in record.taken() {
        let counted = request
            .rows
            .iter()
            .filter(|it| counts(Some(request), &it.1));
        for (value, result) in counted {
            let past = past.entry(*value).or_default();
            if past.due_since != request.seqno() {
                (past.due, past.due_since) = (0, request.seqno());
            }
            match result.status {
                PaymentStatus::Settled => past.settled = Some(result.seqno),
                PaymentStatus::Rejected => past.due += usize::from(request.channel == SHARED),
            }
        }
    }
    for (value, result) in record.elsewhere.iter().filter(|it| counts(None, it.1)) {
        let past = past.entry(*value).or_default();
        past.settled = past.settled.max(Some(result.seqno));
        if result.seqno > past.due_since {
            past.due = 0;
        }
    }
    let mut copies = HashMap::<Value, usize>::new();
    for value in parts.iter().flatten().filter(|it| past.contains_key(it)) {
        *copies.entry(*value).or_default() += 1;
    }
    let rows = parts.iter().flatten().enumerate();
    let rest = rows.skip(parts[..sent].iter().map(Vec::len).sum());
    let found = Vec::from_iter(rest.filter_map(|(place, value)| {
        let past = past.get(value).filter(|past| copies[value] > past.due)?;
        Some((place, past.settled?))
    }));
    (!found.is_empty()).then_some(Step::Settled(found))
}

impl Record {
    /// A request after a channel's `last` may be read only in part. It also has the number that the
    /// plan will take, so the service will say whether it is this file's.
    fn taken(&self) -> impl Iterator<Item = &Request> {
        let is_taken =
            |it: &&Request| it.channel != SHARED || it.sequence <= self.channels[SHARED].last;
        self.requests.iter().filter(is_taken)
    }

    /// Payments from before the upgrade from 0.1.0 have no time, and may be a minute old.
    fn is_recent(&self, result: &PaymentResult) -> bool {
        result.time.is_none_or(|time| time >= self.since)
    }
}

impl Request {
    pub fn equals(&self, part: &[Value]) -> bool {
        self.is_whole && self.rows.iter().map(|(value, _)| value).eq(part)
    }

    pub fn seqno(&self) -> Seqno {
        self.rows[0].1.seqno
    }

    fn is(&self, other: &Self) -> bool {
        self.seqno() == other.seqno()
    }

    fn moved_money(&self) -> bool {
        (self.rows.iter()).any(|(_, result)| result.status == PaymentStatus::Settled)
    }
}

#[cfg(test)]
mod tests;
