//! How far a keeper's log has reached, noted beside its key. By that it knows a log that was cut, or a
//! data directory that was emptied or put back, from one that merely lags.
//!
//! Invariant: the note is written after the log's sync, so it never shows more than was held. It is not
//! synced itself. A keeper that lacks it wakes from the others all the same, as one that may have been
//! rolled back.

use std::sync::Arc;

use kedge_books::Directory;
use kedge_local::Owner;
use kedge_protocol::Refusal;
use kedge_store::EntryId;
use kedge_trust::{Chain, Fingerprint, Seqno};

use crate::host::{Host, Pledged};

/// A keeper's process, as its ledger sees it.
pub struct Pledger {
    host: Arc<Host>,
    pledged: Pledged,
}

impl Pledger {
    pub fn read(host: Arc<Host>) -> Result<Self, Refusal> {
        let pledged = Pledged::read(host.setup.vault.clone(), |_| true)?.unsynced();
        Ok(Self { host, pledged })
    }

    /// The identity whose log the keeper last held.
    pub fn identity(&self) -> Option<Fingerprint> {
        self.pledged.identity()
    }

    /// The last entry of `identity` that the keeper is known to have held.
    pub fn under(&self, identity: &Fingerprint) -> Option<EntryId> {
        (self.identity() == Some(*identity)).then(|| self.pledged.under(identity).last)
    }

    /// The keeper's note must have any loss by now, since `last` may be less than before. Blocks.
    pub fn note(&self, identity: Fingerprint, last: EntryId) {
        if let Err(why) = self.pledged.change(identity, |pledge| pledge.last = last) {
            tracing::debug!("cannot note how far the log reaches: {why}");
        }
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

    fn note_synced(&self, identity: Fingerprint, last: EntryId) -> Result<(), Refusal> {
        self.note(identity, last);
        Ok(())
    }

    fn check_descent(&self, _: &Chain) -> Result<(), Refusal> {
        Ok(())
    }
}
