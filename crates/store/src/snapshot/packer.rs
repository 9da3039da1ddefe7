//! Writes snapshots, each built on the one before.
//!
//! A file is built on only if this process wrote it or has read it back. Since files also rot
//! afterwards, each new snapshot checks the length of all of them and reads some again, in turn.
//! A bad piece of the current state is written again from memory, which also mends every older
//! snapshot that shares it.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use kedge_books::{Outline, State};
use kedge_trust::{Evidence, Receipt, leaf};

use super::{Packing, PieceFile, Retention, SnapshotFile, piece, retention};
use crate::{
    disk::{self, Disk},
    error::{Error, Result},
    shelf::PIECES,
};

/// What creating and syncing a file costs, as the bytes that could be written in that time.
const FILE_COST: u64 = 64 << 10;
/// More deltas than this would save little writing, and slow down every restart.
const REBASE_AFTER: usize = 64;
/// Each snapshot reads this many bytes of the older files again.
const RECHECK_BYTES: u64 = 8 << 20;

/// The writer of one data directory's snapshots.
#[derive(Debug, Default)]
pub struct Packer {
    retention: Retention,
    /// The packing to build on.
    previous: Option<Packing>,
    /// The files that are known to be good, with the one checked longest ago first.
    sound: VecDeque<PieceFile>,
    /// The files of staged snapshots that may yet be published.
    staged: Vec<Weak<BTreeSet<PieceFile>>>,
    snapshot_bytes: u64,
}

/// A snapshot whose pieces are durable, and are kept for as long as this value lives.
#[derive(Clone, Debug)]
pub struct Staged {
    evidence: Evidence,
    packing: Packing,
    files: Arc<BTreeSet<PieceFile>>,
}

impl Staged {
    /// The evidence that the snapshot waits for.
    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }
}

impl Packer {
    /// A writer that builds on `previous` if it can: the packing of a snapshot that was verified.
    pub fn new(previous: Option<Packing>) -> Self {
        Self {
            previous,
            ..Self::default()
        }
    }

    pub fn set_retention(&mut self, retention: Retention) {
        self.retention = retention;
    }

    /// The size of the newest snapshot published, with all its pieces; 0 before the first.
    pub fn snapshot_bytes(&self) -> u64 {
        self.snapshot_bytes
    }

    /// Writes the files for a snapshot of `state`, whose outline is `outline`.
    /// `delta` leads to it from the cut before, if there is one at hand.
    ///
    /// After an error nothing is lost, and the next call starts afresh.
    pub fn stage(
        &mut self,
        disk: &dyn Disk,
        evidence: Evidence,
        (state, outline): (&State, &Outline),
        delta: Option<&[u8]>,
    ) -> Result<Staged> {
        if state.seqno() != evidence.seqno {
            let (at, cut) = (state.seqno(), evidence.seqno);
            let reason = format!("the state at seqno {at} is no snapshot of seqno {cut}");
            return Err(Error::OutOfOrder(reason));
        }
        self.recheck(disk);
        let follows = |previous: &Packing| previous.end.seqno() == evidence.after;
        let extended = match self.previous.take().filter(follows).zip(delta) {
            Some((previous, delta)) => self.extend(disk, previous, outline, delta)?,
            None => None,
        };
        let (packing, files) = match extended {
            Some(extended) => extended,
            None => self.rebase(disk, state, outline)?,
        };
        disk::sync_folder(disk, PIECES)?;
        let files = Arc::new(files);
        self.sound.retain(|file| files.contains(file));
        self.previous = Some(packing.clone());
        self.staged.retain(|files| files.strong_count() > 0);
        self.staged.push(Arc::downgrade(&files));
        Ok(Staged {
            evidence,
            packing,
            files,
        })
    }

