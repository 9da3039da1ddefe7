//! What the upkeep of other derived files needs of this one: the archive, and room in the budget.

use bytes::Bytes;
use kedge_store::FileSource;
use kedge_trust::Seqno;

use super::Maintenance;
use super::recognise::GuardedArchive;
use super::state::Recognition;
use crate::{Error, History};

/// The archive, in the hands of the node whose turn it is to upload.
pub struct ArchiveTurn(GuardedArchive);

impl ArchiveTurn {
    pub fn files(&self) -> &dyn FileSource {
        &*self.0.archive
    }

    /// Stores a file, if the archive is still the known one, and reads it back.
    pub fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.0.put(name, bytes)
    }
}

impl Maintenance {
    /// `None` unless there is an archive, and this node is the one to write to it.
    pub fn archive_turn(&self, history: &History) -> Option<ArchiveTurn> {
        let archive = history.archive().filter(|_| !history.chain().is_drill())?;
        let mut state = self.state.lock();
        let is_turn = state.peers.is_some()
            && state.turn().0 == 0
            && state.archive().recognition == Recognition::Recognised;
        is_turn.then(|| ArchiveTurn(GuardedArchive::new(self, archive)))
    }

    /// Counts that many bytes towards the disk budget, beside the segments'. No segment that goes
    /// beyond `done` may be dropped, since those files have yet to be made from it.
    pub fn reserve(&self, bytes: u64, done: Seqno) {
        let mut state = self.state.lock();
        (state.reserved, state.derived) = (bytes, Some(done));
    }
}
