//! The one ledger of a process, and what it can say of its log whether or not that is loaded.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arc_swap::ArcSwapOption;
use kedge_books::Directory;
use kedge_ids::{Ids, Shelf};
use kedge_protocol::{FetchEntries, Refusal};
use kedge_restore::verify_blocks;
use kedge_rules::discard;
use kedge_store::{Disk, Entry, EntryId, FileSource, Head, Membership, SegmentName, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, BlockHeader, Code, Fingerprint, Hash, Seqno};
use parking_lot::Mutex;

use crate::{Loaded, OpenLedger, Owner};

/// A peer that lacks more of the log than this reads files instead.
const MOST_ENTRY_BYTES: usize = 32 << 20;

type FileLengths = Vec<(String, u64)>;

pub struct LocalLedger {
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) owner: Arc<dyn Owner>,
    loaded: ArcSwapOption<OpenLedger>,
    /// A log that was read from files, with the lengths that they had.
    read: Mutex<Option<(FileLengths, Tail)>>,
    verifies_reads: AtomicBool,
    id_runs: Arc<Shelf>,
}

/// Where a log ends, and who it says the replicas are.
pub struct Summary {
    pub last: Option<EntryId>,
    pub seqno: Seqno,
    pub root: Option<Hash>,
    pub committed: Seqno,
    pub membership: Membership,
    /// As of the last entry applied, if a state is loaded.
    pub directory: Option<Arc<Directory>>,
    /// The entries whose changes that directory lacks.
    pub unapplied: Vec<Entry>,
}

impl LocalLedger {
    pub fn new(disk: Arc<dyn Disk>, owner: Arc<dyn Owner>) -> Self {
        Self {
            disk,
            owner,
            loaded: ArcSwapOption::empty(),
            read: Mutex::default(),
            id_runs: Arc::default(),
            verifies_reads: AtomicBool::new(false),
        }
    }

    /// Goes on from `loaded`, and lends the result. Any earlier loan must have been taken back.
    pub async fn open(&self, loaded: Loaded) -> Result<Arc<OpenLedger>, Refusal> {
        self.unload();
        let disk = self.disk.clone();
        let (log, loaded) =
            offload(move || (OpenLedger::open_log(disk, &loaded.tail), loaded)).await;
        let around = (
            self.disk.clone(),
            self.owner.clone(),
            Ids::new(self.id_runs.clone()),
        );
        let open = Arc::new(OpenLedger::start(around, loaded, log?));
        self.loaded.store(Some(open.clone()));
        Ok(open)
    }

    /// Lets go of all that is in memory: the state is in doubt, or the files are about to change.
    pub fn unload(&self) {
        self.loaded.store(None);
        self.read.lock().take();
        self.verifies_reads.store(false, Ordering::Relaxed);
    }

    /// The ledger of `identity` if that is loaded, whether it is lent or at rest.
    pub fn loaded(&self, identity: &Fingerprint) -> Option<Arc<OpenLedger>> {
        (self.loaded.load_full()).filter(|open| open.identity == *identity)
    }

    /// Refuses a disk whose every log is of another ledger than the anchor's, before anything is
    /// written to it or concluded from its notes. Blocks.
    pub fn check_own(&self, anchor: &Anchor) -> Result<(), Refusal> {
        let (names, disk) = (SegmentName::list_open(&*self.disk), &*self.disk);
        let heads = (names.iter().flatten()).map(|name| Head::read(disk, &name.to_string()));
        let ledgers = Vec::from_iter(heads.map(|head| head.ok().map(|head| head.ledger)));
        let (Some((own, _)), Some(Some(found))) = (anchor.minted_for(), ledgers.last()) else {
            return Ok(());
        };
        if ledgers.iter().any(|it| it.is_none_or(|it| it == own)) {
            return Ok(());
        }
        let message = format!(
            "{} holds another service's ledger, {found}, and this node's certificate is of ledger \
             {own}. Nothing there has been changed. Mount this node's own disk or an empty one, \
             and start it again; or, if the disk is right, give it that service's certificate",
            disk.label()
        );
        Err(Refusal::new(Code::UnknownIdentity, message))
    }

