//! Takes segments and runs through their three requests, a check, a store and a read back, in rounds.
//!
//! A round makes every file's next request at once. So a file that falls due waits for one request,
//! and not for a whole upload: on a slow archive, each one in a row adds to how far it trails.
//!
//! Invariants:
//! - Segments appear in order, and a run after its segments and the runs before it. No gap shows.
//! - Every round confirms the archive. A file is stored after a round that did, and counts after another.
//! - After a failure nothing is under way. What was stored is found by the next check.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::read_all;
use kedge_store::{Index, OpenPart, UNSEALED};

use super::backlog::Wanted;
use super::inventory::{Known, Reach, Upload};
use super::recognise::{GuardedArchive, both};
use super::runs::Runs;
use crate::{Error, History};

/// One in each of the three stages, and one that waits for its segment.
const MOST_ENDS: usize = 4;

#[derive(Default)]
pub(super) struct Pipeline {
    /// Oldest first, as are the ends.
    segments: VecDeque<(Wanted, SegmentStage)>,
    ends: VecDeque<(End, RunStage)>,
    /// Those that this replica's last whole upload left.
    pub runs: Runs,
    /// Whether the archive has been found to have no note of a move that a run would end wrongly.
    is_welcome: bool,
}

/// A point in the log, to which a run is to bring the archive.
pub(super) struct End {
    pub reach: Reach,
    pub open: OpenPart,
    /// The name of the sealed segment before it.
    pub segment: Option<String>,
}

#[derive(Clone)]
enum SegmentStage {
    Unchecked,
    /// A file has its name, and is yet to be verified.
    There,
    /// With a good copy, if that has been fetched.
    Absent(Option<Bytes>),
    Stored(Bytes),
    ReadBack,
    /// It needs nothing more from here.
    Left,
}

/// With the runs that cover the open segment once this one is there.
#[derive(Clone)]
enum RunStage {
    Unchecked,
    Checked(Runs, Bytes),
    Stored(Runs, Bytes),
    ReadBack(Runs),
}

/// What a round did.
#[derive(PartialEq, Eq)]
pub(super) enum Round {
    /// It moved a segment's bytes, so its time says little about a request's.
    Heavy,
    Light,
    /// It only waited to hear from the peers.
    Held,
}

impl SegmentStage {
    fn is_awaited(&self) -> bool {
        matches!(self, Self::Unchecked | Self::Absent(_))
    }
}

impl RunStage {
    fn runs(&self) -> Option<&Runs> {
        match self {
            Self::Unchecked => None,
            Self::Checked(runs, _) | Self::Stored(runs, _) | Self::ReadBack(runs) => Some(runs),
        }
    }
}

impl Pipeline {
    /// How far the archive will reach once all is done. `None` if nothing is under way.
    pub fn reach(&self) -> Option<Reach> {
        self.ends.back().map(|(end, _)| end.reach)
    }

    pub fn has_room(&self) -> bool {
        let is_checked = |(_, stage): &(End, RunStage)| stage.runs().is_some();
        self.ends.len() < MOST_ENDS && self.ends.iter().all(is_checked)
    }

    /// Takes on `end`, and the `segments` before it that may be lacking, oldest first.
    pub fn push(&mut self, segments: Vec<Wanted>, end: End) {
        let unchecked = |wanted| (wanted, SegmentStage::Unchecked);
        self.segments.extend(segments.into_iter().map(unchecked));
        self.ends.push_back((end, RunStage::Unchecked));
    }

    pub fn clear(&mut self) {
        self.segments.clear();
        self.ends.clear();
    }

    pub fn round(
        &mut self,
        archive: &GuardedArchive,
        history: &History,
        now: Duration,
    ) -> Result<Round, Error> {
        let is_heavy = |(_, stage): &(_, _)| !matches!(stage, SegmentStage::Unchecked);
        let is_checked = |(_, stage): &(_, _)| matches!(stage, RunStage::Checked(..));
        let round = match self.segments.iter().any(is_heavy) {
            true => Round::Heavy,
            false if !self.is_welcome && self.ends.iter().all(is_checked) => Round::Held,
            false => Round::Light,
        };
        let epoch = history.open().head().epoch;
        let is_welcome = || Ok(self.is_welcome || archive.heed_move(epoch)?);
        let (segments, ends) = (0..self.segments.len(), 0..self.ends.len());
        let (segments, ends) = (Vec::from_iter(segments), Vec::from_iter(ends));
        let next_of_segments = || -> Result<Vec<_>, Error> {
            let next = |place: &usize| self.next_of_segment(*place, archive, history);
            read_all(&segments, next).into_iter().collect()
        };
        let next_of_runs = || -> Result<Vec<_>, Error> {
            let next = |place: &usize| self.next_of_run(*place, archive, now);
            read_all(&ends, next).into_iter().collect()
        };
        let answers = both(
            || both(|| archive.confirm(), is_welcome),
            || both(next_of_segments, next_of_runs),
        );
        let (((), is_welcome), (segments, runs)) = answers.inspect_err(|_| self.clear())?;
        self.is_welcome = is_welcome;
        self.move_segments(segments, archive, history);
        self.move_runs(runs, archive);
        Ok(round)
    }

