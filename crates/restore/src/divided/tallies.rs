//! The way to a range's start when the deltas are damaged.
//!
//! There is then one range for each worker. Each first reads its own and adds it up, which needs no
//! state, and they exchange those [tallies](kedge_books::Tally). So the ledger is read twice between
//! them, where the last worker would otherwise execute all of it.

use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kedge_reader::read_all;
use kedge_trust::{Hash, Seqno};

use super::cursor::Cursor;
use super::worker::{POLL_INTERVAL, Worker, patience};
use super::{ReplayStatus, Workers};
use crate::Error;
use crate::anchored::AnchoredLedger;
use crate::progress::Progress;

/// So many deltas are tried, evenly spread.
const SAMPLES: u64 = 32;

#[derive(Clone)]
pub(super) struct Tallies<'a> {
    workers: &'a dyn Workers,
    progress: &'a Progress,
    job: (Hash, u32),
    own: Bytes,
    /// Whoever has not finished by then is not waited for.
    deadline: Instant,
}

/// Whether executing the segments whose deltas are damaged would take a worker longer than reading
/// its share again. Workers with the same sources give the same answer.
pub(super) fn are_needed(ledger: &AnchoredLedger, end: Seqno, workers: u32) -> bool {
    let is_bad = |sample: &u64| {
        let read = || {
            let seqno = Seqno(1 + (end.0 - 1) / SAMPLES * sample);
            let segment = ledger.reader.segment(&ledger.top, seqno).ok()?;
            let next = ledger
                .reader
                .segment(&ledger.top, segment.last().next())
                .ok();
            let recorded = next.iter().flat_map(|next| next.evidence());
            let mut recorded = recorded.chain(ledger.evidence.values().map(|it| **it));
            let evidence = recorded.find(|it| it.seqno == segment.last())?;
            Some(ledger.reader.delta(&segment, &evidence).is_err())
        };
        read().unwrap_or(false)
    };
    let bad = read_all(&Vec::from_iter(0..SAMPLES), is_bad);
    bad.into_iter().filter(|bad| *bad).count() as u64 * u64::from(workers) > SAMPLES
}

impl<'a> Tallies<'a> {
    /// Adds up this worker's range, and lets the others have it.
    pub fn begin(
        workers: &'a dyn Workers,
        worker: &mut Worker,
        cursor: &Cursor,
        progress: &'a Progress,
    ) -> Result<Self, Error> {
        let (began, status) = (Instant::now(), &mut worker.status);
        status.working_on = Some(workers.rank());
        workers.publish(status);
        // This starts the listening, so that the others have been heard by the end.
        workers.others();
        let own = Bytes::from(cursor.tally(workers.rank())?);
        workers.share(own.clone());
        status.tally = Some(own.len() as u64);
        workers.publish(status);
        Ok(Tallies {
            workers,
            progress,
            job: status.job,
            own,
            deadline: Instant::now() + patience(began.elapsed()),
        })
    }

    /// The tally of `range`, unless its worker has failed or is too slow.
    pub fn of(&self, range: u32) -> Result<Option<Bytes>, Error> {
        if range == self.workers.rank() {
            return Ok(Some(self.own.clone()));
        }
        let unheard_until = Instant::now() + patience(Duration::ZERO);
        loop {
            self.progress.advance(0)?;
            let mut others = self.workers.others().into_iter();
            let status = others.find(|(rank, status)| (*rank, status.job) == (range, self.job));
            let deadline = match status.map(|(_, status)| status) {
                Some(ReplayStatus {
                    tally: Some(length),
                    ..
                }) => {
                    return Ok(self.workers.fetch_tally(range, length));
                }
                Some(ReplayStatus {
                    working_on: None, ..
                }) => return Ok(None),
                Some(_) => self.deadline,
                None => unheard_until,
            };
            if Instant::now() > deadline {
                return Ok(None);
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
