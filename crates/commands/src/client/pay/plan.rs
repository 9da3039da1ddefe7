//! What to do with a file, given what the ledger holds of it. No I/O.
//!
//! The ledger is the record, and one rule covers every way in which a file comes back:
//!
//! - A row is skipped only if the ledger has its whole request, in its place in a *run*: the file's
//!   requests, in order, on one channel. Unless one request is the whole of a file that is paid for
//!   the first time, each follows a [label](super::label) that names its run.
//! - Any other row that equals a settled payment refuses the file. So does being unable to tell.
//! - The next request takes the number after the last that was read on the [`SHARED`] channel.
//!
//! Without the last: two desks each find nothing of a file and its sorted copy, and both pay. Now
//! they take one number, the service refuses the second, and that desk reads again.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_trust::{Seqno, Time};

use super::label::Label;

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
    /// The labels of any of its requests' rows, by their numbers on the shared channel.
    pub labels: BTreeMap<u64, (Label, PaymentResult)>,
    /// What could not be read, and may hold something of the above.
    pub unread: Vec<RangeInclusive<Seqno>>,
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
    pub holds: Holds,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Holds {
    AnyFile,
    /// It is named by the hash of this file, or of a copy that was saved otherwise.
    ThisFile,
    /// It is that of a file that was cut short, and began as this one does.
    OneAlike,
}

pub struct Request {
    pub channel: usize,
    pub sequence: u64,
    pub rows: Vec<(Value, PaymentResult)>,
    /// Whether it has no other rows than those.
    pub is_whole: bool,
    /// Its run, of whichever file, if it has one and it matters.
    pub run: Option<u64>,
}

/// The command's flags.
#[derive(Clone, Copy, Default)]
pub struct Asked {
    /// Whether the file is due once more. With a request's number, 0.3.0 knew no such flag.
    pub again: bool,
    /// Whether the flag was given all the same, so that the number can only be 0.3.0's.
    pub is_former: bool,
    /// Whether this command has got a request in. Nobody pays the rest of a file that is still going.
    pub is_under_way: bool,
    /// The number, if it is one that a labelled run of this file may have.
    pub run: Option<u64>,
    /// Any other: that of a request.
    pub sequence: Option<u64>,
}

/// What the ledger has of one sending of the file.
#[derive(Default)]
pub struct Run<'a> {
    /// As its labels give it.
    pub number: Option<u64>,
    pub requests: Vec<&'a Request>,
}

pub struct Plan<'a> {
    /// The run in question.
    pub run: Run<'a>,
    pub step: Step,
}

#[derive(Debug, PartialEq)]
pub enum Step {
    /// Send whatever the run lacks, as the next requests on that channel.
    Send(usize),
    /// The same on the shared channel, with a label before each.
    SendLabelled,
    /// Use up the next number on the [`FORMER`] channel, where a request may still be on its way.
    VoidFormer,
    /// The whole file was sent.
    Sent,
    /// It was paid once, but each of its rows was rejected when it was last sent.
    RejectedSince,
    /// The run was cut short, and may not be the one that this command means.
    Unfinished,
    /// These rows, by their places in the file, equal those settled payments.
    Settled(Vec<(usize, Seqno)>),
    /// Those transactions cannot be read, and may hold some of the rows.
    Unread(RangeInclusive<Seqno>),
}

/// `parts` are the file's rows, divided into requests.
pub fn plan<'a>(parts: &[Vec<Value>], record: &'a Record, asked: Asked) -> Plan<'a> {
    let Plan { run, step } = plan_by_what_was_read(parts, record, asked);
    let is_sending = matches!(step, Step::Send(_) | Step::SendLabelled);
    if !is_sending || run.requests.len() == parts.len() || (asked.again && !asked.has_number()) {
        return Plan { run, step };
    }
    // What came before a run began was weighed then.
    let mut labels = record.labels.values();
    let first = labels.find(|(label, _)| Some(label.run) == run.number && label.part == Some(0));
    let begun = match run.requests.first() {
        Some(request) => Some(request.seqno()),
        None => first
            .filter(|_| asked.again)
            .map(|(_, result)| result.seqno),
    };
    let unread = record.unread.iter().find(|it| Some(*it.end()) > begun);
    let step = unread.cloned().map_or(step, Step::Unread);
    Plan { run, step }
}

