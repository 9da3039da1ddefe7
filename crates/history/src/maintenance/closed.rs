//! Brings the archive level with the log of a replica that is closed, and so executes nothing.
//!
//! The power fails, and too few replicas return to reopen. Their last payments are in no archive,
//! and nothing says so. The operator gives up those disks.
//!
//! Only a later block shows that one was committed. So the log's last payments go apart, as an
//! unconfirmed end, which no reader takes for committed.

use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use kedge_books::Block;
use kedge_reader::{ProvenSegment, Reader, prefetch};
use kedge_store::{Entry, FileSource, Miss, Moved, Prefix, Tail, UNSEALED, Unsealed, UnsealedName};
use kedge_trust::Seqno;

use super::archive::WINDOW;
use super::backlog::with_evidence;
use super::recognise::{GuardedArchive, both, cause};
use super::state::Recognition;
use super::{Maintenance, Settings, runs};
use crate::{Error, History, Seqnos};

/// One call sees to so many sealed segments, newest first.
const SEGMENTS: usize = 16;

/// It writes nothing to the disk, which a recovery may be using.
pub struct ClosedUpload {
    archive: GuardedArchive,
    history: History,
    /// The committed entries that have yet to be seen in the archive, by segment, oldest first.
    runs: Vec<Unsealed>,
    /// The rest, as far as the last transaction.
    unconfirmed: Option<Unsealed>,
    /// Where the disk's log ends. A majority may have had it that far.
    end: Seqno,
    uploaded: Seqnos,
}

/// How the archive stands to a closed replica's log.
#[derive(Clone, Debug, Default)]
pub struct ClosedStatus {
    /// The log's transactions that are not known to be there. `None` if a later identity has the archive.
    pub unarchived: Option<u64>,
    pub opening_archived: bool,
    pub alarm: Option<String>,
    /// Whether another step would add nothing.
    pub is_done: bool,
}

impl ClosedUpload {
    /// For the verified `log`, which begins where `history` ends. `None` if there is no archive to write.
    pub fn new(history: History, settings: Settings, log: &Tail, committed: Seqno) -> Option<Self> {
        let archive = history.archive().filter(|_| !history.chain().is_drill())?;
        let maintenance = Maintenance::new(&history, settings);
        maintenance.release_disk();
        let entry_with = |seqno: Seqno| {
            let is_within = |it: &Block| it.count > 0 && it.last() <= seqno;
            let last = log.entries().rfind(|it| it.block().is_some_and(is_within));
            last.map(|it| it.id.index)
        };
        // An empty block may close a segment, and no later run is of use without it.
        let (end, last) = (entry_with(committed), entry_with(log.last_seqno()));
        let is_unconfirmed = |it: &&Entry| end < Some(it.id.index) && Some(it.id.index) <= last;
        let entries = Vec::from_iter(log.entries().filter(is_unconfirmed).cloned());
        let runs = log.segments.iter().map_while(|segment| {
            let last = (segment.entries.iter()).rposition(|it| Some(it.id.index) <= end)?;
            let (head, entries) = (segment.head.clone(), segment.entries[..=last].to_vec());
            Some(Unsealed { head, entries })
        });
        let mut runs = Vec::from_iter(runs);
        // Only a run, even an empty one, shows that no sealed segment is missing at the end.
        if runs.is_empty() && log.head().previous.is_some() {
            let (head, entries) = (log.head().clone(), Vec::new());
            runs.push(Unsealed { head, entries });
        }
        let head = runs
            .last()
            .filter(|_| !entries.is_empty())
            .map(|run| run.head.clone());
        Some(Self {
            unconfirmed: head.map(|head| Unsealed { head, entries }),
            archive: GuardedArchive::new(&maintenance, archive),
            runs,
            end: log.last_seqno(),
            uploaded: Seqnos::default(),
            history,
        })
    }

    /// Does a bounded part of the work. Blocks.
    pub fn step(&mut self) -> ClosedStatus {
        if !self.archive.state().has_started
            && let Err(why) = self.archive.maintenance.start(&self.history)
        {
            return ClosedStatus {
                alarm: Some(format!("nothing is uploaded to the archive: {why}")),
                ..ClosedStatus::default()
            };
        }
        let mut is_done = false;
        if self.archive.look(&self.history, Duration::ZERO) == Recognition::Recognised {
            let epoch = self.history.open().head().epoch;
            let moved = || self.archive.move_before(epoch, Moved::read);
            let uploaded = match both(|| self.is_superseded(), moved) {
                Ok((true, _)) => {
                    return ClosedStatus {
                        is_done: true,
                        ..ClosedStatus::default()
                    };
                }
                // Its runs would end the note, and it cannot ask where the others upload.
                Ok((false, Some(Moved { to, .. }))) => {
                    let why = format!("it has moved to {to:?}; if not, delete this note");
                    Err(self.archive.failed(Moved::FILE, io::Error::other(why)))
                }
                Ok((false, None)) => self.upload(),
                Err(error) => Err(error),
            };
            self.archive.state().archive().upload_failure = uploaded.as_ref().err().map(cause);
            is_done = uploaded.unwrap_or(false);
        }
        let own = self.archive.maintenance.status(self.end, Duration::ZERO);
        let lacking = Seqnos::up_to(self.end) - &own.archived.unwrap_or_default() - &self.uploaded;
        ClosedStatus {
            unarchived: Some(lacking.count()),
            opening_archived: is_done && lacking.is_empty(),
            alarm: own.archive_alarm,
            is_done,
        }
    }

