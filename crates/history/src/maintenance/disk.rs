//! The worker that keeps the disk's copies. Most urgent first, it reads back what was just sealed,
//! checks copies that failed a read, verifies or fetches what is missing, and scrubs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kedge_reader::{Reader, SegmentCopy, Window, prefetch};
use kedge_store::{
    Disk, FileSource, Sealed, SegmentName, ThrottledDisk, write_all_atomic, write_atomic,
};
use kedge_trust::Seqno;

use super::backlog::{Backlog, Batch, Wanted};
use super::census::Census;
use super::check::{Found, examine_own, fetch};
use super::inventory::Arrival;
use super::salvage::Salvage;
use super::scrub::{self, Scrub};
use super::state::{Recognition, State, seqnos_of};
use super::{Maintenance, Pace, Worker};
use crate::seqnos::Seqnos;
use crate::{Error, History, budget};

/// Long enough to keep the peers' links full while the disk writes.
const REFILL: Batch = Batch {
    segments: 256,
    bytes: 2 << 30,
};
/// A usual segment from each of six peers, and one more that is being written.
const REFILL_WINDOW: Window = Window::new(8, 448 << 20);
/// Segments are written together, with one wait for the disk, up to this size.
const SMALL_WRITE: usize = 512 << 10;
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct DiskWorker {
    maintenance: Maintenance,
    doubted: Backlog,
    missing: Backlog,
    scrubbed: Backlog,
    scrub: Scrub,
    census: Census,
    salvage: Salvage,
    /// Whether the last batch of missing segments was on the disk, and needed only verifying.
    was_here: bool,
    /// The arrival that was last noted, and when.
    saved: Option<(Arrival, Duration)>,
}

/// How a missing segment was come by.
enum Obtained {
    Here(Bytes),
    Fetched(Bytes),
    /// Only a damaged copy was to be had, whose entries prove.
    Remains(Bytes, Error),
    /// It is not here, and the archive may stand in.
    Absent,
}

impl Worker for DiskWorker {
    fn step(&mut self, history: &History, now: Duration) -> Pace {
        if !self.maintenance.state.lock().has_started {
            if let Err(why) = self.maintenance.start(history) {
                tracing::warn!("the upkeep of the history waits: {why}");
                return Pace::Idle;
            }
            // A disk that owes its history is about to count, and only the note will then show it.
            if self.maintenance.state.lock().inventory.arrival != Arrival::Whole {
                self.save(now);
            }
        }
        self.read_back(history);
        let (is_listed, is_first) = {
            let own = &self.maintenance.state.lock().disk;
            (own.work.is_listed, !own.has_been_listed)
        };
        if (!is_listed || self.census.is_due(now))
            && let Err(error) = self.census.count_disk(&self.maintenance, history, now)
        {
            let problem = format!("this disk's segments cannot be listed: {error}");
            self.maintenance.state.lock().disk.work.problem = Some(problem);
            return Pace::Idle;
        }
        if is_first {
            return Pace::Hurry;
        }
        self.maintenance.state.lock().take_doubts(history);
        let reader = self.reader(history, now);
        if let Some(pace) = self.maintenance.prove_note(history, &reader, now) {
            return pace;
        }
        let pace = (self.check_doubted(history, &reader, now))
            .or_else(|| self.obtain(history, &reader, now))
            .or_else(|| self.salvage.step(&self.maintenance, history, now))
            .or_else(|| self.scrub(history, &reader, now));
        self.save(now);
        let mut state = self.maintenance.state.lock();
        // What only the archive has is not missed before the archive has been asked.
        if state.has_yet_to_ask_archive(now) {
            self.missing.excuse();
        }
        let work = &mut state.disk.work;
        (work.failed, work.problem) = (self.missing.lasting.clone(), self.missing.problem.clone());
        pace.unwrap_or(Pace::Idle)
    }

    /// The replica cannot say that it is open until the note has been read, and the disk listed.
    fn is_urgent(&self) -> bool {
        !self.maintenance.state.lock().disk.has_been_listed
    }
}

