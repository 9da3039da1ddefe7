//! The worker that keeps the archive's older files, and drops local copies past the disk budget.

use std::time::Duration;

use kedge_reader::{Reader, Window, prefetch};
use kedge_store::{Disk, InFile, LEDGER, SegmentName};
use kedge_trust::Seqno;

use super::backlog::{Backlog, Batch, Wanted};
use super::census::Census;
use super::check::{Found, examine, examine_own};
use super::footing::Footing;
use super::recognise::GuardedArchive;
use super::scrub::{self, Scrub};
use super::snapshots::Snapshots;
use super::state::{Recognition, State};
use super::{Pace, Worker};
use crate::seqnos::Seqnos;
use crate::{Error, History, Purpose};

const BATCH: Batch = Batch {
    segments: 64,
    bytes: 1 << 30,
};
/// Four usual segments: enough to keep a core busy, and few for a statement's reads to queue behind.
pub(super) const WINDOW: Window = Window::new(8, 256 << 20);
/// After the archive itself has failed, it is left alone for this long.
const REST: Duration = Duration::from_secs(2);

/// Most urgent first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Job {
    /// Copies that failed a read.
    Doubted,
    Drop,
    /// Under a budget: the copies that must stand in for the disk's.
    Lean,
    /// What no replica has verified there.
    Fill,
    /// Copies that may have been written since they were verified.
    Written,
    Scrub,
}

const JOBS: [Job; 6] = [
    Job::Doubted,
    Job::Drop,
    Job::Lean,
    Job::Fill,
    Job::Written,
    Job::Scrub,
];

pub(super) struct ArchiveWorker {
    archive: GuardedArchive,
    backlogs: [Backlog; JOBS.len()],
    scrub: Scrub,
    snapshots: Snapshots,
    footing: Footing,
    census: Census,
    /// The archive's last failure, while it rests or keeps failing.
    failure: Option<(String, Duration)>,
}

impl Worker for ArchiveWorker {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        let is_ready = {
            let mut state = self.archive.state();
            let is_ready = state.disk.work.is_listed
                && state.unproved_note.is_none()
                && state.peers.is_some()
                && state.archive().recognition == Recognition::Recognised;
            state.archive().work.is_scrubbing &= is_ready;
            is_ready
        };
        if !is_ready
            || self
                .failure
                .as_ref()
                .is_some_and(|(_, at)| now < *at + REST)
        {
            return Pace::Idle;
        }
        let is_drill = history.chain().is_drill();
        let writes = !is_drill && self.archive.may_write();
        if writes {
            self.snapshots.tend(&self.archive, history, now);
        }
        self.failure = None;
        if !is_drill
            && self.census.is_due(now)
            && let Err(error) = (self.archive.upload_ranges(history))
                .and_then(|()| self.census.count_archive(&self.archive, history, now))
        {
            self.failure = Some((super::recognise::cause(&error), now));
        }
        let mut jobs = JOBS
            .into_iter()
            .filter(|job| (!is_drill || *job == Job::Lean) && (writes || *job != Job::Fill));
        let pace = jobs.find_map(|job| self.work_at(job, history, now));
        let problem = self
            .backlogs
            .iter()
            .find_map(|backlog| backlog.problem.clone());
        let mut state = self.archive.state();
        state.archive().work.failed = self.backlogs[Job::Lean as usize].failed.clone();
        state.archive().work.problem = problem;
        if self.failure.is_some() || state.archive().work.problem.is_none() {
            state.archive().fill_failure = self.failure.clone().map(|(why, _)| why);
        }
        pace.unwrap_or(Pace::Idle)
    }
}

impl ArchiveWorker {
    pub fn new(archive: GuardedArchive) -> Self {
        Self {
            archive,
            backlogs: Default::default(),
            scrub: Scrub::new(),
            snapshots: Snapshots::default(),
            footing: Footing::default(),
            census: Census::default(),
            failure: None,
        }
    }

