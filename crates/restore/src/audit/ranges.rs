//! Divides an audit among the cores, by ranges of segments.
//!
//! One thread runs ahead by deltas, and hands each range the state at its start. A range ends only
//! at a cut whose evidence that state and its manifest match. The range before must compute the
//! same evidence by executing, and the head that follows, so the verdict is that of one pass.

use std::collections::HashSet;
use std::iter::Peekable;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;

use kedge_books::State;
use kedge_store::{Head, SegmentName};
use kedge_trust::Code;
use parking_lot::Mutex;

use super::Findings;
use super::segments::{Audited, Start, check_range};
use crate::anchored::{AnchoredLedger, Recorded};
use crate::progress::{Phase, Progress};
use crate::replay::{Mode, Run};
use crate::replayed::{Replayed, transactions};
use crate::{Error, Warning};

/// Each holds two copies of the balances and an index: 300 MB for 10 million accounts.
const MOST_WORKERS: usize = 12;
const RANGES_EACH: u64 = 4;
/// A range's summaries are held in memory.
const MOST_SEGMENTS: usize = 1024;

/// Audits the segments from `start` to `tail`, and gives the state there and their names. It stops at
/// the first one that it cannot execute. Other copies' damage goes to `found`.
pub(super) fn check(
    ledger: &AnchoredLedger,
    start: Start,
    tail: &Head,
    progress: &Progress,
    found: &mut Findings,
) -> Result<(Replayed, HashSet<SegmentName>), Error> {
    let total = ledger.top.seqno().0 - start.state.seqno().0;
    progress.begin(Phase::FullReplay, total);
    let workers = thread::available_parallelism().map_or(1, usize::from) / 2;
    let workers = workers.clamp(1, MOST_WORKERS);
    let (jobs, queue) = mpsc::sync_channel::<(usize, Start, Vec<Recorded>)>(0);
    let (queue, results) = (Mutex::new(queue), Mutex::new(Vec::new()));
    let (has_failed, unwatched) = (AtomicBool::new(false), Progress::default());
    let work = || {
        for (place, start, range) in std::iter::from_fn(|| queue.lock().recv().ok()) {
            let result = check_range(ledger, start, range.into_iter().map(Ok), workers, progress);
            has_failed.fetch_or(result.is_err(), Relaxed);
            results
                .lock()
                .push((place, result.map(|(audited, _)| audited)));
        }
    };
    let last = thread::scope(|scope| {
        (0..workers).for_each(|_| drop(scope.spawn(work)));
        let mut ahead = ledger.segments_after(start.state.seqno()).peekable();
        let (mut start, mut range) = (start, Vec::new());
        let share = total / (workers as u64 * RANGES_EACH);
        for place in (0..).take_while(|_| workers > 1 && !has_failed.load(Relaxed)) {
            // A range must be worth the index that it builds.
            range = take(
                &mut ahead,
                share.max(start.state.account_count() as u64 / 4),
            );
            let Some(next) = ahead
                .peek()
                .and_then(|_| skip(ledger, &start.state, &range, &unwatched))
            else {
                break;
            };
            let job = (
                place,
                std::mem::replace(&mut start, next),
                std::mem::take(&mut range),
            );
            jobs.send(job).expect("the workers outlive the queue");
        }
        drop(jobs);
        let rest = range.into_iter().map(Ok).chain(ahead);
        (!has_failed.load(Relaxed)).then(|| check_range(ledger, start, rest, 1, progress))
    });

    let mut results = results.into_inner();
    results.sort_by_key(|(place, _)| *place);
    let mut whole = Audited::default();
    for (_, audited) in results {
        whole.extend(audited?)?;
    }
    let (audited, mut replayed) = last.expect("it is left out only after a failure")?;
    whole.extend(audited)?;
    whole.check_leads_to(tail, tail.open_name())?;
    found.damage.extend(whole.damage);
    for (source, (count, first)) in whole.lacking {
        let message = format!("{source} lacks {count} of the sealed segments, from {first} on");
        found
            .warnings
            .push(Warning::new(Code::HistoryIncomplete, message));
    }
    replayed.crossed = whole.crossed;
    Ok((replayed, whole.names))
}

/// The next segments, up to one with evidence after about `wanted` transactions.
fn take(
    ahead: &mut Peekable<impl Iterator<Item = Result<Recorded, Error>>>,
    wanted: u64,
) -> Vec<Recorded> {
    let (mut range, mut taken) = (Vec::new(), 0);
    while range.len() < 2 * MOST_SEGMENTS
        && let Some(Ok(next)) = ahead.next_if(Result::is_ok)
    {
        taken += transactions(&next.segment);
        let may_end = next.evidence.is_some();
        range.push(next);
        if may_end && (taken >= wanted || range.len() >= MOST_SEGMENTS) {
            break;
        }
    }
    range
}

/// The start after `range`. If there is none to be had, the rest of the ledger is one range.
fn skip(
    ledger: &AnchoredLedger,
    state: &State,
    range: &[Recorded],
    progress: &Progress,
) -> Option<Start> {
    let (segment, evidence) = (&range.last()?.segment, range.last()?.evidence?);
    let manifest = evidence
        .manifest
        .map(|_| ledger.reader.manifest(segment, &evidence));
    let manifest = manifest.transpose().ok()?;
    let mut run = Run::new(&ledger.reader, state.clone(), Mode::Deltas, progress);
    run.cross(range)
        .and_then(|()| run.state.check(&evidence))
        .ok()?;
    let state = run.state.into_state();
    Some(Start { state, manifest })
}
