//! Looks after history in the background, through workers that never wait for each other:
//!
//! | worker | job |
//! | --- | --- |
//! | [`disk`] | verifies, fetches, repairs and scrubs the disk's copies |
//! | [`lookout`] | recognises the archive, and other histories in it |
//! | [`upload`] | keeps the archive level with the committed log |
//! | [`archive`] | fills, verifies, repairs and scrubs the rest of the archive, and drops local copies |
//! | [`ranges`] | copies the Merkle ranges out of the segments |
//!
//! Invariants:
//! - A copy counts only once it has been read and verified. A name in a listing is no copy.
//! - Only bytes that were checked whole are written, to the disk or to the archive.
//! - Only a disk budget lets a replica lean on the archive. Without one it fetches every segment,
//!   or replacing disks one by one would leave the archive's as the only copy.
//! - A local copy is dropped only under a budget, and only just after the recognised archive gave
//!   back the same bytes. Those that the newest snapshot needs always stay.
//! - No failure stops a worker. The job is put off, reported and tried again.
//! - Nothing is stored for each segment: every job is a set of seqnos.

mod archive;
mod arrears;
mod backlog;
mod census;
mod check;
mod closed;
mod derived;
mod disk;
mod footing;
mod former;
mod forwarding;
mod inventory;
mod lookout;
mod pipeline;
mod ranges;
mod recognise;
mod released;
mod rivals;
mod runs;
mod salvage;
mod scrub;
mod snapshots;
mod start;
mod state;
mod status;
mod upload;

use std::sync::Arc;
use std::time::Duration;

use kedge_store::{Archive, Entry, FileSource, ReplicaId, write_note};
use kedge_trust::{Evidence, Seqno, Time};
use parking_lot::Mutex;

pub use self::derived::ArchiveTurn;
pub use arrears::PROMISED;
pub(crate) use backlog::{Wanted, with_evidence};
pub use closed::{ClosedStatus, ClosedUpload};
pub use former::{FORMER_ARCHIVE, former_archive};
pub use inventory::{Arrival, Holdings};
pub use status::{Coverage, MaintenanceStatus};

use crate::index::Upload;
use crate::{AccountIndex, History, Seqnos};
use inventory::{Inventory, NOTE};
use released::Releasable;
use state::{ArchiveState, Recognition, State};

/// What a replica brings to its maintenance.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub id: ReplicaId,
    /// With none, the disk gets and keeps every segment.
    pub disk_budget: Option<u64>,
    /// Whether the disk counted for this identity when the engine started.
    pub counts: bool,
    /// Whether it counted for this identity, or for the last one that it saw open.
    pub is_intact: bool,
    /// Whether the ledger has had no recovery, so that a disk which counts has seen all of it.
    pub is_first_epoch: bool,
    /// For a keeper: it writes nothing to the archive, and takes no peer's word for what is there.
    pub only_reads_archive: bool,
}

/// Another replica.
#[derive(Clone)]
pub struct Peer {
    pub id: ReplicaId,
    pub files: Arc<dyn FileSource>,
    /// After a recovery onto new machines, only former members hold early history.
    pub is_member: bool,
    /// False for a spare, and for a replica that is still joining.
    pub votes: bool,
    /// What it said when last asked, if it answered.
    pub holdings: Option<Holdings>,
    /// Its [`Maintenance::checked`], if it was asked.
    pub checked: Option<Seqnos>,
}

/// One of maintenance's workers. Its steps block, and one may hang with the archive.
pub trait Worker: Send {
    /// Does a bounded part of the most urgent job. `now` is the time since maintenance began.
    fn step(&mut self, history: &History, now: Duration) -> Pace;

    /// Whether something waits on its steps, so that they should not give way to other work.
    fn is_urgent(&self) -> bool {
        false
    }
}

/// When a worker's next step is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// At once: history is short of a copy.
    Hurry,
    /// There is more to check, when payments leave time for it.
    Yield,
    /// There is nothing to do for now.
    Idle,
}

/// One replica's upkeep of its history, for as long as one engine runs. Clones share it.
#[derive(Clone)]
pub struct Maintenance {
    state: Arc<Mutex<State>>,
    disk: Arc<Releasable>,
    /// `None` for a drill too, which writes nothing there.
    archive: Option<Arc<Archive>>,
    /// What the note holds. Held while it is written, so that notes land in order.
    saved: Arc<Mutex<Option<Inventory>>>,
}

impl Maintenance {
    /// Reads and writes nothing yet.
    pub fn new(history: &History, settings: Settings) -> Self {
        Self {
            state: Arc::new(Mutex::new(State::new(history, settings))),
            disk: Arc::new(Releasable::new(history.disk().clone())),
            archive: history
                .archive()
                .filter(|_| !history.chain().is_drill())
                .cloned(),
            saved: Arc::default(),
        }
    }

    /// The workers, each of which must be stepped on its own.
    pub fn workers(&self, history: &History) -> Vec<Box<dyn Worker>> {
        let mut workers: Vec<Box<dyn Worker>> = vec![Box::new(disk::DiskWorker::new(self))];
        if let Some(archive) = history.archive() {
            let guarded = recognise::GuardedArchive::new(self, archive);
            if !history.chain().is_drill() {
                workers.push(Box::new(lookout::Lookout::new(guarded.clone())));
                workers.push(Box::new(upload::Uploader::new(guarded.clone())));
            }
            workers.push(Box::new(archive::ArchiveWorker::new(guarded)));
        } else if !history.chain().is_drill() {
            workers.push(Box::new(former::Inquirer(self.clone())));
        }
        workers.push(Box::new(ranges::RangeCopier::new(self)));
        if let Some(archive) = &self.archive {
            let guarded = recognise::GuardedArchive::new(self, archive);
            workers.push(Box::new(forwarding::Forwarder::new(guarded)));
        }
        workers
    }

