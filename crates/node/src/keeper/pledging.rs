//! How far a keeper's log and its fence have reached, noted beside its key. By that it knows a log that
//! was cut, or a data directory that was emptied or put back, from one that merely lags.
//!
//! Invariant: the pledge is written after the disk's sync and the verdict, so it never shows more than was held. It moves
//! only while the disk is whole, and is synced before the keeper answers. A keeper that lacks it
//! wakes as one that was emptied. One that cannot write it
//! stops: two such could be put back from backups, and neither would know.

use std::sync::Arc;

use kedge_books::Directory;
use kedge_local::Owner;
use kedge_protocol::Refusal;
use kedge_store::EntryId;
use kedge_trust::{Chain, Code, Fingerprint, Seqno, Term};
use parking_lot::Mutex;

use super::unpledged::Unpledged;
use crate::host::{Host, Pledged};

/// A keeper's process, as its ledger sees it.
pub struct Pledger {
    host: Arc<Host>,
    pledged: Pledged,
    pub unpledged: Unpledged,
    pending: Mutex<Pending>,
}

#[derive(Default)]
struct Pending {
    is_whole: bool,
    /// The log's end, if that has yet to be pledged.
    end: Option<(Fingerprint, EntryId)>,
}

impl Pledger {
    pub fn read(host: Arc<Host>) -> Result<Self, Refusal> {
        let pledged = Pledged::read(host.setup.vault.clone(), |_| true)?;
        if pledged.identity().is_none() {
            if host.setup.vault.has_damaged_pledge() {
                host.alarm(
                    "the file `pledge` beside this keeper's key was damaged, so it could not tell how much \
                     it once held. It writes that again once it has heard the others. Check that disk"
                        .into(),
                );
            }
            host.setup.vault.check_changeable().map_err(|why| {
                let message = format!(
                    "a keeper must be able to write the file `pledge` beside its key, or it could not \
                     tell that its data directory was put back: {why}. Make that folder writable"
                );
                Refusal::new(Code::StorageFailed, message)
            })?;
        }
        Ok(Self {
            unpledged: Unpledged::on(host.setup.disk.clone()),
            host,
            pledged,
            pending: Mutex::default(),
        })
    }

    /// The identity whose log the keeper last held on a whole disk.
    pub fn identity(&self) -> Option<Fingerprint> {
        self.pledged.identity()
    }

    /// The last entry of `identity` that the keeper is known to have held.
    pub fn under(&self, identity: &Fingerprint) -> Option<EntryId> {
        (self.identity() == Some(*identity)).then(|| self.pledged.under(identity).last)
    }

    /// The last revision of its note that the keeper is known to have stored under `identity`. A keeper
    /// has no vote, so that takes the term's place.
    pub fn revision(&self, identity: &Fingerprint) -> u64 {
        self.pledged.under(identity).term.0
    }

    /// Takes in that a whole disk has stored the note's `revision`. Blocks, if that is news.
    ///
    /// Three keepers record a successor. Two are restored from backups, which have the same log and no
    /// fence. They would wake each other with the other two, and confirm a payment that the successor lacks.
    pub fn note_revision(&self, identity: Fingerprint, revision: u64) -> Result<(), Refusal> {
        if self.identity() == Some(identity) && self.revision(&identity) < revision {
            (self.pledged).change(identity, |pledge| pledge.term = Term(revision))?;
        }
        Ok(())
    }

    /// Takes in that the held log ends at `last`. Blocks.
    pub fn note(&self, identity: Fingerprint, last: EntryId) -> Result<(), Refusal> {
        let mut pending = self.pending.lock();
        pending.end = Some((identity, last));
        self.pledge(&mut pending)?;
        self.unpledged.note_held(last)
    }

    /// Blocks, if a disk with a log has become whole.
    ///
    /// A keeper is emptied, copies a short log, and is then restored from a backup. Had it pledged the
    /// copy's end, nothing would be left to show that it once held more.
    pub fn note_disk(&self, is_whole: bool) -> Result<(), Refusal> {
        let mut pending = self.pending.lock();
        pending.is_whole = is_whole;
        self.pledge(&mut pending)
    }

    fn pledge(&self, Pending { is_whole, end }: &mut Pending) -> Result<(), Refusal> {
        let Some((identity, last)) = end.take_if(|_| *is_whole) else {
            return Ok(());
        };
        self.pledged.change(identity, |pledge| pledge.last = last)
    }
}

impl Owner for Pledger {
    fn alarm(&self, what: String) {
        self.host.alarm(what);
    }

    fn fail(&self, cause: Refusal) {
        self.host.fail(cause);
    }

    fn note_directory(&self, _: Fingerprint, _: Seqno, _: &Directory) -> Result<(), Refusal> {
        Ok(())
    }

    /// A block is pledged only after its verdict.
    fn note_synced(&self, _: Fingerprint, _: EntryId) -> Result<(), Refusal> {
        Ok(())
    }

    fn check_descent(&self, _: &Chain) -> Result<(), Refusal> {
        Ok(())
    }
}
