//! What to do with a file, given what the ledger holds of it. No I/O.
//!
//! The ledger is the record, and one rule covers every way in which a file comes back:
//!
//! - A row is skipped only if the ledger has its whole request, in its place in a *run*: the file's
//!   requests, in order, on one channel. Unless one request is the whole of a file that is paid for
//!   the first time, each follows a [label](super::label) that names its run.
//! - Any other row that equals a settled payment refuses the file, if that is of the last five days
//!   or came after the run in question began. So does being unable to tell.
//! - The next request takes the number after the last that was read on the [`SHARED`] channel.
//!
//! Without the last: two desks each find nothing of a file and its sorted copy, and both pay. Now
//! they take one number, the service refuses the second, and that desk reads again.

use std::collections::{BTreeMap, HashMap, HashSet};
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
/// Rows by their places in the file, in order, each with a settled payment that it equals.
pub type Equals = Vec<(usize, Seqno)>;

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
    /// Where the shared channel reached the number before the one that was given, if that is known.
    pub number_free_at: Option<Seqno>,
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
    /// It was paid once. These rows have settled since, and the others were rejected when last sent.
    RejectedSince(Equals),
    /// An earlier run, on another channel, has the same number as this one.
    Ambiguous,
    /// The run was cut short, and may not be the one that this command means.
    Unfinished,
    /// These rows may have been paid.
    Settled(Equals),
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
    let begun = match run.requests.first() {
        Some(request) => Some(request.seqno()),
        None => record.first_label(run.number).filter(|_| asked.again),
    };
    let unread = record.unread.iter().find(|it| Some(*it.end()) > begun);
    let step = unread.cloned().map_or(step, Step::Unread);
    Plan { run, step }
}

fn plan_by_what_was_read<'a>(parts: &[Vec<Value>], record: &'a Record, asked: Asked) -> Plan<'a> {
    let (mut runs, number) = (runs(parts, record), asked.run);
    let is_next = |channel: usize| asked.sequence == Some(record.channels[channel].last + 1);
    let is_finished = |run: &Run| run.requests.len() == parts.len();
    let is_own = |run: &Run| record.is_surely_of(parts, run);
    let go_on = |run: Run<'a>, repeated: &[Run], rivals: &[Run]| {
        let first = run.requests[0];
        let counts = |request: Option<&Request>, result: &PaymentResult| match request {
            _ if asked.again && asked.is_under_way => false,
            Some(request) if rivals.iter().any(|it| it.has(request)) => true,
            Some(request) if repeated.iter().chain([&run]).any(|it| it.has(request)) => false,
            _ if asked.again => {
                let label = request.and_then(|it| record.label_of(parts, it));
                result.seqno > first.seqno() && label.is_none_or(|it| it.part.is_none())
            }
            _ => result.seqno > first.seqno() || record.is_recent(result),
        };
        let send = (run.number).map_or(Step::Send(first.channel), |_| Step::SendLabelled);
        let step = send.unless(settled(parts, run.requests.len(), record, counts));
        Plan { run, step }
    };

    let has_number = |run: &Run| match run.number {
        Some(own) => number == Some(own),
        None if asked.is_former && run.requests[0].channel == SHARED => false,
        None => (run.requests.iter()).any(|it| Some(it.sequence) == asked.sequence),
    };
    // Each channel has a request of that number. Last month's results would be given for today's.
    let numbered = (0..runs.len())
        .filter(|&at| has_number(&runs[at]))
        .max_by_key(|&at| (record.holds(&runs[at]) != Holds::OneAlike, at));
    if let Some(at) = numbered {
        let run = runs.remove(at);
        // If the number was meant for another run, this one's rest has been paid.
        let (rivals, mut repeated): (Vec<_>, Vec<_>) = runs.into_iter().partition(has_number);
        if is_finished(&run) && rivals.iter().any(is_finished) {
            let step = Step::Ambiguous;
            return Plan { run, step };
        }
        // Only `--again` can have begun a run after a finished one.
        repeated.retain(|it| is_finished(it) && it.seqno() < run.seqno());
        return go_on(run, &repeated, &rivals);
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
    if let Some(at) = runs.iter().rposition(is_paid) {
        // 0.3.0 had a run of `--again` repeated with `--sequence` alone.
        if is_next(FORMER) && at + 1 == runs.len() && runs[at].requests[0].channel == FORMER {
            // A desk prints this number for the shared channel, and is killed. Another pays the file
            // with 0.3.0. The first one's rerun would be taken for a repeat, and pay it again.
            let may_be_shared = !asked.is_former
                && parts.len() == 1
                && asked.sequence <= Some(record.channels[SHARED].last)
                && record.number_free_at < runs.iter().find(|it| is_paid(it)).map(Run::seqno);
            let is_due = !may_be_shared && settled_since(parts, record, &runs[at]).is_empty();
            return anew(match is_due && !is_next(SHARED) {
                true => Step::Send(FORMER),
                false => Step::VoidFormer,
            });
        }
        let mut later = runs.split_off(at + 1);
        later.retain(is_own);
        // Last month's results would hide that this month's run of `--again` was cut short.
        return match later.pop_if(|run| !is_finished(run)) {
            Some(run) => Plan {
                run,
                step: Step::Unfinished,
            },
            None => refuse_paid(
                parts,
                record,
                runs.remove(at),
                later.iter().any(is_finished),
            ),
        };
    }
    if let Some(run) = runs.pop_if(|run| !is_finished(run)) {
        // Last week's equal file is another.
        let is_this_one = is_own(&run) && record.is_recent(&run.requests[0].rows[0].1);
        let mut plan = go_on(run, &[], &[]);
        if !is_this_one && !matches!(plan.step, Step::Settled(_)) {
            plan.step = Step::Unfinished;
        }
        return plan;
    }

    // A file is rejected, and its rows are paid one by one. A week later it would pay them again.
    let rejected = runs.iter().find(|run| is_finished(run)).map(Run::seqno);
    // A run that was cut short at its first request has left only that label.
    let begun = record.first_label(number);
    let counts = |_: Option<&Request>, result: &PaymentResult| {
        record.is_recent(result)
            || begun.is_some_and(|it| result.seqno > it)
            || rejected.is_some_and(|it| result.seqno > it)
    };
    let follows_label = record.labels.contains_key(&record.channels[SHARED].last);
    let send = match is_next(FORMER) {
        false if parts.len() > 1 || follows_label => Step::SendLabelled,
        false => Step::Send(SHARED),
        true if !is_next(SHARED) && record.channels[FORMER].last > 0 => Step::Send(FORMER),
        // Either release may have printed this number, each for its own channel.
        true => Step::VoidFormer,
    };
    anew(send.unless(settled(parts, 0, record, counts)))
}

