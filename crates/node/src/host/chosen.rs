//! The identity that this machine has chosen for each approved plan.
//!
//! The note lies beside the machine's own key. Otherwise: a plan opens a service, the data
//! directories are emptied, and one operator opens a second service with the same approvals.

use std::sync::Arc;

use kedge_protocol::Refusal;
use kedge_rules::approvals::{self, Choice};
use kedge_trust::{Code, Fingerprint, Hash};
use parking_lot::Mutex;

use super::Vault;

/// The hash of each approval with its identity, oldest first.
pub type ChosenNote = Vec<(Hash, Choice<Fingerprint>)>;

/// Older plans are forgotten.
const MOST_PLANS: usize = 1024;

pub struct Chosen {
    vault: Arc<dyn Vault>,
    note: Mutex<ChosenNote>,
    writing: Mutex<()>,
}

impl Chosen {
    pub fn read(vault: Arc<dyn Vault>) -> Result<Self, Refusal> {
        Ok(Self {
            note: vault.chosen()?.into(),
            vault,
            writing: Mutex::new(()),
        })
    }

    pub fn get(&self, approval: &Hash) -> Option<Choice<Fingerprint>> {
        let note = self.note.lock();
        let (_, choice) = note.iter().rfind(|(known, _)| known == approval)?;
        Some(*choice)
    }

    /// Refuses unless `identity`, which descends from `ancestors`, may be chosen for `approval`.
    pub fn check(
        &self,
        approval: &Hash,
        identity: Fingerprint,
        ancestors: &[Fingerprint],
    ) -> Result<(), Refusal> {
        match self.get(approval) {
            Some(other) if !approvals::may_choose(Some(other), identity, ancestors) => {
                let other = other.identity;
                let message = format!(
                    "this approval has been used: this machine chose identity {other} for it. \
                     Recover from that certificate, or make a new plan with --supersede {other}"
                );
                Err(Refusal::new(Code::NotApproved, message))
            }
            _ => Ok(()),
        }
    }

    /// Chooses durably, if [`Self::check`] allows it. Blocks.
    pub fn choose(
        &self,
        approval: Hash,
        identity: Fingerprint,
        ancestors: &[Fingerprint],
    ) -> Result<(), Refusal> {
        let _one_at_a_time = self.writing.lock();
        self.check(&approval, identity, ancestors)?;
        if self
            .get(&approval)
            .is_some_and(|known| known.identity == identity)
        {
            return Ok(());
        }
        let (mut note, has_opened) = (self.note.lock().clone(), false);
        note.retain(|(known, _)| *known != approval);
        note.push((
            approval,
            Choice {
                identity,
                has_opened,
            },
        ));
        note.drain(..note.len().saturating_sub(MOST_PLANS));
        self.vault.put_chosen(&note)?;
        *self.note.lock() = note;
        Ok(())
    }

    /// Notes durably that the identity chosen for `approval` has opened. Blocks.
    pub fn note_opened(&self, approval: &Hash) -> Result<(), Refusal> {
        let _one_at_a_time = self.writing.lock();
        let mut note = self.note.lock().clone();
        let unopened =
            |(known, choice): &&mut (Hash, Choice<_>)| known == approval && !choice.has_opened;
        if let Some((_, choice)) = note.iter_mut().find(unopened) {
            choice.has_opened = true;
            self.vault.put_chosen(&note)?;
            *self.note.lock() = note;
        }
        Ok(())
    }
}
