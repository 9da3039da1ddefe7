//! Keeps the archive level with the committed log, so that it alone can bring the service back.
//!
//! Sealed segments go first, then a run of unsealed entries that follows on from them. So after a
//! recovery the archive gets the parent's end, then the opening. One replica does it all; each of
//! the others steps in, in turn, once the archive has not moved for a while.

use std::io;
use std::time::Duration;

use kedge_reader::{ProvenSegment, Reader};
use kedge_store::{Index, UNSEALED};

use super::arrears::PROMISED;
use super::backlog::with_evidence;
use super::inventory::{Known, Reach, Upload};
use super::recognise::{GuardedArchive, cause};
use super::rivals::Rivals;
use super::runs::Runs;
use super::state::{Recognition, State};
use super::{Pace, Worker};
use crate::{Error, History};

/// How long committed entries wait for their segment to seal. At full load none wait that long.
const UNSEALED_WAIT: Duration = Duration::from_secs(8);
/// Each replica waits this much longer than the one before, which is time to hear of its upload.
const TURN: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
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
    rivals: Rivals,
}

impl Worker for Uploader {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        if !self.archive.state().has_started {
            return Pace::Idle;
        }
        if let Some(began) = self.uploaded_at.take() {
            self.took = now.saturating_sub(began);
        }
        let (mut looked, writes) = (Ok(()), self.archive.may_write());
        if now >= self.next_look {
            let recognition = self.archive.look(history, now);
            if recognition == Recognition::Recognised && writes {
                self.watch_runs(history, now);
                looked = self.rivals.look(&self.archive, history, now);
            }
            self.next_look = now
                + match recognition {
                    Recognition::Recognised => LOOK_INTERVAL,
                    Recognition::Refused(_) | Recognition::Failing(_) => RETRY_INTERVAL,
                    // It waits to hear from its peers.
                    Recognition::Unknown => RETRY_INTERVAL.min(now / 2),
                };
        }
        if !writes {
            return Pace::Idle;
        }
        if let Err(error) = looked.and(self.rivals.judge(&self.archive, history)) {
            tracing::debug!("the archive was not searched for another history: {error}");
        }
        let Some(with_entries) = self.due(history, now).filter(|_| now >= self.retry_at) else {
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
            rivals: Rivals::default(),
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
        let wait = match reached < state.inherited.min(end.seqno) {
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
        if own.is_none_or(|own| own.sealed != open.head().start.seqno()) {
            return;
        }
        match self.runs.are_whole(&self.archive, open, now) {
            Ok(true) => {}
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
            let is_there = self.archive.has(&segment.name().to_string())?;
            lacking.push(segment);
            if is_there {
                break;
            }
        }
        self.archive.see_to(history, &reader, lacking)?;
        Ok(newest)
    }
}

impl GuardedArchive {
    /// Verifies the archive's copies of `segments`, given newest first, and uploads what it lacks.
    pub fn see_to(
        &self,
        history: &History,
        reader: &Reader,
        mut segments: Vec<ProvenSegment>,
    ) -> Result<(), Error> {
        segments.reverse();
        for segment in with_evidence(history, reader, segments, []) {
            let found = self.examine(history, &segment)?;
            // An old segment with no good copy must not keep new payments out of the archive.
            if let Err(error @ Error::Storage { .. }) = self.mend(history, reader, &segment, found)
            {
                return Err(error);
            }
        }
        Ok(())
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