/// The refusal of a file that `run` was the last to pay. `is_rejected` if a later one paid nothing.
///
/// This week's wages are rejected, and last week's results would call them settled. So those are
/// not given once all that the run paid has been sent again, and some of it is still due.
fn refuse_paid<'a>(
    parts: &[Vec<Value>],
    record: &Record,
    run: Run<'a>,
    is_rejected: bool,
) -> Plan<'a> {
    let is_later = |request: Option<&Request>, result: &PaymentResult| {
        result.seqno > run.seqno() && !request.is_some_and(|it| run.has(it))
    };
    let later = settled(parts, 0, record, is_later);
    let is_due_again = |(place, result): (usize, &PaymentResult)| {
        result.status == PaymentStatus::Settled
            && later.binary_search_by_key(&place, |it| it.0).is_err()
    };
    let is_stale = is_rejected
        || (later == settled(parts, 0, record, |_, _| true)
            && run.results().enumerate().any(is_due_again));
    let (run, step) = match is_stale {
        true => (Run::default(), Step::RejectedSince(later)),
        false => (run, Step::Sent),
    };
    Plan { run, step }
}

/// The rows that equal a payment which settled after `run` began, and is not that run's.
pub fn settled_since(parts: &[Vec<Value>], record: &Record, run: &Run) -> Equals {
    let Some(first) = run.requests.first() else {
        return Vec::new();
    };
    let others = record.requests.iter().filter(|it| !run.has(it));
    let others = others.flat_map(|it| &it.rows).map(|it| (&it.0, &it.1));
    let mut last = HashMap::<Value, Seqno>::new();
    for (value, result) in others.chain(&record.elsewhere) {
        if result.status == PaymentStatus::Settled && result.seqno > first.seqno() {
            let last = last.entry(*value).or_default();
            *last = result.seqno.max(*last);
        }
    }
    let rows = parts.iter().flatten().enumerate();
    Vec::from_iter(rows.filter_map(|(place, value)| Some((place, *last.get(value)?))))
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

/// The rows after the first `sent` parts that equal a settled payment that `counts`.
fn settled(
    parts: &[Vec<Value>],
    sent: usize,
    record: &Record,
    counts: impl Fn(Option<&Request>, &PaymentResult) -> bool,
) -> Equals {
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
    Vec::from_iter(rest.filter_map(|(place, value)| {
        let (past, left) = (past.get(value)?, copies.get_mut(value)?);
        // Those that are named get taken out of the file, so as many as are due must stay.
        *left = left.checked_sub(1).filter(|left| *left >= past.due)?;
        Some((place, past.settled?))
    }))
}

impl Step {
    fn unless(self, settled: Equals) -> Self {
        match settled.is_empty() {
            true => self,
            false => Self::Settled(settled),
        }
    }
}

impl Run<'_> {
    pub fn results(&self) -> impl Iterator<Item = &PaymentResult> {
        (self.requests.iter().flat_map(|it| &it.rows)).map(|(_, result)| result)
    }

    fn seqno(&self) -> Seqno {
        self.requests[0].seqno()
    }

    fn has(&self, request: &Request) -> bool {
        (self.requests.iter()).any(|own| own.seqno() == request.seqno())
    }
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
    /// False for a beginning that 0.3.0 sent, and that may be another file's.
    pub fn is_surely_of(&self, parts: &[Vec<Value>], run: &Run) -> bool {
        [0, parts.len()].contains(&run.requests.len())
            || run.number.is_some()
            || self.holds(run) == Holds::ThisFile
    }

    /// When the payments that these rows equal settled. `None` if 0.1.0 recorded one, with no time.
    pub fn first_and_last_time(&self, rows: &[(usize, Seqno)]) -> Option<(Time, Time)> {
        let seqnos = HashSet::<Seqno>::from_iter(rows.iter().map(|row| row.1));
        let results = self.requests.iter().flat_map(|it| &it.rows).map(|it| &it.1);
        let results = results.chain(self.elsewhere.values());
        let named = results.filter(|it| seqnos.contains(&it.seqno));
        let times: Vec<Time> = named.map(|it| it.time).collect::<Option<_>>()?;
        Some((*times.iter().min()?, *times.iter().max()?))
    }

    fn first_label(&self, run: Option<u64>) -> Option<Seqno> {
        let mut labels = self.labels.values();
        let first = labels.find(|(label, _)| Some(label.run) == run && label.part == Some(0));
        first.map(|(_, result)| result.seqno)
    }

    fn holds(&self, run: &Run) -> Holds {
        self.channels[run.requests[0].channel].holds
    }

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

    fn moved_money(&self) -> bool {
        (self.rows.iter()).any(|(_, result)| result.status == PaymentStatus::Settled)
    }
}

#[cfg(test)]
mod tests;
