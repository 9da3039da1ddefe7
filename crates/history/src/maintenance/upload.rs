//! Keeps the archive level with the committed log, so that it alone can bring the service back.
//!
//! Sealed segments go first, then a run of unsealed entries that follows on from them. So after a
//! recovery the archive gets the parent's end, then the opening. One replica does it all; each of
//! the others steps in, in turn, once the archive has not moved for a while.

use std::io;
use std::sync::OnceLock;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::{ProvenSegment, Reader, prefetch, read_all};
use kedge_store::{Index, UNSEALED};

use super::archive::WINDOW;
use super::arrears::PROMISED;
use super::backlog::with_evidence;
use super::inventory::{Known, Reach, Upload};
use super::lookout::{LOOK_INTERVAL, RETRY_INTERVAL};
use super::recognise::{GuardedArchive, both, cause};
use super::runs::Runs;
use super::state::{Recognition, State};
use super::{Pace, Worker};
use crate::{Error, History};

/// How long committed entries wait for their segment to seal. At full load none wait that long.
const UNSEALED_WAIT: Duration = Duration::from_secs(8);
/// Each replica waits this much longer than the one before, which is time to hear of its upload.
const TURN: Duration = Duration::from_secs(2);
/// Older segments that the archive lacks are left to the other worker, so that the newest are prompt.
const MOST_SEGMENTS: usize = 16;

pub(super) struct Uploader {
    archive: GuardedArchive,
    next_look: Duration,
    retry_at: Duration,
    /// When the last step began, if it uploaded only entries; and how long the last such step took.
    uploaded_at: Option<Duration>,
    took: Duration,
    /// The end of the log when the archive was first seen to be short of it, and when that was.
    waiting: Option<(Reach, Duration)>,
    /// How far the archive reaches, how much it holds, and since when, while it lacks a segment.
    stalled: Option<((Option<Reach>, u64), Duration)>,
    runs: Runs,
}

impl Worker for Uploader {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        if !self.archive.may_write() || !self.archive.state().has_started {
            return Pace::Idle;
        }
        if let Some(began) = self.uploaded_at.take() {
            self.took = now.saturating_sub(began);
        }
        let Some(with_entries) = self.due(history, now).filter(|_| now >= self.retry_at) else {
            if now >= self.next_look {
                self.next_look = now + LOOK_INTERVAL;
                self.watch_runs(history, now);
            }
            return Pace::Idle;
        };
        let failure = self.upload(history, with_entries, now).err();
        self.uploaded_at = self.stalled.is_none().then_some(now);
        if failure.is_some() {
            self.retry_at = now + RETRY_INTERVAL;
        }
        self.archive.state().archive().upload_failure = failure.as_ref().map(cause);
        Pace::Hurry
    }

    fn is_urgent(&self) -> bool {
        true
    }
}

impl Uploader {
    pub fn new(archive: GuardedArchive) -> Self {
        Self {
            archive,
            next_look: Duration::ZERO,
            retry_at: Duration::ZERO,
            uploaded_at: None,
            took: Duration::ZERO,
            waiting: None,
            stalled: None,
            runs: Runs::default(),
        }
    }

    /// Whether it is this replica's turn to upload, and if so whether unsealed entries are due too.
    fn due(&mut self, history: &History, now: Duration) -> Option<bool> {
        let (open, mut state) = (history.open(), self.archive.state());
        let (end, reach) = (reach_of(history, true), state.reach());
        // Until its opening has committed, an identity may yet turn out to be a dangling branch.
        let has_opened = open.head().previous.is_some() || !open.is_empty();
        if !has_opened || reach >= Some(end) {
            (self.waiting, self.stalled) = (None, None);
            state.archive().upload_failure = None;
            return None;
        }
        let waiting = self.waiting.filter(|(first, _)| Some(*first) > reach);
        let (_, waiting_since) = *self.waiting.insert(waiting.unwrap_or((end, now)));
        let held = (reach, state.inventory.archive.archived.count());
        let stalled = self.stalled.filter(|(before, _)| *before == held);
        let lacks_segment = reach.is_none_or(|reach| reach.sealed < end.sealed);
        self.stalled = lacks_segment.then(|| stalled.unwrap_or((held, now)));
        if state.archive().recognition != Recognition::Recognised || state.peers.is_none() {
            return None;
        }
        let turn = TURN * state.turn().0 as u32;
        let reached = reach.map_or(end.sealed, |reach| reach.seqno);
        // Otherwise replicas that restart every few seconds would never upload.
        let wait = match reached < state.inherited.end().min(end.seqno) {
            true => Duration::ZERO,
            false => UNSEALED_WAIT.min(PROMISED.saturating_sub(2 * self.took)),
        };
        let waited = (now - waiting_since).max(state.archive().arrears.longest_after(reached));
        let has_waited = waited >= wait + turn;
        let is_due = self
            .stalled
            .map_or(has_waited, |(_, since)| now >= since + turn);
        is_due.then_some(has_waited || reach.is_none())
    }