    fn work_at(&mut self, job: Job, history: &History, now: Duration) -> Option<Pace> {
        let (wanted, reader) = (self.wanted(job, history, now), history.reader());
        let (share, batch) = match job {
            Job::Doubted | Job::Lean | Job::Fill => (self.archive.state().turn(), BATCH),
            Job::Written | Job::Scrub => ((0, 1), scrub::BATCH),
            _ => ((0, 1), BATCH),
        };
        let backlog = &mut self.backlogs[job as usize];
        let batch = backlog.next((history, &reader), &wanted, share, batch, now)?;
        let unproved = backlog.lasting_gaps();
        if matches!(job, Job::Doubted | Job::Written | Job::Scrub)
            && !unproved.is_empty()
            && self.archive.confirm().is_ok()
        {
            self.archive.state().disown_archived(&unproved);
        }
        let archive = self.archive.clone();
        let weight = |wanted: &Wanted| wanted.segment.length();
        let purpose = match job {
            Job::Doubted | Job::Drop => Purpose::Fetch,
            _ => Purpose::Check,
        };
        let source = history.spare(archive.archive.clone(), purpose);
        let examine = |wanted: &Wanted| examine(history, wanted, source.clone());
        let mut done = Vec::new();
        prefetch(&batch, WINDOW, weight, examine, |results| {
            for (wanted, found) in batch.iter().zip(results) {
                match found.and_then(|found| self.work_on(job, history, &reader, wanted, found)) {
                    Ok(()) => done.push(wanted),
                    Err(error) => self.put_off(job, wanted, &error, now),
                }
                if self.failure.is_some() || archive.maintenance.disk.is_released() {
                    break;
                }
            }
        });
        // What was read counts only if it was the known archive that served it.
        if let (Job::Lean | Job::Drop, Some(first)) = (job, done.first())
            && let Err(error) = self.lean_on(job, history, &done)
        {
            self.put_off(job, first, &error, now);
        }
        Some(match job {
            Job::Doubted | Job::Drop | Job::Lean => Pace::Hurry,
            _ => Pace::Yield,
        })
    }

    fn put_off(&mut self, job: Job, wanted: &Wanted, error: &Error, now: Duration) {
        self.backlogs[job as usize].put_off(wanted.seqnos(), error);
        if let Error::Storage { .. } = error {
            self.failure = Some((super::recognise::cause(error), now));
        }
    }

    fn wanted(&mut self, job: Job, history: &History, now: Duration) -> Seqnos {
        let mut guard = self.archive.state();
        let state: &mut State = &mut guard;
        let (own, sealed) = (&state.inventory.archive, state.sealed());
        match job {
            Job::Doubted => state.archive().work.doubted.clone(),
            Job::Lean if state.may_lean() => state.disk.absent.clone() - &own.leaned_on,
            Job::Lean => Seqnos::default(),
            Job::Drop if state.is_over_budget() => {
                // Only up to the newest known upload would an older copy of the archive be noticed.
                let newest = own.known.as_ref().and_then(|known| known.newest.as_ref());
                let guarded = Seqnos::up_to(newest.map_or(Seqno(0), |newest| newest.reach.sealed));
                let archived = match state.settings.only_reads_archive {
                    // It hears of no upload, and finds out by reading.
                    true => sealed,
                    false => guarded & &own.archived,
                };
                let derived = state.derived.unwrap_or(history.seqno());
                let derived = Seqnos::up_to(derived.min(state.droppable));
                let local =
                    (archived & &derived & &state.inventory.disk.verified) - &state.archive().cold;
                drop(guard);
                self.footing.spares(local, history)
            }
            Job::Drop => Seqnos::default(),
            Job::Fill => {
                // The newest are the other worker's.
                let older = Seqnos::up_to(state.reach().map_or(Seqno(0), |reach| reach.sealed));
                (sealed & &older) - &own.archived
            }
            Job::Written => own.archived.clone() & &state.archive().written,
            Job::Scrub => {
                let Some((rank, of)) = state.scrub_turn(now) else {
                    return Seqnos::default();
                };
                let share = own.archived.share(rank, of);
                let State {
                    inventory, archive, ..
                } = state;
                let (place, work) = (
                    &mut inventory.archive.scrub,
                    &mut archive.as_mut().expect("there is an archive").work,
                );
                place.left = std::mem::take(&mut place.left) & &inventory.archive.archived;
                let (due, has_ended) = self.scrub.due(place, work, &share, now);
                self.snapshots.is_doubted |= has_ended;
                due
            }
        }
    }