fn plan_by_what_was_read<'a>(parts: &[Vec<Value>], record: &'a Record, asked: Asked) -> Plan<'a> {
    let (mut runs, number) = (runs(parts, record), asked.run);
    let is_next = |channel: usize| asked.sequence == Some(record.channels[channel].last + 1);
    let is_finished = |run: &Run| run.requests.len() == parts.len();
    let go_on = |run: Run<'a>, repeated: &[&Request]| {
        let (sent, first) = (&run.requests, run.requests[0]);
        let step = settled(parts, sent.len(), record, |request, result| match request {
            _ if asked.again && asked.is_under_way => false,
            Some(request) if sent.iter().chain(repeated).any(|own| own.is(request)) => false,
            Some(request) if asked.again => {
                let label = record.label_of(parts, request);
                result.seqno > first.seqno() && label.is_none_or(|it| it.part.is_none())
            }
            None if asked.again => false,
            _ => result.seqno > first.seqno() || record.is_recent(result),
        });
        let send = (run.number).map_or(Step::Send(first.channel), |_| Step::SendLabelled);
        let step = step.unwrap_or(send);
        Plan { run, step }
    };

    let numbered = (0..runs.len())
        .filter(|&at| match runs[at].number {
            Some(own) => number == Some(own),
            None if asked.is_former && runs[at].requests[0].channel == SHARED => false,
            None => (runs[at].requests.iter()).any(|it| Some(it.sequence) == asked.sequence),
        })
        .min_by_key(|&at| runs[at].requests[0].channel);
    if let Some(at) = numbered {
        // Only `--again` can have begun a run after a finished one.
        let earlier = runs[..at].iter().filter(|run| is_finished(run));
        let repeated = Vec::from_iter(earlier.flat_map(|run| &run.requests).copied());
        return go_on(runs.swap_remove(at), &repeated);
    }

    let anew = |step| Plan {
        run: Run {
            number,
            requests: Vec::new(),
        },
        step,
    };
    if asked.again {
        return match runs.pop().filter(|run| !is_finished(run)) {
            // It may be yesterday's, or another desk's. Finishing it would not pay this one.
            Some(run) if number.is_none() => Plan {
                run,
                step: Step::Unfinished,
            },
            _ => anew(Step::SendLabelled),
        };
    }

    let is_paid = |run: &Run| is_finished(run) && run.requests.iter().any(|it| it.moved_money());
    // 0.3.0 had a run of `--again` repeated with `--sequence` alone.
    let is_former_repeat = is_next(FORMER)
        && (runs.last()).is_some_and(|run| is_paid(run) && run.requests[0].channel == FORMER);
    if !is_former_repeat && let Some(at) = runs.iter().rposition(is_paid) {
        // Last month's results would hide that this month's run of `--again` was cut short.
        let is_open = |run: &mut Run| {
            let holds = record.channels[run.requests[0].channel].holds;
            !is_finished(run) && (run.number.is_some() || holds == Holds::ThisFile)
        };
        let (run, step) = match runs.pop_if(is_open) {
            Some(run) => (run, Step::Unfinished),
            // This week's wages are rejected, and last week's results would call them settled.
            None if settled(parts, 0, record, |_, _| true).is_none() => {
                (Run::default(), Step::RejectedSince)
            }
            None => (runs.swap_remove(at), Step::Sent),
        };
        return Plan { run, step };
    }
    if let Some(run) = runs.pop().filter(|run| !is_finished(run)) {
        let first = run.requests[0];
        // Last week's equal file is another. So may be one that 0.3.0 sent on a named channel.
        let is_this_one = record.channels[first.channel].holds == Holds::ThisFile
            || (run.number.is_some() && record.is_recent(&first.rows[0].1));
        let mut plan = go_on(run, &[]);
        if !is_this_one && !matches!(plan.step, Step::Settled(_)) {
            plan.step = Step::Unfinished;
        }
        return plan;
    }

    let is_recent = |_: Option<&Request>, result: &PaymentResult| record.is_recent(result);
    let refusal = settled(parts, 0, record, is_recent).filter(|_| !is_former_repeat);
    let follows_label = record.labels.contains_key(&record.channels[SHARED].last);
    anew(refusal.unwrap_or(match is_next(FORMER) {
        false if parts.len() > 1 || follows_label => Step::SendLabelled,
        false => Step::Send(SHARED),
        true if !is_next(SHARED) && record.channels[FORMER].last > 0 => Step::Send(FORMER),
        // Either release may have printed this number, each for its own channel.
        true => Step::VoidFormer,
    }))
}

