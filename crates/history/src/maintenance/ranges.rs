//! Copies the Merkle ranges out of the sealed segments, to the disk and the archive.
//!
//! A few old segments are lost from the archive, and every replica had dropped them. They held the
//! only copy of the hashes that tie the segments before them to today's root. So up to half of the
//! ledger cannot be read, although every byte of that is there.

use std::ops::RangeInclusive;
use std::time::Duration;

use kedge_store::{Disk, InFile, RANGES, Ranges, encode_note, if_sound, read_note};
use kedge_trust::Seqno;

use super::backlog::{Backlog, Batch};
use super::recognise::GuardedArchive;
use super::{Maintenance, Pace, Worker};
use crate::{Error, History, Seqnos};

/// The newest file is written again with each further segment, until it has so many.
const RANGES_IN_A_FILE: usize = 64;
/// Only summaries are read.
const BATCH: Batch = Batch {
    segments: 512,
    bytes: u64::MAX,
};
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct RangeCopier {
    maintenance: Maintenance,
    /// What this disk has ranges for, once that is known.
    copied: Option<Seqnos>,
    /// The file that was written last, with its name.
    newest: Option<(String, Ranges)>,
    backlog: Backlog,
    retry_at: Duration,
}

impl Worker for RangeCopier {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        let has_sources = self.maintenance.state.lock().peers.is_some();
        if !has_sources || now < self.retry_at {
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
            copied: None,
            newest: None,
            backlog: Backlog::default(),
            retry_at: Duration::ZERO,
        }
    }

    fn copy_some(&mut self, history: &History, now: Duration) -> Result<Pace, Error> {
        let mut copied = match self.copied.take() {
            Some(copied) => copied,
            None => self.recall(history)?,
        };
        let (wanted, reader) = (
            Seqnos::up_to(history.sealed_top().seqno()) - &copied,
            history.reader(),
        );
        let batch = (self.backlog).next((history, &reader), &wanted, (0, 1), BATCH, now);
        let mut segments = batch.iter().flatten().peekable();
        while let Some(first) = segments.peek() {
            let start = first.segment.start().frontier().clone();
            let has_room = |(_, newest): &(_, Ranges)| {
                newest.ranges.len() < RANGES_IN_A_FILE && newest.end().as_ref() == Some(&start)
            };
            let (replaced, file) = self.newest.take().filter(has_room).unzip();
            let mut end = start.seqno();
            let mut file = file.unwrap_or(Ranges {
                start,
                ranges: Vec::new(),
            });
            while file.ranges.len() < RANGES_IN_A_FILE
                && let Some(next) = segments.next_if(|next| next.segment.first() == end.next())
            {
                file.ranges.push(next.segment.range().clone());
                copied.insert(next.seqnos());
                end = next.segment.last();
            }
            let disk = &*self.maintenance.disk;
            (file.write(disk))
                .and_then(|()| replaced.map_or(Ok(()), |name| disk.remove(&name).in_file(&name)))
                .map_err(|error| Error::storage(disk, error))?;
            self.newest = Some((file.name(), file));
        }
        self.copied = Some(copied);
        Ok(if batch.is_some() {
            Pace::Yield
        } else {
            Pace::Idle
        })
    }

    /// What the disk's files cover, once the newest are gone that are damaged or a lost branch's.
    fn recall(&mut self, history: &History) -> Result<Seqnos, Error> {
        let (disk, top) = (&*self.maintenance.disk, history.sealed_top());
        let (mut files, failed) = (on_disk(history)?, |error| Error::storage(disk, error));
        while let Some((name, seqnos)) = files.last() {
            let file: Option<Ranges> = if_sound(read_note(disk, name)).map_err(failed)?.flatten();
            let is_ours = |file: &Ranges| {
                let tree = history
                    .reader()
                    .tree_at(&top, top.seqno().min(*seqnos.end()));
                // One that cannot be compared may be all that is left of its segments.
                tree.map_or(true, |tree| file.end().as_ref() == Some(tree.frontier()))
            };
            if let Some(file) = file.filter(is_ours) {
                self.newest = Some((name.clone(), file));
                break;
            }
            disk.remove(name).in_file(name).map_err(failed)?;
            files.pop();
        }
        let mut copied = Seqnos::default();
        files
            .into_iter()
            .for_each(|(_, seqnos)| copied.insert(seqnos));
        Ok(copied)
    }
}

fn on_disk(history: &History) -> Result<Vec<(String, RangeInclusive<Seqno>)>, Error> {
    let disk = &**history.disk();
    (Ranges::list(disk).in_file(RANGES)).map_err(|error| Error::storage(disk, error))
}

impl GuardedArchive {
    /// Uploads each of this disk's files that the archive lacks.
    pub fn upload_ranges(&self, history: &History) -> Result<(), Error> {
        let own = on_disk(history)?;
        if own.is_empty() || !self.may_write() {
            return Ok(());
        }
        let held = Ranges::list(&*self.archive).map_err(|error| self.failed(RANGES, error))?;
        for (name, _) in own {
            if held.binary_search_by_key(&&name, |(held, _)| held).is_err()
                && let Ok(Some(ranges)) = read_note::<Ranges>(&**history.disk(), &name)
            {
                self.put(&name, encode_note(&ranges))?;
            }
        }
        Ok(())
    }
}