    /// The worker that makes `index`. It lets go of the disk with the others.
    pub fn indexer(&self, index: &AccountIndex, disk_budget: Option<u64>) -> Box<dyn Worker> {
        self.state.lock().index_bytes = index.bytes();
        let archive = (self.archive.as_ref()).map(|it| recognise::GuardedArchive::new(self, it));
        let upload = archive
            .filter(|it| it.may_write())
            .map(|archive| -> Upload {
                Box::new(move |name, bytes| archive.put(name, bytes).map_err(std::io::Error::other))
            });
        index.worker_with(self.disk.clone(), disk_budget, upload)
    }

    /// Takes in the peers' latest answers. Reads of `history` may then ask those peers.
    pub fn hear(
        &self,
        history: &History,
        peers: Vec<Peer>,
        leader: Option<ReplicaId>,
        now: Duration,
    ) {
        let mut state = self.state.lock();
        let is_failing =
            |archive: &ArchiveState| matches!(archive.recognition(now), Recognition::Failing(_));
        let files = peers.iter().map(|peer| peer.files.clone()).collect();
        history.set_sources(files, state.archive.as_ref().is_some_and(is_failing));
        state.hear(peers, leader, now);
    }

    /// Whether a worker waits for [`Self::confirm`].
    pub fn wants_confirmation(&self) -> bool {
        self.state.lock().wants_confirmation
    }

    /// Notes that a majority, asked at `asked_at`, confirmed that nothing after `seqno` was committed.
    pub fn confirm(&self, asked_at: Duration, seqno: Seqno) {
        self.state.lock().confirmed = Some((asked_at, seqno));
    }

    /// Notes whether this node waits to be listed. While no archive can stand in, it then fetches
    /// its peers' segments even past its budget, as they keep them past theirs.
    pub fn note_newcomer(&self, is_newcomer: bool) {
        self.state.lock().is_newcomer = is_newcomer;
    }

    /// Keeps every segment after the one that ends at `seqno`, even past the budget.
    pub fn drop_only_through(&self, seqno: Seqno) {
        self.state.lock().droppable = seqno;
    }

    /// Notes the log as it was at the start. That much may have waited long, so it waits no more.
    pub fn note_inherited<'a>(&self, log: impl Iterator<Item = &'a Entry>) {
        self.state.lock().inherited = arrears::Inherited::of(log);
    }

    /// Counts the time for which transactions up to `committed` wait for the archive. It must be
    /// called every second or so, and by no worker alone, since those may hang.
    pub fn note_committed(&self, committed: Seqno, now: Duration) {
        let mut state = self.state.lock();
        if self.archive.is_some() && !state.settings.only_reads_archive {
            let owed = state.owed_to_archive(committed);
            state.archive().arrears.note(owed, now);
        }
    }

    /// Notes what this machine's clock says.
    pub fn note_time(&self, time: Time) {
        self.state.lock().clock = time;
    }

    /// Notes the newest snapshot that this replica has published or verified.
    pub fn note_snapshot(&self, evidence: Evidence) {
        self.state.lock().snapshot = Some(evidence);
    }

    /// Notes that the replica has said that it is open, which it then need not earn again.
    pub fn note_open(&self) {
        self.state.lock().inventory.arrival = Arrival::Whole;
    }

    /// What to tell the peers; nothing until the note has been read.
    pub fn holdings(&self) -> Option<Holdings> {
        self.state.lock().holdings()
    }

    /// The segments that this replica has itself verified in the archive since it started.
    pub fn checked(&self) -> Seqnos {
        let state = self.state.lock();
        (state.archive.as_ref()).map_or_else(Seqnos::default, |archive| archive.checked.clone())
    }

    /// The segments for which the archive stands in on this replica: none unless it has a disk budget,
    /// and last found the archive at work.
    pub fn leaned_on(&self) -> Seqnos {
        let state = self.state.lock();
        let is_at_work = |it: &ArchiveState| it.recognition == Recognition::Recognised;
        match state.archive.as_ref().is_some_and(is_at_work) {
            true => state.inventory.archive.leaned_on.clone() - &state.missing(),
            false => Seqnos::default(),
        }
    }

    /// Whether it would have a use for its peers' [`Self::checked`].
    pub fn shares_checks(&self) -> bool {
        let state = self.state.lock();
        state.may_lean() && !state.missing().is_empty()
    }

    pub fn status(&self, committed: Seqno, now: Duration) -> MaintenanceStatus {
        self.state.lock().status(committed, now)
    }

    /// Returns once no worker can change the disk any more. It never waits for the archive or a
    /// peer, so a step in flight may simply be abandoned.
    pub fn release_disk(&self) {
        self.disk.release();
    }

    /// Makes the note hold all that was known at the call.
    fn save(&self) -> kedge_store::Result<()> {
        let mut saved = self.saved.lock();
        let inventory = self.state.lock().inventory.clone();
        if saved.as_ref() != Some(&inventory) {
            write_note(&*self.disk, NOTE, &inventory)?;
            *saved = Some(inventory);
        }
        Ok(())
    }
}
