//! What a node must not forget when its data directory is rolled back or emptied: the last change of
//! the voters that it took, the identities that have ended, and about how far the ledger had come.
//! So the note lies beside its key.

use std::collections::BTreeSet;
use std::sync::Arc;

use arc_swap::ArcSwap;
use kedge_protocol::Refusal;
use kedge_rules::quorum::Quorum;
use kedge_rules::roll_call::VotersMark;
use kedge_store::{EntryId, ReplicaId};
use kedge_trust::{Checkpoint, Fingerprint};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Vault;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct MarksNote {
    voters: Option<(Fingerprint, VotersMark)>,
    fenced: BTreeSet<Fingerprint>,
    reached: Option<(Fingerprint, EntryId)>,
    /// The ledger at about that entry. Disks that forgot a term use its ids again, but not its roots.
    #[serde(default)]
    committed: Option<Checkpoint>,
    /// Nothing reads this, but the notes of earlier releases end with it.
    #[serde(default)]
    token: Option<(u64, ReplicaId)>,
}

pub struct Marks {
    vault: Arc<dyn Vault>,
    /// Never ahead of the vault's.
    note: ArcSwap<MarksNote>,
    writing: Mutex<()>,
}

impl Marks {
    pub fn read(vault: Arc<dyn Vault>) -> Result<Self, Refusal> {
        Ok(Self {
            note: ArcSwap::from_pointee(vault.marks()?),
            vault,
            writing: Mutex::new(()),
        })
    }

    pub fn voters(&self, identity: &Fingerprint) -> Option<VotersMark> {
        let (under, mark) = self.note.load().voters.clone()?;
        (under == *identity).then_some(mark)
    }

    /// The mark that the membership in `entry` calls for, unless the present one will do.
    pub fn due(
        &self,
        identity: &Fingerprint,
        entry: EntryId,
        quorum: Quorum,
    ) -> Option<VotersMark> {
        VotersMark::after(self.voters(identity).as_ref(), entry, quorum)
    }

    /// The log must be synced that far first. Blocks.
    pub fn note_voters(&self, identity: Fingerprint, mark: VotersMark) -> Result<(), Refusal> {
        self.update(|note| note.voters = Some((identity, mark)))
    }

    pub fn reached(&self, identity: &Fingerprint) -> Option<EntryId> {
        let (under, entry) = self.note.load().reached?;
        (under == *identity).then_some(entry)
    }

    pub fn committed(&self, identity: &Fingerprint) -> Option<Checkpoint> {
        let note = self.note.load();
        let (under, _) = note.reached?;
        note.committed.filter(|_| under == *identity)
    }

    /// Blocks.
    pub fn note_reached(
        &self,
        identity: Fingerprint,
        (entry, committed): (EntryId, Option<Checkpoint>),
    ) -> Result<(), Refusal> {
        self.update(|note| (note.reached, note.committed) = (Some((identity, entry)), committed))
    }

    pub fn is_fenced(&self, identity: &Fingerprint) -> bool {
        self.note.load().fenced.contains(identity)
    }

    /// A recovery fences the one replica of a site, and leaves it out. Its disk is rolled back, and
    /// gives the old leader that site again. Blocks.
    pub fn note_fence(&self, identity: Fingerprint) -> Result<(), Refusal> {
        self.update(|note| _ = note.fenced.insert(identity))
    }

    fn update(&self, change: impl FnOnce(&mut MarksNote)) -> Result<(), Refusal> {
        let _one_at_a_time = self.writing.lock();
        let mut note = MarksNote::clone(&self.note.load());
        change(&mut note);
        if note != **self.note.load() {
            self.vault.put_marks(&note)?;
            self.note.store(Arc::new(note));
        }
        Ok(())
    }
}
