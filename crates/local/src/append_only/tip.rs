//! All that is checked of an entry before it is written. None of it needs the accounts.
//!
//! Invariant: whatever passes can be written and read back. Otherwise one block would leave every keeper
//! with a log that it takes for damaged.

use std::sync::Arc;

use kedge_books::{Block, BlockHashes, Change, Directory, State, Version};
use kedge_protocol::Refusal;
use kedge_rules::keepers::End;
use kedge_rules::keepers::verdict::check_own_leaves;
use kedge_store::bounds::Fill;
use kedge_store::{Entry, Index, Terms};
use kedge_trust::merkle::Frontier;
use kedge_trust::{BlockHeader, Code, Epoch, LedgerId, PublicKey, Seqno, Time};

use crate::OpenLedger;
use crate::changes::changes_of;
use crate::window::end_of;

/// What going through some entries has made.
#[derive(Default)]
pub struct Passed {
    /// The directory as each block that changed it left it, with that block's end.
    pub directories: Vec<(Seqno, Arc<Directory>)>,
    /// Those of each block with transactions.
    pub hashes: Vec<(Index, BlockHashes)>,
    /// The furthest that any says to be released.
    pub released: Seqno,
    /// That of the last block.
    pub time: Time,
}

impl Passed {
    fn add(&mut self, entry: &Entry, hashes: BlockHashes) {
        self.hashes.push((entry.id.index, hashes));
        let stamp = entry.block().and_then(|block| block.stamp);
        self.time = stamp.map_or(self.time, |it| it.time);
    }
}

/// The end of a log, synced or not.
#[derive(Clone)]
pub struct Tip {
    pub end: End,
    tree: Frontier,
    directory: Arc<Directory>,
    /// Of the operators' last request. Only executing moves the directory's own.
    version: Version,
    fill: Fill,
}

impl Tip {
    /// Of a log that a restore has verified, and of which nothing is applied yet.
    pub fn of(ledger: &OpenLedger) -> (Self, Passed) {
        let (window, mut tree) = (ledger.window.read(), ledger.head.start.clone());
        let mut directory = ledger.directory.load_full();
        let (mut passed, mut version) = (Passed::default(), directory.newest_version());
        passed.directories.push((tree.seqno(), directory.clone()));
        passed.released = window.signed_commit();
        let machine = ledger.machine.try_read().expect("nothing executes yet");
        passed.time = machine.executor.state().time();
        for entry in window.range(Index::after(window.base()).0..u64::MAX) {
            let Some(block) = entry.block().filter(|block| block.count > 0) else {
                continue;
            };
            let hashes = grow(&mut tree, block).expect("a verified log is in order");
            passed.add(entry, hashes);
            let changes = changes_of(block);
            for (_, change) in &changes {
                let _shown_by_executing = Arc::make_mut(&mut directory).apply(change);
                if let Change::Intent(intent) = change {
                    version = version.max(intent.version);
                }
            }
            if !changes.is_empty() {
                passed.directories.push((block.last(), directory.clone()));
            }
        }
        let end = window.last().and_then(|last| window.end_by(last.index));
        let tip = Self {
            end: end.expect("a verified log has its opening"),
            tree,
            directory,
            version,
            fill: window.fill(),
        };
        (tip, passed)
    }

    /// Of a log that has been executed up to its `end`.
    pub fn at(end: End, state: &State, fill: Fill) -> Self {
        Self {
            end,
            tree: state.frontier().clone(),
            directory: state.directory().clone(),
            version: state.directory().newest_version(),
            fill,
        }
    }

    /// The tip after `entries`, if they come next, `signer` signed them, and they make no change
    /// without its approvals.
    pub fn after(
        mut self,
        entries: &[Entry],
        signer: (PublicKey, LedgerId, Epoch),
    ) -> Result<(Self, Passed), Refusal> {
        let (mut last, mut passed) = (self.end.entry, Passed::default());
        for entry in entries {
            let refuse = |code, why: &str| Refusal::new(code, format!("entry {} {why}", entry.id));
            let foreign = || refuse(Code::HistoryDiverged, "does not extend this log");
            let unsound = |why: &str| refuse(Code::BadRequest, &format!("is refused: {why}"));
            if entry.id.index != Index::after(Some(last)) || entry.id.term < last.term {
                return Err(foreign());
            }
            last = entry.id;
            self.fill.admit(entry).map_err(unsound)?;
            entry.check_alone().map_err(unsound)?;
            let Some(block) = entry.block() else { continue };
            let header = BlockHeader::verify(&block.signature, &signer.0)?;
            let hashes = grow(&mut self.tree, block).ok_or_else(foreign)?;
            if (header.ledger, header.epoch) != (signer.1, signer.2)
                || (entry.check_signed(&header, &self.tree, Terms::Signed)).is_err()
            {
                return Err(foreign());
            }
            if (block.closes.as_ref()).is_some_and(|it| *it != self.tree || block.count == 0) {
                return Err(unsound("it closes its segment with another tree"));
            }
            // Ransomware has the service key. It signs a block that makes its own machines the
            // keepers, or its own keys the operators', and the real keepers then obey it.
            let changes = Vec::from_iter(changes_of(block).into_iter().map(|(_, it)| it));
            if !changes.is_empty() {
                let after = (self.directory).check_recorded(signer.0.fingerprint(), &changes);
                let unapproved = |why| refuse(Code::NotApproved, &format!("is refused: {why}"));
                self.directory = Arc::new(after.map_err(unapproved)?);
                (passed.directories).push((block.last(), self.directory.clone()));
            }
            self.version = check_own_leaves(block, &changes, self.version).map_err(unsound)?;
            passed.released = passed.released.max(header.commit);
            if let Some(end) = end_of(entry) {
                self.end = end;
                passed.add(entry, hashes);
            }
        }
        if last != self.end.entry {
            let why = "entries without transactions must come with the next block";
            return Err(Refusal::new(Code::BadRequest, why));
        }
        Ok((self, passed))
    }
}

/// Adds the block's leaves, if it comes next and has those that it says.
fn grow(tree: &mut Frontier, block: &Block) -> Option<BlockHashes> {
    (block.first == tree.seqno().next() && block.check_framing().is_ok()).then_some(())?;
    let hashed = block.hashed();
    if block.count > 0 {
        hashed.grow(tree);
    }
    Some(hashed.into_hashes())
}