    fn work_on(
        &mut self,
        job: Job,
        history: &History,
        reader: &Reader,
        wanted: &Wanted,
        mut found: Found,
    ) -> Result<(), Error> {
        let name = wanted.segment.name();
        if job == Job::Drop {
            // No signature covers entries' ids, so only the very same bytes stand in for the disk's.
            match (examine_own(history, wanted)?, &found) {
                (Found::Good(own), Found::Good(theirs)) if own != theirs => found = Found::Damaged,
                (Found::Good(_) | Found::Absent, _) => {}
                (Found::Damaged | Found::Cold, _) => {
                    history.vetted().doubt(name);
                    return Err(wanted
                        .segment
                        .damaged("it is to be repaired before it is dropped"));
                }
            }
        }
        let is_cold = matches!(found, Found::Cold);
        let put = |name: &str, bytes| self.archive.put(name, bytes);
        let mended = self.archive.mend(history, reader, wanted, found, put);
        let mut state = self.archive.state();
        if !matches!(mended, Err(Error::Storage { .. })) {
            state.archive().work.doubted.remove(wanted.seqnos());
            state.archive().written.remove(wanted.seqnos());
        }
        if job == Job::Scrub {
            let was_good = matches!(mended, Ok(true));
            self.scrub.note(
                &mut state.inventory.archive.scrub,
                &wanted.segment,
                was_good,
            );
        }
        if is_cold && matches!(job, Job::Lean | Job::Drop) {
            let places = "the archive, other than in cold storage".into();
            return Err(Error::NotHeld {
                seqno: name.first(),
                places,
            });
        }
        mended.map(drop)
    }

    /// Lets the archive's copies of `segments`, which were just verified, stand in for the disk's.
    ///
    /// A drop is noted before it is made. Otherwise the replica restarts with a note from before its
    /// last uploads, takes an older copy of the archive for the real one, and goes on dropping.
    fn lean_on(&self, job: Job, history: &History, segments: &[&Wanted]) -> Result<(), Error> {
        if !history.chain().is_drill() {
            self.archive.confirm()?;
        }
        let (maintenance, mut dropped) = (&self.archive.maintenance, Vec::new());
        let mut state = self.archive.state();
        for wanted in segments {
            if job == Job::Drop {
                if !state.is_over_budget() {
                    break;
                }
                state.remove_local(wanted.seqnos(), wanted.segment.length());
                state.disk.absent.insert(wanted.seqnos());
                dropped.push(wanted.segment.name());
            }
            state.inventory.archive.leaned_on.insert(wanted.seqnos());
            state.archive().checked.insert(wanted.seqnos());
        }
        drop(state);
        if dropped.is_empty() {
            return Ok(());
        }
        let disk = &*maintenance.disk;
        let remove = |name: String| match disk.remove(&name).in_file(&name) {
            Err(error) if !error.is_not_found() => Err(error),
            _ => Ok(()),
        };
        let made = (maintenance.save())
            .and_then(|()| {
                dropped
                    .iter()
                    .map(SegmentName::to_string)
                    .try_for_each(remove)
            })
            .and_then(|()| disk.sync_folder(LEDGER).in_file(LEDGER));
        // A new listing finds whatever has stayed.
        self.archive.state().disk.work.is_listed &= made.is_ok();
        made.map_err(|error| Error::storage(disk, error))
    }
}

impl State {
    /// Copies that cannot even be proved count no more.
    fn disown_archived(&mut self, unproved: &Seqnos) {
        for run in unproved.runs() {
            self.inventory.archive.archived.remove(run.clone());
            self.inventory.archive.leaned_on.remove(run.clone());
            self.archive().work.doubted.remove(run.clone());
            self.archive().lost.insert(run);
        }
    }
}
