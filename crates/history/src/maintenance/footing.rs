//! The snapshot from which a disk under a budget restores its state without the archive.
//!
//! The newest snapshot has rotted, and the segments before it are dropped on its name. The archive
//! is lost, and takes the current state with it.

use std::collections::HashSet;

use kedge_store::FileSource;
use kedge_store::snapshot::{self, PieceFile, SnapshotFile};
use kedge_trust::Seqno;

use crate::{History, Seqnos};

#[derive(Default)]
pub(super) struct Footing {
    /// What the last snapshot that was read whole does not need.
    spared: Seqnos,
    /// Its pieces, most of which the next one shares.
    pieces: HashSet<PieceFile>,
    /// The last one that was read, whole or not.
    tried: Option<Seqno>,
}

impl Footing {
    /// The part of `local` that the state does not need. A newer snapshot is read once there is none.
    pub fn spares(&mut self, local: Seqnos, history: &History) -> Seqnos {
        if !local.is_empty() && (local.clone() & &self.spared).is_empty() {
            self.move_on(history);
        }
        local & &self.spared
    }

    fn move_on(&mut self, history: &History) -> Option<()> {
        let disk = history.disk();
        let newest = snapshot::list(&**disk).ok()?.pop();
        let newest = newest.filter(|it| Some(it.seqno) != self.tried)?;
        // The segment that ends at its cut stays, with all after it.
        let reader = history.reader().over(vec![disk.clone()]);
        let kept = reader.segment(&history.sealed_top(), newest.seqno).ok()?;
        self.tried = Some(newest.seqno);
        let warn =
            |error: &_| tracing::warn!("no segment is dropped until the next snapshot: {error}");
        self.pieces = self.read(&**disk, &newest.name).inspect_err(warn).ok()?;
        self.spared = Seqnos::up_to(kept.start().seqno());
        Some(())
    }

    fn read(&self, disk: &dyn FileSource, name: &str) -> kedge_store::Result<HashSet<PieceFile>> {
        let packing = SnapshotFile::read(disk, name)?.packing;
        let pieces = Vec::from_iter(packing.files(&packing.read_outline(&[disk])?));
        (pieces.iter().filter(|it| !self.pieces.contains(it)))
            .try_for_each(|piece| piece.read(disk).map(drop))?;
        Ok(HashSet::from_iter(pieces))
    }
}