impl DiskWorker {
    pub fn new(maintenance: &Maintenance) -> Self {
        Self {
            maintenance: maintenance.clone(),
            doubted: Backlog::default(),
            missing: Backlog::default(),
            scrubbed: Backlog::default(),
            scrub: Scrub::new(),
            census: Census::default(),
            salvage: Salvage::default(),
            was_here: true,
            saved: None,
        }
    }

    /// The disk, then the peers. The archive comes last, and only while it answers.
    fn reader(&self, history: &History, now: Duration) -> Reader {
        let state = self.maintenance.state.lock();
        let disk: Arc<dyn FileSource> = history.disk().clone();
        let sources = [disk]
            .into_iter()
            .chain(state.donors(history, Seqno(1), 0, now));
        history.reader().over(sources.collect())
    }

    /// Moves the inventory on to the sealed end of `history`, counting what this replica sealed.
    fn read_back(&mut self, history: &History) {
        let (top, mut sealed) = (history.sealed_top(), Vec::new());
        while let Some(name) = history
            .vetted()
            .take_fresh(|name| name.first() <= top.seqno())
        {
            let copy = SegmentCopy {
                source: history.disk().clone(),
                name,
            };
            let checksums = copy.open().and_then(|sealed: Sealed| {
                let parts = sealed.split(&copy.read(0..sealed.length())?);
                parts
                    .map(|_| sealed.length())
                    .map_err(|error| copy.failed(error))
            });
            sealed.push((name, checksums));
        }
        let mut state = self.maintenance.state.lock();
        state.inventory.tree = (top.seqno(), top.frontier().root());
        for (name, length) in sealed {
            match length {
                Ok(length) => state.add_local(name, length),
                Err(_) => state.disk.damaged.insert(seqnos_of(name)),
            }
        }
    }

    fn check_doubted(&mut self, history: &History, reader: &Reader, now: Duration) -> Option<Pace> {
        let doubted = self.maintenance.state.lock().disk.work.doubted.clone();
        let batch = self
            .doubted
            .next((history, reader), &doubted, (0, 1), scrub::BATCH, now)?;
        batch
            .iter()
            .for_each(|wanted| _ = self.check(history, wanted));
        self.disown(&self.doubted.failed);
        Some(Pace::Hurry)
    }

    fn scrub(&mut self, history: &History, reader: &Reader, now: Duration) -> Option<Pace> {
        let due = {
            let State {
                inventory, disk, ..
            } = &mut *self.maintenance.state.lock();
            let (place, copies) = (&mut inventory.disk.scrub, &inventory.disk.verified);
            place.left = std::mem::take(&mut place.left) & copies;
            self.scrub.due(place, &mut disk.work, copies, now).0
        };
        for wanted in self
            .scrubbed
            .next((history, reader), &due, (0, 1), scrub::BATCH, now)?
        {
            let is_good = self.check(history, &wanted);
            history.disk().uncache(&wanted.segment.name().to_string());
            let place = &mut self.maintenance.state.lock().inventory.disk.scrub;
            self.scrub.note(place, &wanted.segment, is_good);
        }
        self.disown(&self.scrubbed.failed);
        Some(if self.scrub.is_sampling() {
            Pace::Hurry
        } else {
            Pace::Yield
        })
    }

    /// Reads a copy that counts. If it is bad or gone it counts no more, and is fetched again.
    fn check(&self, history: &History, wanted: &Wanted) -> bool {
        let found = examine_own(history, wanted);
        let is_good = matches!(found, Ok(Found::Good(_)));
        let mut state = self.maintenance.state.lock();
        state.disk.work.doubted.remove(wanted.seqnos());
        // Under a budget it may have been dropped since it was chosen.
        if !is_good && state.inventory.disk.verified.meets(wanted.seqnos()) {
            state.remove_local(wanted.seqnos(), wanted.segment.length());
            state.disk.damaged.insert(wanted.seqnos());
        }
        is_good || !state.disk.damaged.meets(wanted.seqnos())
    }

    /// Copies that cannot even be proved count no more either.
    fn disown(&self, unproved: &Seqnos) {
        let mut state = self.maintenance.state.lock();
        for run in (unproved.clone() & &state.inventory.disk.verified).runs() {
            state.remove_local(run.clone(), 0);
            state.disk.damaged.insert(run);
        }
    }