/// Oldest first. Other files' requests may lie between those of a run.
pub fn runs<'a>(parts: &[Vec<Value>], record: &'a Record) -> Vec<Run<'a>> {
    let mut runs: Vec<Run> = Vec::new();
    for request in record.taken() {
        let label = record.label_of(parts, request);
        let number = label.map(|it| it.run);
        let is_part = |at: usize| match label {
            Some(label) => label.part == Some(at),
            None => parts.get(at).is_some_and(|it| request.equals(it)),
        };
        let is_its =
            |run: &&mut Run| (run.number, run.requests[0].channel) == (number, request.channel);
        match runs.iter_mut().rfind(is_its) {
            Some(run) if is_part(run.requests.len()) => run.requests.push(request),
            _ if is_part(0) => runs.push(Run {
                number,
                requests: vec![request],
            }),
            _ => {}
        }
    }
    // With no label, a request on the shared channel was a whole file, and is no other's beginning.
    runs.retain(|run| {
        run.number.is_some()
            || run.requests[0].channel != SHARED
            || run.requests.len() == parts.len()
    });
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
        /// Where the last run that had such a row first had one, and its number.
        due_since: Seqno,
        run: Option<u64>,
    }
    let mut past = HashMap::<Value, Past>::new();
    for request in record.taken() {
        let counted = request
            .rows
            .iter()
            .filter(|it| counts(Some(request), &it.1));
        for (value, result) in counted {
            let past = past.entry(*value).or_default();
            let is_same_run = request.run.is_some() && request.run == past.run;
            if past.due_since != request.seqno() && !is_same_run {
                (past.due, past.due_since, past.run) = (0, request.seqno(), request.run);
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
        let (past, left) = (past.get(value)?, copies.get_mut(value)?);
        // Those that are named get taken out of the file, so as many as are due must stay.
        *left = left.checked_sub(1).filter(|left| *left >= past.due)?;
        Some((place, past.settled?))
    }));
    (!found.is_empty()).then_some(Step::Settled(found))
}

impl Channel {
    /// Whether anything says that 0.3.0 sent this very file on it.
    pub fn may_have_old_run(&self, asked: Asked) -> bool {
        self.last > 0 && (self.holds != Holds::AnyFile || asked.sequence.is_some())
    }
}

impl Asked {
    /// `is_run` says whether a labelled run of this file may have the number. With any other, such
    /// as one that is mistyped, nothing is paid once more unless 0.3.0 had begun to.
    pub fn new(again: bool, number: Option<u64>, is_run: bool) -> Self {
        let sequence = number.filter(|_| !is_run);
        Self {
            again: again && sequence.is_none(),
            is_former: again && sequence.is_some(),
            is_under_way: false,
            run: number.filter(|_| is_run),
            sequence,
        }
    }

    pub fn has_number(self) -> bool {
        self.run.or(self.sequence).is_some()
    }
}

impl Record {
    fn label_of(&self, parts: &[Vec<Value>], request: &Request) -> Option<Label> {
        let (label, _) = self.labels.get(&(request.sequence - 1))?;
        (request.channel == SHARED && request.equals(&parts[label.rows])).then_some(*label)
    }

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