    /// Publishes a staged snapshot with the receipt for its evidence, then thins the older ones.
    pub fn publish(&mut self, disk: &dyn Disk, staged: Staged, receipt: &Receipt) -> Result<()> {
        let seqno = staged.evidence.seqno;
        if leaf::body(receipt.leaf()) != staged.evidence.encode() {
            let reason = format!("the receipt is not for this node's evidence of seqno {seqno}");
            return Err(Error::OutOfOrder(reason));
        }
        let file = SnapshotFile {
            receipt: receipt.clone(),
            packing: staged.packing,
        };
        let bytes = file.encode();
        disk::write_atomic(disk, &file.name(), &bytes)?;
        let pieces: u64 = staged.files.iter().map(PieceFile::size).sum();
        self.snapshot_bytes = bytes.len() as u64 + pieces;
        if self.retention == Retention::KeepAll {
            return Ok(());
        }
        let staged: Vec<_> = self.staged.iter().filter_map(Weak::upgrade).collect();
        let staged = staged.iter().flat_map(|files| files.iter());
        retention::thin(disk, seqno, staged.chain(&self.sound).copied())
    }

    /// Stacks `delta` on `previous`, unless a file of that is bad or a new base is due. It is due
    /// once the deltas have cost as much as it would, which is within twice the best schedule.
    fn extend(
        &mut self,
        disk: &dyn Disk,
        previous: Packing,
        outline: &Outline,
        delta: &[u8],
    ) -> Result<Option<(Packing, BTreeSet<PieceFile>)>> {
        let Ok(base) = previous.read_outline(&[disk]) else {
            self.sound.retain(|file| *file != previous.outline);
            return Ok(None);
        };
        let mut files: BTreeSet<_> = previous.files(&base).collect();
        let delta_file = PieceFile::of(delta);
        let mut packing = previous;
        packing.deltas.push(delta_file);
        packing.end = outline.frontier.clone();
        let changed = PieceFile::all_in(outline).filter(|file| !files.contains(file));
        let is_due = cost(packing.deltas.iter().copied()) > cost(changed) + FILE_COST;
        if is_due || packing.deltas.len() > REBASE_AFTER || !self.lacking(disk, &files).is_empty() {
            return Ok(None);
        }
        delta_file.write(disk, delta)?;
        self.sound.push_back(delta_file);
        files.insert(delta_file);
        Ok(Some((packing, files)))
    }

    /// Makes `state` the base, writing the pieces that the disk lacks.
    fn rebase(
        &mut self,
        disk: &dyn Disk,
        state: &State,
        outline: &Outline,
    ) -> Result<(Packing, BTreeSet<PieceFile>)> {
        let encoded = Bytes::from(outline.encode());
        let packing = Packing {
            outline: PieceFile::of(&encoded),
            deltas: Vec::new(),
            end: outline.frontier.clone(),
        };
        let files = packing.files(outline).collect();
        let lacking = self.lacking(disk, &files);
        let ids = outline.pieces.iter().map(|piece| piece.id);
        let ids: HashMap<_, _> = PieceFile::all_in(outline).zip(ids).collect();
        piece::write_all(disk, &lacking, |file| {
            Ok(match ids.get(file) {
                Some(id) => state.piece(*id).expect("the outline is this state's"),
                None => encoded.clone(),
            })
        })?;
        self.sound.extend(lacking);
        Ok((packing, files))
    }

    /// Those of `files` that the disk has no good copy of. Reads the ones not yet known.
    fn lacking(&mut self, disk: &dyn Disk, files: &BTreeSet<PieceFile>) -> BTreeSet<PieceFile> {
        let unknown = files - &self.sound.iter().copied().collect();
        let lacking = piece::lacking(disk, &unknown);
        self.sound.extend(unknown.difference(&lacking));
        lacking
    }

    /// Stops trusting the files that have vanished or changed length, or whose turn has come.
    fn recheck(&mut self, disk: &dyn Disk) {
        let has_length = |file: &PieceFile| disk.length(&file.name()).ok() == Some(file.size());
        self.sound.retain(has_length);
        let mut bytes = 0;
        while bytes < RECHECK_BYTES
            && let Some(file) = self.sound.pop_front()
        {
            bytes += file.size();
        }
    }
}

fn cost(files: impl Iterator<Item = PieceFile>) -> u64 {
    files.map(|file| file.size() + FILE_COST).sum()
}