    /// Takes back this replica's word of how far the archive reaches, if a run has gone or rotted.
    /// The entries are then due again.
    fn watch_runs(&mut self, history: &History, now: Duration) {
        let (own, open) = (self.archive.state().archive().reach, history.open());
        if own.is_none_or(|own| own.sealed != open.head().start.seqno())
            || self.archive.state().archive().recognition != Recognition::Recognised
        {
            return;
        }
        match self.runs.are_whole(&self.archive, open, now, || Ok(())) {
            Ok(true) => {}
            // It is the whole archive that is away.
            Ok(false) if self.archive.confirm().is_err() => {}
            Ok(false) => {
                tracing::warn!(
                    "the archive has lost some of the newest entries; they go there again"
                );
                self.archive.state().archive().reach = None;
            }
            Err(error) => {
                let archive = &mut self.archive.state();
                archive.archive().recognition = Recognition::Failing(cause(&error));
            }
        }
    }

    fn upload(
        &mut self,
        history: &History,
        with_entries: bool,
        now: Duration,
    ) -> Result<(), Error> {
        let newest = self.upload_segments(history)?;
        let (open, reach) = (history.open(), reach_of(history, with_entries));
        let own = self.archive.state().archive().reach;
        if own.is_none_or(|own| own.sealed != reach.sealed) {
            self.runs = Runs::default();
        }
        // After a disaster every survivor takes its turn, each with a few entries more than the last.
        let theirs = (self.archive.state().reach()).filter(|theirs| {
            Some(*theirs) > own && (theirs.epoch, theirs.sealed) == (reach.epoch, reach.sealed)
        });
        let theirs = theirs.map(|theirs| theirs.next);
        let extended = (self.runs).extend(&self.archive, open, (theirs, reach.next), now)?;
        let Some(run) = extended else {
            self.archive.state().archive().reach = None;
            let why = io::Error::other("it has lost runs that it was given");
            return Err(self.archive.failed(UNSEALED, why));
        };
        let upload = Upload {
            reach,
            run,
            segment: newest.map(|segment| segment.name().to_string()),
        };
        note(&mut self.archive.state(), upload);
        // If this fails, the disk's worker tries again.
        let _ = self.archive.maintenance.save();
        Ok(())
    }

    /// Sees to the newest segments, back to one that the archive has. Gives the very newest.
    fn upload_segments(&self, history: &History) -> Result<Option<ProvenSegment>, Error> {
        let (reader, mut tree) = (history.reader(), history.sealed_top());
        let (mut newest, mut lacking) = (None, Vec::new());
        while tree.seqno().0 > 0 && lacking.len() < MOST_SEGMENTS {
            let segment = match reader.last_segment(&tree) {
                Err(_) if newest.is_some() => break,
                segment => segment?,
            };
            newest.get_or_insert_with(|| segment.clone());
            if self
                .archive
                .state()
                .inventory
                .archive
                .archived
                .contains(segment.last())
            {
                break;
            }
            tree = segment.start().clone();
            lacking.push(segment);
        }
        let are_there = read_all(&lacking, |it| self.archive.has(&it.name().to_string()));
        for (place, is_there) in are_there.into_iter().enumerate() {
            if is_there? {
                lacking.truncate(place + 1);
                break;
            }
        }
        self.archive.see_to(history, &reader, lacking)?;
        Ok(newest)
    }
}

impl GuardedArchive {
    /// Verifies the archive's copies of `segments`, given newest first, and uploads what it lacks.
    /// They appear there in order, so that it has no gap. All other requests run at once.
    pub fn see_to(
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

/// The end of the committed log, or else the start of its open segment.
fn reach_of(history: &History, with_entries: bool) -> Reach {
    let (open, head) = (history.open(), history.open().head());
    let (last, seqno) = match with_entries {
        true => (open.last_id(), open.seqno()),
        false => (head.previous, head.start.seqno()),
    };
    Reach {
        epoch: head.epoch,
        sealed: head.start.seqno(),
        next: Index::after(last),
        seqno,
    }
}

fn note(state: &mut State, upload: Upload) {
    state.archive().reach = Some(upload.reach);
    if let Some(generation) = state.inventory.archive.generation() {
        let newest = Some(upload);
        state.learn(Known { generation, newest });
    }
}