    /// Uploads all that the archive lacks, newest first, or says why not. Blocks.
    pub fn bring_up_the_end(mut self) -> Result<(), String> {
        let (mut status, mut before) = (self.step(), Some(u64::MAX));
        while !status.is_done && status.alarm.is_none() && status.unarchived < before {
            (before, status) = (status.unarchived, self.step());
        }
        let lacking = status.unarchived.unwrap_or_default();
        match status.alarm {
            Some(alarm) => Err(alarm),
            None if status.is_done => Ok(()),
            None => Err(format!("{lacking} transactions are not known to be there")),
        }
    }

    /// What a recovery has left behind is no part of the ledger any more.
    fn is_superseded(&self) -> Result<bool, Error> {
        let names = self.archive.archive.list_after(UNSEALED, "", SEGMENTS);
        let names = names.map_err(|error| self.archive.failed(UNSEALED, error))?;
        let head = self.history.open().head();
        let own = Prefix::from(&head.key.fingerprint());
        let mut runs = names.iter().filter_map(|name| UnsealedName::parse(name));
        Ok(runs.any(|run| run.identity != own && run.epoch >= head.epoch))
    }

    /// Gives whether that was all.
    fn upload(&mut self) -> Result<bool, Error> {
        let (history, reader) = (&self.history, self.history.reader());
        // Until its opening has committed, an identity may yet turn out to be a dangling branch.
        if history.open().head().previous.is_none()
            && self.runs.is_empty()
            && self.uploaded.is_empty()
        {
            return Ok(true);
        }
        let top = history.sealed_top();
        let archived = self.archive.state().inventory.archive.archived.clone();
        let mut lacking =
            Seqnos::up_to(top.seqno()) - &archived - &self.archive.state().archive().lost;
        let mut segments = Vec::new();
        while let Some(run) = lacking.runs().last().filter(|_| segments.len() < SEGMENTS) {
            match reader.segment(&top, *run.end()) {
                Ok(segment) => {
                    lacking.remove(segment.first()..=segment.last());
                    segments.push(segment);
                }
                Err(error) if error.miss() == Miss::Unread => return Err(error),
                Err(_) => lacking.remove(run),
            }
        }
        self.archive.see_to(history, &reader, segments)?;
        while let Some(run) = self.runs.first() {
            let (name, bytes) = (run.name(), run.encode());
            if self.archive.read(&name, bytes.len())?.as_ref() != Some(&bytes) {
                let make_way = || runs::make_way(&self.archive, &name, &bytes);
                both(|| self.archive.confirm(), make_way)?;
                self.archive.put_confirmed(&name, bytes)?;
            }
            if let Some(last) = run.entries.last().and_then(Entry::block) {
                self.uploaded.insert(run.head.first()..=last.last());
            }
            self.runs.remove(0);
        }
        if let Some(end) = &self.unconfirmed {
            self.archive.put(&end.unconfirmed_name(), end.encode())?;
            self.uploaded.insert(end.head.first()..=self.end);
            self.unconfirmed = None;
        }
        Ok(lacking.is_empty())
    }
}

impl GuardedArchive {
    /// Verifies the archive's copies of `segments`, given newest first, and uploads what it lacks.
    /// They appear there in order, so that it has no gap. All other requests run at once.
    fn see_to(
        &self,
        history: &History,
        reader: &Reader,
        mut segments: Vec<ProvenSegment>,
    ) -> Result<(), Error> {
        segments.reverse();
        let segments = with_evidence(history, reader, segments, []);
        let may_follow = Vec::from_iter(segments.iter().map(|_| OnceLock::new()));
        let is_turn = |place: usize| may_follow[..place].iter().all(|it| *it.wait());
        let see_to = |place: usize| {
            let put = |name: &str, bytes: Bytes| {
                self.confirm()?;
                if !is_turn(place) {
                    return Err(self.failed(name, io::Error::other("an earlier upload failed")));
                }
                self.store(name, &bytes)?;
                let _ = may_follow[place].set(true);
                both(|| self.read_back(name, &bytes), || self.confirm()).map(drop)
            };
            let found = self.examine(history, &segments[place])?;
            match self.mend(history, reader, &segments[place], found, put) {
                Err(error @ Error::Storage { .. }) => Err(error),
                // An old segment with no good copy must not keep new payments out of the archive.
                _ => Ok(()),
            }
        };
        let work = |place: &usize| {
            let done = see_to(*place);
            let _ = may_follow[*place].set(done.is_ok());
            done
        };
        let (places, weight) = (Vec::from_iter(0..segments.len()), |place: &usize| {
            segments[*place].segment.length()
        });
        prefetch(&places, WINDOW, weight, work, |results| results.collect())
    }
}