    fn obtain(&mut self, history: &History, reader: &Reader, now: Duration) -> Option<Pace> {
        let (wanted, must_fetch) = self.maintenance.state.lock().wanted_on_disk(now)?;
        let batch = if self.was_here { scrub::BATCH } else { REFILL };
        // Replicas that all came empty each begin elsewhere, and then fetch from each other.
        let share = self.maintenance.state.lock().turn();
        let batch = (self.missing).next((history, reader), &wanted, share, batch, now)?;
        let (maintenance, batch) = (
            self.maintenance.clone(),
            Vec::from_iter(batch.iter().enumerate()),
        );
        let is_spared = self.maintenance.state.lock().is_spared();
        let obtain = |(turn, wanted): &(usize, &Wanted)| {
            let is_repair = match examine_own(history, wanted) {
                Ok(Found::Good(bytes)) => return Ok(Obtained::Here(bytes)),
                Ok(Found::Absent) if !must_fetch.contains(wanted.segment.last()) => {
                    return Ok(Obtained::Absent);
                }
                Ok(Found::Absent) => false,
                // An unreadable sector is damage too.
                Ok(Found::Damaged | Found::Cold) | Err(_) => true,
            };
            let donors = {
                let mut state = maintenance.state.lock();
                if is_repair {
                    state.disk.damaged.insert(wanted.seqnos());
                }
                state.donors(history, wanted.segment.last(), *turn, now)
            };
            let fetch = || match fetch(history, wanted, donors) {
                Ok(bytes) => Ok(Obtained::Fetched(bytes)),
                Err(lack) => match lack.remains_for(wanted, history.disk().clone()) {
                    Some(bytes) => Ok(Obtained::Remains(bytes, lack.error)),
                    None => Err(lack.error),
                },
            };
            if is_spared {
                budget::exempt(fetch)
            } else {
                fetch()
            }
        };
        self.was_here = true;
        let weight = |(_, wanted): &(usize, &Wanted)| wanted.segment.length();
        prefetch(&batch, REFILL_WINDOW, weight, obtain, |results| {
            self.keep(
                history,
                batch.iter().map(|(_, wanted)| *wanted).zip(results),
            )
        });
        let is_owed = self.maintenance.state.lock().inventory.arrival != Arrival::Whole;
        Some(if self.was_here && !is_owed {
            Pace::Yield
        } else {
            Pace::Hurry
        })
    }

    fn keep<'a>(
        &mut self,
        history: &History,
        results: impl Iterator<Item = (&'a Wanted, Result<Obtained, Error>)>,
    ) {
        let (mut unwritten, mut size) = (Vec::new(), 0);
        for (wanted, obtained) in results {
            match obtained {
                Ok(Obtained::Here(bytes)) => {
                    history.disk().uncache(&wanted.segment.name().to_string());
                    self.maintenance
                        .state
                        .lock()
                        .add_local(wanted.segment.name(), bytes.len() as u64);
                }
                Ok(Obtained::Absent) => self
                    .maintenance
                    .state
                    .lock()
                    .disk
                    .absent
                    .insert(wanted.seqnos()),
                Ok(Obtained::Fetched(bytes)) => {
                    (size, self.was_here) = (size + bytes.len(), false);
                    unwritten.push((wanted, bytes));
                }
                Ok(Obtained::Remains(bytes, damage)) => {
                    let (disk, name) = (&*self.maintenance.disk, wanted.segment.name());
                    let unwritten = write_atomic(disk, &name.to_string(), &bytes).err();
                    history.reader().forget(name);
                    let error = unwritten.map_or(damage, |error| Error::storage(disk, error));
                    self.missing.put_off(wanted.seqnos(), &error);
                }
                Err(error) => self.missing.put_off(wanted.seqnos(), &error),
            }
            if size >= SMALL_WRITE {
                self.write(history, std::mem::take(&mut unwritten));
                size = 0;
            }
            if self.maintenance.disk.is_released() {
                return;
            }
        }
        self.write(history, unwritten);
    }