    /// Makes every later read of the log's files verify it, where otherwise only a restore would.
    pub fn verify_reads(&self) {
        self.verifies_reads.store(true, Ordering::Relaxed);
        self.read.lock().take();
    }

    /// The anchor's log: from memory if it is loaded, or else as `read` finds it on `source`. Blocks.
    pub fn log(
        &self,
        anchor: &Anchor,
        source: &dyn FileSource,
        read: impl FnOnce(&dyn FileSource, &Anchor) -> Result<Tail, kedge_restore::Error>,
    ) -> Result<Tail, Refusal> {
        let identity = anchor.fingerprint();
        if let Some(tail) = self.loaded(&identity).and_then(|open| open.tail()) {
            return Ok(tail);
        }
        let files = open_files(source);
        if let Some((_, tail)) = self.last_read(&identity).filter(|(then, _)| *then == files) {
            return Ok(tail);
        }
        let tail = read(source, anchor)?;
        if self.verifies_reads.load(Ordering::Relaxed) {
            verify_blocks(anchor, &tail)?;
        }
        *self.read.lock() = Some((files, tail.clone()));
        Ok(tail)
    }

    /// The entries that a peer lacks, if this log goes on from the peer's.
    pub fn entries(&self, identity: &Fingerprint, wanted: &FetchEntries) -> Option<Vec<Entry>> {
        let entries = match self.loaded(identity) {
            Some(open) => open.entries_after(wanted.previous)?,
            None => entries_after(&self.last_read(identity)?.1, wanted.previous)?,
        };
        let entries = wanted.lacking(&entries)?;
        let bytes: usize = entries.iter().map(Entry::encoded_len).sum();
        (bytes <= MOST_ENTRY_BYTES).then(|| entries.to_vec())
    }

    fn last_read(&self, identity: &Fingerprint) -> Option<(FileLengths, Tail)> {
        let read = self.read.lock().clone();
        read.filter(|(_, tail)| tail.head().key.fingerprint() == *identity)
    }
}

impl OpenLedger {
    pub fn summary(&self) -> Summary {
        // A commit stores its directory first, so no change is missed between these two.
        let applied = self.applied.borrow().entry;
        let directory = Some(self.directory.load_full());
        let unapplied = self.entries_after(applied).unwrap_or_default();
        let (committed, window) = (self.committed(), self.window.read());
        Summary {
            last: window.last(),
            seqno: window.last_seqno(),
            root: (window.checkpoint_at(window.last_seqno())).map(|end| end.root),
            membership: window.membership(),
            committed,
            directory,
            unapplied,
        }
    }
}

impl From<&Tail> for Summary {
    fn from(tail: &Tail) -> Self {
        Self {
            last: tail.last_id(),
            seqno: tail.last_seqno(),
            root: last_root(tail),
            committed: discard::signed_commit(tail.entries(), &tail.head().key),
            membership: tail.membership().unzip().1.unwrap_or_default(),
            directory: None,
            unapplied: tail.entries().cloned().collect(),
        }
    }
}

pub(crate) fn last_root(tail: &Tail) -> Option<Hash> {
    match tail.entries().rev().find_map(Entry::block) {
        Some(block) => BlockHeader::peek(&block.signature).ok().map(|it| it.root),
        None => Some(tail.head().start.root()),
    }
}

/// The entries after `previous`, if `log` has that entry or begins right after it.
pub(crate) fn entries_after(log: &Tail, previous: Option<EntryId>) -> Option<Vec<Entry>> {
    let ids = log.entries().map(|entry| Some(entry.id));
    let skipped = ([log.head().previous].into_iter().chain(ids)).position(|id| id == previous)?;
    Some(log.entries().skip(skipped).cloned().collect())
}

fn open_files(source: &dyn FileSource) -> FileLengths {
    let names = source.list_unsealed().unwrap_or_default().into_iter();
    let with_length = |name: String| Some((name.clone(), source.read_end(&name, 0).ok()?.1));
    names.filter_map(with_length).collect()
}