    fn next_of_segment(
        &self,
        place: usize,
        archive: &GuardedArchive,
        history: &History,
    ) -> Result<SegmentStage, Error> {
        let (wanted, stage) = &self.segments[place];
        let name = wanted.segment.name().to_string();
        let awaited = self.segments.range(..place).filter(|it| it.1.is_awaited());
        let last = wanted.segment.last();
        let is_archived = || archive.state().inventory.archive.archived.contains(last);
        let copy = |copy: &Option<Bytes>| match copy {
            Some(bytes) => Ok(bytes.clone()),
            None => (archive.replacement(history, wanted)).map(|(bytes, _)| bytes),
        };
        let next = match (stage, awaited.count()) {
            (SegmentStage::Unchecked, _) => Ok(match archive.has(&name)? {
                true => SegmentStage::There,
                false => SegmentStage::Absent(None),
            }),
            (SegmentStage::There, _) => {
                let found = archive.examine(history, wanted)?;
                let put = |name: &str, bytes| archive.put(name, bytes);
                let mended = archive.mend(history, &history.reader(), wanted, found, put);
                mended.map(|_| SegmentStage::Left)
            }
            // A peer has uploaded it meanwhile.
            (SegmentStage::Absent(_), _) if is_archived() => Ok(SegmentStage::Left),
            (SegmentStage::Absent(held), 0) => copy(held).and_then(|bytes| {
                (archive.store(&name, &bytes)).map(|()| SegmentStage::Stored(bytes))
            }),
            (SegmentStage::Absent(held), 1) => copy(held).map(|it| SegmentStage::Absent(Some(it))),
            (SegmentStage::Stored(bytes), _) => {
                (archive.read_back(&name, bytes)).map(|()| SegmentStage::ReadBack)
            }
            _ => Ok(stage.clone()),
        };
        match next {
            Err(error @ Error::Storage { .. }) => Err(error),
            // An old segment with no good copy must not keep new payments out of the archive.
            next => Ok(next.unwrap_or(SegmentStage::Left)),
        }
    }

    fn move_segments(
        &mut self,
        next: Vec<SegmentStage>,
        archive: &GuardedArchive,
        history: &History,
    ) {
        // What lies before a segment that is there is the other worker's.
        let there = (next.iter()).rposition(|it| matches!(it, SegmentStage::There));
        let segments = std::mem::take(&mut self.segments).into_iter().zip(next);
        for (place, ((wanted, before), stage)) in segments.enumerate() {
            match stage {
                _ if matches!(before, SegmentStage::Unchecked) && Some(place) < there => {}
                SegmentStage::Left => {}
                SegmentStage::ReadBack => {
                    history.reader().forget(wanted.segment.name());
                    archive.note_held(&wanted, false);
                }
                stage => self.segments.push_back((wanted, stage)),
            }
        }
    }

    fn next_of_run(
        &self,
        place: usize,
        archive: &GuardedArchive,
        now: Duration,
    ) -> Result<RunStage, Error> {
        let (End { reach, open, .. }, stage) = &self.ends[place];
        let before = place.checked_sub(1).map(|place| &self.ends[place]);
        let is_awaited = |(wanted, stage): &&(Wanted, SegmentStage)| {
            wanted.segment.last() <= reach.sealed && stage.is_awaited()
        };
        let awaited = self.segments.iter().filter(is_awaited).count();
        let follows = before.is_none_or(|(_, stage)| matches!(stage, RunStage::Stored(..)));
        match stage {
            // It is checked no sooner, since a clone may take its name meanwhile.
            RunStage::Unchecked if awaited <= 1 => {
                let (own, runs, theirs) = match before {
                    Some((end, stage)) => (Some(end.reach), stage.runs(), None),
                    None => {
                        let own = archive.state().archive().reach;
                        (own, Some(&self.runs), theirs(archive, own, *reach))
                    }
                };
                let runs = runs.filter(|_| own.is_some_and(|own| own.sealed == reach.sealed));
                let runs = runs.cloned().unwrap_or_default();
                let (runs, bytes) = runs.extended(archive, open, (theirs, reach.next), now)?;
                Ok(RunStage::Checked(runs, bytes))
            }
            RunStage::Checked(runs, bytes) if awaited == 0 && follows && self.is_welcome => {
                archive.store(runs.newest(), bytes)?;
                Ok(RunStage::Stored(runs.clone(), bytes.clone()))
            }
            RunStage::Stored(runs, bytes) => {
                if runs.is_newest_kept(archive, (open, bytes), now)? {
                    return Ok(RunStage::ReadBack(runs.clone()));
                }
                archive.state().archive().reach = None;
                let why = io::Error::other("it has lost runs that it was given");
                Err(archive.failed(UNSEALED, why))
            }
            _ => Ok(stage.clone()),
        }
    }

    fn move_runs(&mut self, next: Vec<RunStage>, archive: &GuardedArchive) {
        for ((end, _), stage) in std::mem::take(&mut self.ends).into_iter().zip(next) {
            let RunStage::ReadBack(runs) = stage else {
                self.ends.push_back((end, stage));
                continue;
            };
            let mut state = archive.state();
            (state.archive().reach, state.archive().upload_failure) = (Some(end.reach), None);
            if let Some(generation) = state.inventory.archive.generation() {
                let newest = Some(Upload {
                    reach: end.reach,
                    run: runs.newest().to_owned(),
                    segment: end.segment,
                });
                state.learn(Known { generation, newest });
            }
            drop(state);
            self.runs = runs;
            // If this fails, the disk's worker tries again.
            let _ = archive.maintenance.save();
        }
    }
}

/// Where a peer's runs end in the segment of `reach`, if they lead beyond this replica's `own`. After a
/// disaster every survivor takes its turn, each with a few entries more than the last.
fn theirs(archive: &GuardedArchive, own: Option<Reach>, reach: Reach) -> Option<Index> {
    let theirs = archive
        .state()
        .reach()
        .filter(|theirs| Some(*theirs) > own)?;
    ((theirs.epoch, theirs.sealed) == (reach.epoch, reach.sealed)).then_some(theirs.next)
}
