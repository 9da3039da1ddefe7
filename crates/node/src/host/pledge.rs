//! A node's [`Pledge`], beside its key.
//!
//! It is synced before each acknowledgement, and after the log. Were the two synced together, a power
//! loss could leave a majority with pledges of an entry that no log holds, as a rollback does.

use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_rules::marks::Pledge;
use kedge_store::{EntryId, Index};
use kedge_trust::{Fingerprint, Term};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Vault;

/// It has one length, so that it can be written over itself.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct PledgeNote {
    identity: Fingerprint,
    /// The term of the vote, and the term and index of the entry.
    numbers: [[u8; 8]; 3],
}

pub struct Pledged {
    vault: Arc<dyn Vault>,
    known: Mutex<Option<(Fingerprint, Pledge)>>,
    writing: Mutex<()>,
}

impl Pledged {
    /// A pledge counts only if its identity `is_marked`, so to remove the marks is to remove it too.
    pub fn read(
        vault: Arc<dyn Vault>,
        is_marked: impl Fn(&Fingerprint) -> bool,
    ) -> Result<Self, Refusal> {
        let note = vault.pledge()?.filter(|note| is_marked(&note.identity));
        let known = note.map(|PledgeNote { identity, numbers }| {
            let [voted, term, index] = numbers.map(u64::from_be_bytes);
            let (term, index) = (Term(term), Index(index));
            let (term, last) = (Term(voted), EntryId { term, index });
            (identity, Pledge { term, last })
        });
        Ok(Self {
            vault,
            known: Mutex::new(known),
            writing: Mutex::new(()),
        })
    }

    pub fn identity(&self) -> Option<Fingerprint> {
        self.known.lock().map(|(identity, _)| identity)
    }

    pub fn under(&self, identity: &Fingerprint) -> Pledge {
        let own = self.known.lock().filter(|(under, _)| under == identity);
        own.map_or(Pledge::NONE, |(_, pledge)| pledge)
    }

    /// Blocks.
    pub fn change(
        &self,
        identity: Fingerprint,
        change: impl FnOnce(&mut Pledge),
    ) -> Result<(), Refusal> {
        let _one_at_a_time = self.writing.lock();
        let mut pledge = self.under(&identity);
        change(&mut pledge);
        let numbers = [pledge.term.0, pledge.last.term.0, pledge.last.index.0];
        let numbers = numbers.map(u64::to_be_bytes);
        self.vault.put_pledge(&PledgeNote { identity, numbers })?;
        *self.known.lock() = Some((identity, pledge));
        Ok(())
    }
}
