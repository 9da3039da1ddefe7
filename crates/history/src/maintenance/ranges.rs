//! Copies the Merkle ranges out of the segments in formats 1 and 2, once the ledger has left those.
//!
//! One old segment is lost from the archive, and every replica had dropped it. It held the only
//! copy of the hashes that tie the segments before it to today's root. So up to half of the ledger
//! cannot be read, although every byte of that is there.

use std::ops::RangeInclusive;
use std::time::Duration;

use kedge_ledger::ProvenSegment;
use kedge_store::{InFile, RANGES, Ranges, encode_note, read_note};
use kedge_trust::{Format, Seqno};

use super::backlog::{Backlog, Batch, Wanted};
use super::recognise::GuardedArchive;
use super::{Maintenance, Pace, Worker};
use crate::{Error, History, Seqnos};

/// Only summaries are read. A file is about 300 kB.
const BATCH: Batch = Batch {
    segments: 512,
    bytes: u64::MAX,
};
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct RangeCopier {
    maintenance: Maintenance,
    /// What this disk has no ranges for, once that is known.
    wanted: Option<Seqnos>,
    backlog: Backlog,
    retry_at: Duration,
}

impl Worker for RangeCopier {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        let has_sources = self.maintenance.state.lock().peers.is_some();
        if !has_sources || now < self.retry_at || history.open().head().format < Format::V3 {
            return Pace::Idle;
        }
        self.copy_some(history, now).unwrap_or_else(|error| {
            tracing::debug!("the ranges of old segments are not copied yet: {error}");
            self.retry_at = now + RETRY_INTERVAL;
            Pace::Idle
        })
    }
}

impl RangeCopier {
    pub fn new(maintenance: &Maintenance) -> Self {
        Self {
            maintenance: maintenance.clone(),
            wanted: None,
            backlog: Backlog::default(),
            retry_at: Duration::ZERO,
        }
    }

    fn copy_some(&mut self, history: &History, now: Duration) -> Result<Pace, Error> {
        let wanted = match &mut self.wanted {
            Some(wanted) => wanted,
            unknown => unknown.insert(uncopied(history)?),
        };
        let (disk, reader) = (&*self.maintenance.disk, history.reader());
        let Some(batch) = (self.backlog).next((history, &reader), wanted, (0, 1), BATCH, now)
        else {
            return Ok(Pace::Idle);
        };
        let is_next =
            |one: &Wanted, next: &Wanted| one.segment.last().next() == next.segment.first();
        for run in batch.chunk_by(is_next) {
            let ranges = Ranges {
                start: run[0].segment.start().frontier().clone(),
                ranges: run.iter().map(|it| it.segment.range().clone()).collect(),
            };
            (ranges.write(disk)).map_err(|error| Error::storage(disk, error))?;
            run.iter().for_each(|copied| wanted.remove(copied.seqnos()));
        }
        Ok(Pace::Yield)
    }
}

fn uncopied(history: &History) -> Result<Seqnos, Error> {
    let mut wanted = Seqnos::up_to(last_old_cut(history)?);
    for (_, seqnos) in on_disk(history)? {
        wanted.remove(seqnos);
    }
    Ok(wanted)
}

/// Where the first segment in format 3 starts. If that is not known, some cut after it.
fn last_old_cut(history: &History) -> Result<Seqno, Error> {
    let (reader, top) = (history.reader(), history.sealed_top());
    if top.seqno() == Seqno(0) {
        return Ok(Seqno(0));
    }
    let first_new = |last: ProvenSegment| {
        let manifest = last.sealed()?.manifest(&*last.copy().source).ok()??;
        manifest.packed_from()
    };
    Ok(match first_new(reader.last_segment(&top)?) {
        Some(cut) => (reader.segment(&top, cut)).map_or(cut, |first| first.start().seqno()),
        None => top.seqno(),
    }
    .min(top.seqno()))
}

fn on_disk(history: &History) -> Result<Vec<(String, RangeInclusive<Seqno>)>, Error> {
    let disk = &**history.disk();
    (Ranges::list(disk).in_file(RANGES)).map_err(|error| Error::storage(disk, error))
}

impl GuardedArchive {
    /// Uploads each of this disk's files that has ranges which the archive lacks.
    pub fn upload_ranges(&self, history: &History) -> Result<(), Error> {
        let own = on_disk(history)?;
        if own.is_empty() {
            return Ok(());
        }
        let mut lacking = Seqnos::up_to(history.seqno());
        let held = Ranges::list(&*self.archive).map_err(|error| self.failed(RANGES, error))?;
        held.into_iter().for_each(|(_, held)| lacking.remove(held));
        for (name, seqnos) in own {
            if lacking.meets(seqnos)
                && let Ok(Some(ranges)) = read_note::<Ranges>(&**history.disk(), &name)
            {
                self.put(&name, encode_note(&ranges))?;
            }
        }
        Ok(())
    }
}