    fn write(&mut self, history: &History, segments: Vec<(&Wanted, Bytes)>) {
        let named =
            |(wanted, bytes): &(&Wanted, Bytes)| (wanted.segment.name().to_string(), bytes.clone());
        let files: Vec<_> = segments.iter().map(named).collect();
        let plain: Arc<dyn Disk> = self.maintenance.disk.clone();
        let disk = match files.iter().any(|(_, bytes)| bytes.len() > SMALL_WRITE) {
            true => Arc::new(ThrottledDisk(plain)),
            false => plain,
        };
        let written =
            write_all_atomic(&*disk, &files).map_err(|error| Error::storage(&*disk, error));
        for (wanted, bytes) in segments {
            let name = wanted.segment.name();
            if let Err(error) = &written {
                self.missing.put_off(wanted.seqnos(), error);
                continue;
            }
            history.reader().forget(name);
            history.disk().uncache(&name.to_string());
            let mut state = self.maintenance.state.lock();
            if state.disk.damaged.contains(wanted.segment.last()) {
                tracing::info!(%name, "repaired a segment on this disk");
                state.repaired += 1;
            }
            state.add_local(name, bytes.len() as u64);
        }
    }

    fn save(&mut self, now: Duration) {
        let arrival = self.maintenance.state.lock().inventory.arrival;
        if self
            .saved
            .is_none_or(|(saved, at)| saved != arrival || now >= at + SAVE_INTERVAL)
        {
            if let Err(error) = self.maintenance.save() {
                tracing::debug!("what was verified is not noted: {error}");
            }
            self.saved = Some((arrival, now));
        }
    }
}

impl State {
    /// What the disk is to verify, and the part of it to fetch if it is not here. Nothing until it
    /// is known whom to fetch from.
    fn wanted_on_disk(&self, now: Duration) -> Option<(Seqnos, Seqnos)> {
        self.peers.as_ref()?;
        let lacking = self.sealed() - &self.inventory.disk.verified;
        let Some(archive) = self.archive.as_ref().filter(|_| self.may_lean()) else {
            return Some((lacking.clone(), lacking));
        };
        let leaned_on = &self.inventory.archive.leaned_on;
        let must_fetch = match archive.recognition(now) {
            // Peers are asked for what a failing archive should hold, but not until the disk is full.
            Recognition::Refused(_) | Recognition::Failing(_) if self.is_over_budget() => {
                self.to_take_over() | &self.disk.damaged
            }
            Recognition::Refused(_) => lacking.clone(),
            Recognition::Failing(_) => lacking.clone() - leaned_on,
            Recognition::Unknown | Recognition::Recognised => {
                (self.disk.damaged.clone() | &archive.work.failed) & &lacking
            }
        };
        Some((
            (lacking - leaned_on - &self.disk.absent) | &must_fetch,
            must_fetch,
        ))
    }

    /// What a newcomer must fetch before it may take a peer's place.
    fn to_take_over(&self) -> Seqnos {
        let theirs = (self.members().filter(|_| self.is_newcomer))
            .filter_map(|peer| peer.holdings.as_ref())
            .fold(Seqnos::default(), |all, theirs| all | &theirs.on_disk);
        theirs & &self.missing()
    }

    /// Whether payments need not wait for this replica: a majority without it has its history.
    fn is_spared(&self) -> bool {
        let voters = self.members().filter(|peer| peer.votes);
        let at_rest = (voters.clone().filter_map(|peer| peer.holdings.as_ref()))
            .filter(|theirs| !theirs.is_verifying);
        self.leader != Some(self.settings.id)
            && at_rest.count() >= kedge_trust::majority(voters.count() + 1)
    }

    fn add_local(&mut self, name: SegmentName, length: u64) {
        let (own, seqnos) = (&mut self.inventory.disk, seqnos_of(name));
        if !own.verified.contains(name.first()) {
            own.bytes += length;
        }
        if name.first() == Seqno(1) {
            own.first_file = Some(name.to_string());
        }
        own.verified.insert(seqnos.clone());
        self.inventory.archive.leaned_on.remove(seqnos.clone());
        self.disk.damaged.remove(seqnos.clone());
        self.disk.absent.remove(seqnos);
    }
}
