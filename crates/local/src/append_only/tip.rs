//! All that is checked of an entry before it is synced. None of it needs the accounts.

use std::sync::Arc;

use kedge_books::{Block, Directory};
use kedge_protocol::Refusal;
use kedge_rules::keepers::End;
use kedge_store::{Entry, Index, Terms};
use kedge_trust::merkle::{CompactRange, Frontier};
use kedge_trust::{BlockHeader, Code, Epoch, LedgerId, PublicKey, Seqno};

use crate::OpenLedger;
use crate::changes::changes_of;
use crate::window::end_of;

/// The directory as each block that changed it left it, with that block's end.
type Directories = Vec<(Seqno, Arc<Directory>)>;

/// The end of a log, synced or not.
#[derive(Clone)]
pub struct Tip {
    pub end: End,
    tree: Frontier,
    directory: Arc<Directory>,
}

impl Tip {
    /// Of a log that a restore has verified, and of which nothing is applied yet.
    pub fn of(ledger: &OpenLedger) -> (Self, Directories) {
        let (window, mut tree) = (ledger.window.read(), ledger.head.start.clone());
        let mut directory = ledger.directory.load_full();
        let mut directories = vec![(tree.seqno(), directory.clone())];
        let entries = window.range(Index::after(window.base()).0..u64::MAX);
        for block in entries.filter_map(Entry::block) {
            grow(&mut tree, block).expect("a verified log is in order");
            let changes = changes_of(block);
            for (_, change) in &changes {
                let _shown_by_executing = Arc::make_mut(&mut directory).apply(change);
            }
            if !changes.is_empty() {
                directories.push((block.last(), directory.clone()));
            }
        }
        let end = window.last().and_then(|last| window.end_by(last.index));
        let end = end.expect("a verified log has its opening");
        let tip = Self {
            end,
            tree,
            directory,
        };
        (tip, directories)
    }

    /// The tip after `entries`, if they come next, `signer` signed them, and they make no change
    /// without its approvals.
    pub fn after(
        mut self,
        entries: &[Entry],
        signer: (PublicKey, LedgerId, Epoch),
    ) -> Result<(Self, Directories), Refusal> {
        let (mut last, mut directories) = (self.end.entry, Vec::new());
        for entry in entries {
            let refuse = |code, why: &str| Refusal::new(code, format!("entry {} {why}", entry.id));
            let foreign = || refuse(Code::HistoryDiverged, "does not extend this log");
            if entry.id.index != Index::after(Some(last)) || entry.id.term < last.term {
                return Err(foreign());
            }
            last = entry.id;
            let Some(block) = entry.block() else { continue };
            let header = BlockHeader::verify(&block.signature, &signer.0)?;
            grow(&mut self.tree, block).ok_or_else(foreign)?;
            if (header.ledger, header.epoch) != (signer.1, signer.2)
                || (entry.check_signed(&header, &self.tree, Terms::Signed)).is_err()
            {
                return Err(foreign());
            }
            // Ransomware has the service key. It signs a block that makes its own machines the
            // keepers, or its own keys the operators', and the real keepers then obey it.
            let changes = Vec::from_iter(changes_of(block).into_iter().map(|(_, it)| it));
            if !changes.is_empty() {
                let after = (self.directory).check_recorded(signer.0.fingerprint(), &changes);
                let unapproved = |why| refuse(Code::NotApproved, &format!("is refused: {why}"));
                self.directory = Arc::new(after.map_err(unapproved)?);
                directories.push((block.last(), self.directory.clone()));
            }
            self.end = end_of(entry).unwrap_or(self.end);
        }
        if last != self.end.entry {
            let why = "entries without transactions must come with the next block";
            return Err(Refusal::new(Code::BadRequest, why));
        }
        Ok((self, directories))
    }
}

/// Adds the block's leaves, if it comes next and has as many as it says.
fn grow(tree: &mut Frontier, block: &Block) -> Option<()> {
    (block.first == tree.seqno().next()).then_some(())?;
    let range = CompactRange::of_leaves(block.first.index(), &block.leaf_hashes());
    tree.append(&range).ok()?;
    (tree.seqno() == block.last()).then_some(())
}
