//! Audits the segments on every core, [divided](crate::divided) as a full replay is.
//!
//! A range must compute the digest at which the next starts and the head that follows, and it checks
//! the file that holds the next one's manifest. So the verdict is that of one pass.

use std::collections::{BTreeMap, HashSet};
use std::thread;

use kedge_books::Executor;
use kedge_store::{Head, Manifest, SegmentName};
use kedge_trust::{Code, Format, Hash};
use parking_lot::Mutex;

use super::Findings;
use super::segments::{Audited, Start, check_range};
use crate::anchored::{AnchoredLedger, Recorded};
use crate::divided::{Cursor, Division, GoOn, Threads, Worker};
use crate::progress::{Phase, Progress};
use crate::replayed::Replayed;
use crate::{Error, Warning};

/// Each holds two copies of the balances, the terms and an index: 530 MB for 10 million accounts.
const MOST_WORKERS: u32 = 12;
const RANGES_EACH: u32 = 4;

struct Shared<'a> {
    ledger: &'a AnchoredLedger,
    start: &'a Start,
    division: Division,
    workers: u32,
    progress: &'a Progress,
    /// By range.
    results: Mutex<BTreeMap<u32, Result<Audited, Failure>>>,
    /// The state after the last range.
    end: Mutex<Option<Executor>>,
}

enum Failure {
    Found(Error),
    /// No evidence vouches for the manifest at the range's start.
    CannotStart,
}

/// Audits the segments from `start` to `tail`, and gives the state there and their names. It stops at
/// the first one that it cannot execute. Other copies' damage goes to `found`.
pub(super) fn check(
    ledger: &AnchoredLedger,
    start: Start,
    tail: &Head,
    progress: &Progress,
    found: &mut Findings,
) -> Result<(Replayed, HashSet<SegmentName>), Error> {
    let cores = thread::available_parallelism().map_or(1, usize::from) as u32;
    let workers = (cores / 2).clamp(1, MOST_WORKERS);
    let (whole, executor) =
        match divide(ledger, &start, (workers, workers * RANGES_EACH), progress)? {
            Some(divided) => divided,
            None => divide(ledger, &start, (1, 1), progress)?.expect("one range has its start"),
        };
    whole.check_leads_to(tail, tail.open_name())?;
    found.damage.extend(whole.damage);
    found.orders += whole.orders;
    for (source, (count, first)) in whole.lacking {
        let message = format!("{source} lacks {count} of the sealed segments, from {first} on");
        (found.warnings).push(Warning::new(Code::HistoryIncomplete, message));
    }
    let replayed = Replayed {
        executor,
        manifest: whole.manifest.or(start.manifest),
        evidence: None,
        crossed: whole.crossed,
    };
    Ok((replayed, whole.names))
}

/// `None` if the ranges cannot be started or do not meet.
fn divide(
    ledger: &AnchoredLedger,
    start: &Start,
    (workers, ranges): (u32, u32),
    progress: &Progress,
) -> Result<Option<(Audited, Executor)>, Error> {
    let (from, to) = (start.state.seqno(), ledger.top.seqno());
    progress.begin(Phase::FullReplay, to.0 - from.0);
    let shared = Shared {
        ledger,
        start,
        division: Division { from, to, ranges },
        workers,
        progress,
        results: Mutex::default(),
        end: Mutex::default(),
    };
    let (threads, first) = (Threads::all(workers, ranges), start.state.clone().digest());
    let joined = thread::scope(|scope| {
        let shared = &shared;
        let running = threads
            .iter()
            .map(|it| scope.spawn(move || shared.work(it, first)));
        let running = Vec::from_iter(running).into_iter();
        Vec::from_iter(running.map(|thread| thread.join().expect("a worker returns")))
    });
    let mut whole = Audited::default();
    for result in shared.results.into_inner().into_values() {
        match result {
            Ok(audited) => whole.extend(audited).or_else(|error| {
                // A range that nobody finished is no fault of the next one's head.
                joined.iter().any(Result::is_err).then_some(()).ok_or(error)
            })?,
            Err(Failure::Found(error)) => return Err(error),
            Err(Failure::CannotStart) => return Ok(None),
        }
    }
    let joined: Vec<bool> = joined.into_iter().collect::<Result<_, _>>()?;
    let executor = shared.end.into_inner().filter(|_| !joined.contains(&false));
    Ok(executor.map(|executor| (whole, executor)))
}

impl Shared<'_> {
    /// Says whether the ranges meet, from the digest `first` on.
    fn work(&self, thread: &Threads, first: Hash) -> Result<bool, Error> {
        let job = (self.ledger.top.frontier().root(), self.division.ranges);
        let (mut worker, unwatched) = (
            Worker::new(thread, job, self.progress).patient(),
            Progress::default(),
        );
        let mut cursor = Cursor::new(self.ledger, (&self.start.state, self.division), &unwatched);
        worker.work(&mut cursor, |cursor, limit, go_on| {
            self.audit(cursor, limit, go_on)
        })?;
        let last = self.end.lock().as_mut().map(Executor::digest);
        Ok(last.is_some_and(|last| worker.joins(first, last)))
    }

    fn audit(&self, cursor: &mut Cursor, limit: u32, go_on: GoOn) -> Result<(), Error> {
        let mut manifest = self.manifest_after(cursor.last.as_ref());
        loop {
            let range = cursor.at;
            let is_moot =
                |(earlier, result): (&u32, &Result<_, _>)| *earlier <= range && result.is_err();
            if self.results.lock().iter().any(is_moot) {
                return Err(Error::Cancelled);
            }
            let result = manifest
                .and_then(|manifest| self.audit_next(cursor, manifest).map_err(Failure::Found));
            let next = result.as_ref().ok().map(|audited| audited.manifest.clone());
            self.results.lock().insert(range, result);
            manifest = Ok(next.ok_or(Error::Cancelled)?);
            let digest = cursor.run.state.digest();
            if cursor.at == self.division.ranges {
                *self.end.lock() = Some(cursor.run.state.executor().clone());
            }
            if !go_on(digest) || cursor.at == limit {
                return Ok(());
            }
        }
    }

    fn audit_next(
        &self,
        cursor: &mut Cursor,
        manifest: Option<Manifest>,
    ) -> Result<Audited, Error> {
        let (mut whole, mut manifest) = (Audited::default(), manifest);
        cursor.at += 1;
        while let batch = cursor.take_before(cursor.at)?
            && !batch.is_empty()
        {
            let from = (cursor.run.state.executor(), manifest);
            whole.extend(check_range(
                self.ledger,
                from,
                &batch,
                self.workers.into(),
                self.progress,
            )?)?;
            manifest = whole.manifest.clone();
        }
        whole.manifest = manifest;
        Ok(whole)
    }

    fn manifest_after(&self, last: Option<&Recorded>) -> Result<Option<Manifest>, Failure> {
        let Some(Recorded { segment, evidence }) = last else {
            return Ok(self.start.manifest.clone());
        };
        match evidence {
            Some(evidence) if evidence.manifest.is_some() => {
                let manifest = self.ledger.reader.manifest(segment, evidence);
                manifest
                    .map(Some)
                    .map_err(|error| Failure::Found(error.into()))
            }
            None if segment.head().format > Format::V1 => Err(Failure::CannotStart),
            _ => Ok(None),
        }
    }
}
