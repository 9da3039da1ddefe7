//! Keeps the archive level with the committed log, so that it alone can bring the service back.
//!
//! Sealed segments go first, then a run of unsealed entries that follows on from them. So after a
//! recovery the archive gets the parent's end, then the opening. One replica does it all; each of
//! the others steps in, in turn, once the archive has not moved for a while.

use std::time::Duration;

use kedge_store::Index;

use super::arrears::PROMISED;
use super::backlog::with_evidence;
use super::inventory::Reach;
use super::lookout::{LOOK_INTERVAL, RETRY_INTERVAL};
use super::pipeline::{End, Pipeline, Round};
use super::recognise::{GuardedArchive, cause};
use super::state::Recognition;
use super::{Pace, Worker};
use crate::{Error, History};

/// How long committed entries wait for their segment to seal. At full load none wait that long.
const UNSEALED_WAIT: Duration = Duration::from_secs(8);
/// On a slow archive they wait less, which leaves them the time of so many rounds: twice their own.
const ROUNDS_ALLOWED: u32 = 6;
/// Each replica waits this much longer than the one before, which is time to hear of its upload.
const TURN: Duration = Duration::from_secs(2);
/// Older segments that the archive lacks are left to the other worker, so that the newest are prompt.
const MOST_SEGMENTS: usize = 16;

pub(super) struct Uploader {
    archive: GuardedArchive,
    next_look: Duration,
    retry_at: Duration,
    /// When the last step began, if it made requests and moved no segment; and how long the last
    /// such step took.
    asked_at: Option<Duration>,
    took: Duration,
    /// The end of the log when the archive was first seen to be short of it, and when that was.
    waiting: Option<(Reach, Duration)>,
    /// How far the archive reaches, how much it holds, and since when, while it lacks a segment.
    stalled: Option<((Option<Reach>, u64), Duration)>,
    pipeline: Pipeline,
    /// That of the marker under which the last round began.
    generation: Option<u64>,
}

impl Worker for Uploader {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        if !self.archive.may_write() || !self.archive.state().has_started {
            return Pace::Idle;
        }
        if let Some(began) = self.asked_at.take() {
            self.took = now.saturating_sub(began);
        }
        self.drop_what_is_void();
        let due = self.due(history, now);
        let due = due.filter(|_| now >= self.retry_at && self.pipeline.has_room());
        if due.is_none() && self.pipeline.reach().is_none() {
            return self.watch_runs(history, now);
        }
        let taken = due.map_or(Ok(()), |with_entries| self.take_on(history, with_entries));
        match taken.and_then(|()| self.pipeline.round(&self.archive, history, now)) {
            Ok(Round::Held) => return Pace::Idle,
            Ok(Round::Light) => self.asked_at = Some(now),
            Ok(Round::Heavy) => {}
            Err(failure) => {
                self.retry_at = now + RETRY_INTERVAL;
                self.archive.state().archive().upload_failure = Some(cause(&failure));
            }
        }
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
            asked_at: None,
            took: Duration::ZERO,
            waiting: None,
            stalled: None,
            pipeline: Pipeline::default(),
            generation: None,
        }
    }

    /// What was checked or stored under another marker says nothing of the place as it is now.
    fn drop_what_is_void(&mut self) {
        let mut state = self.archive.state();
        let generation = state.inventory.archive.generation();
        let before = std::mem::replace(&mut self.generation, generation);
        if before != generation || matches!(state.archive().recognition, Recognition::Refused(_)) {
            self.pipeline.clear();
        }
    }

    /// Whether it is this replica's turn to upload, and if so whether unsealed entries are due too.
    fn due(&mut self, history: &History, now: Duration) -> Option<bool> {
        let (open, mut state) = (history.open(), self.archive.state());
        let (end, under_way) = (reach_of(history, true), self.pipeline.reach());
        let reach = state.reach().max(under_way);
        // Until its opening has committed, an identity may yet turn out to be a dangling branch.
        let has_opened = open.head().previous.is_some() || !open.is_empty();
        if !has_opened || reach >= Some(end) {
            (self.waiting, self.stalled) = (None, None);
            (state.archive().upload_failure).take_if(|_| under_way.is_none());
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
            false => UNSEALED_WAIT.min(PROMISED.saturating_sub(ROUNDS_ALLOWED * self.took)),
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
    fn watch_runs(&mut self, history: &History, now: Duration) -> Pace {
        if now < self.next_look {
            return Pace::Idle;
        }
        self.next_look = now + LOOK_INTERVAL;
        let (own, open) = (self.archive.state().archive().reach, history.open());
        if own.is_none_or(|own| own.sealed != open.head().start.seqno())
            || self.archive.state().archive().recognition != Recognition::Recognised
        {
            return Pace::Idle;
        }
        match self.pipeline.runs.are_whole(&self.archive, open, now) {
            Ok(true) => self.asked_at = Some(now),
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
        Pace::Hurry
    }

    /// Gives the pipeline the log's end, and the newest segments back to one that is seen to.
    fn take_on(&mut self, history: &History, with_entries: bool) -> Result<(), Error> {
        let (reader, mut tree) = (history.reader(), history.sealed_top());
        let (mut newest, mut lacking) = (None, Vec::new());
        let under_way = self.pipeline.reach().map(|reach| reach.sealed);
        while tree.seqno().0 > 0 && lacking.len() < MOST_SEGMENTS {
            let segment = match reader.last_segment(&tree) {
                Err(_) if newest.is_some() => break,
                segment => segment?,
            };
            newest.get_or_insert_with(|| segment.name().to_string());
            let (last, state) = (segment.last(), self.archive.state());
            if Some(last) <= under_way || state.inventory.archive.archived.contains(last) {
                break;
            }
            tree = segment.start().clone();
            lacking.insert(0, segment);
        }
        let end = End {
            reach: reach_of(history, with_entries),
            open: history.open().clone(),
            segment: newest,
        };
        (self.pipeline).push(with_evidence(history, &reader, lacking, []), end);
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
