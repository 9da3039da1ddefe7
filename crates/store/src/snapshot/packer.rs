//! Writes snapshots, each built on the one before.
//!
//! A file is built on only if this process wrote it or has read it back. Since files also rot
//! afterwards, each new snapshot checks the length of all of them and reads some again, in turn.
//! A bad piece of the current state is written again from memory, which also mends every older
//! snapshot that shares it.
//!
//! The log syncs on the same disk, so nothing large happens at a cut unless there is nothing to
//! build on. The next base is written, and unneeded pieces are removed, a file at a time between
//! cuts. Meanwhile snapshots go on stacking deltas on the old base.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::{Arc, Weak},
};

use bytes::Bytes;
use kedge_books::{Outline, State};
use kedge_trust::{Evidence, Receipt, Seqno, leaf, merkle::Frontier};

use super::{Packing, PieceFile, Retention, SnapshotFile, piece, retention, trickle::Trickle};
use crate::{
    cut::Cut,
    disk::{self, Disk},
    error::{Error, Result},
    source::PIECES,
};

/// What creating and syncing a file costs, as the bytes that could be written in that time.
const FILE_COST: u64 = 64 << 10;
/// More deltas than this would save little writing, and slow down every restart.
const USUAL_DELTAS: u64 = 64;
/// Restarts or failed writes may keep a base from being finished. Then one is written at once.
const MOST_DELTAS: usize = 128;
/// The next base is written at this cost for each segment, over at most half the usual deltas.
const COST_PER_SEGMENT: u64 = 16 << 20;
/// Unneeded pieces are removed at this rate, or an eighth of them if that is more.
const REMOVALS_PER_SEGMENT: usize = 64;
/// Each snapshot reads this many bytes of the older files again.
const RECHECK_BYTES: u64 = 8 << 20;

/// The writer of one data directory's snapshots.
#[derive(Debug, Default)]
pub struct Packer {
    retention: Retention,
    /// The packing to build on.
    previous: Option<Packing>,
    /// The base that will replace the one in `previous`.
    next: Option<NextBase>,
    /// Pieces that nothing named at the last publication. Staging may, so it empties this.
    unneeded: Option<Trickle<String>>,
    /// Pieces that a damaged snapshot may name, while one is pinned.
    spared: Option<BTreeSet<String>>,
    /// The files that are known to be good, with the one checked longest ago first.
    sound: VecDeque<PieceFile>,
    /// The files of staged snapshots that may yet be published.
    staged: Vec<Weak<BTreeSet<PieceFile>>>,
    snapshot_bytes: u64,
}

/// The state at a cut, on its way to the disk.
#[derive(Debug)]
struct NextBase {
    outline: PieceFile,
    files: BTreeSet<PieceFile>,
    unwritten: Trickle<(PieceFile, Bytes)>,
    /// How many of the old base's deltas it includes.
    replaces: usize,
}

/// A snapshot whose pieces are durable, and are kept for as long as this value lives.
#[derive(Clone, Debug)]
pub struct Staged {
    evidence: Evidence,
    packing: Packing,
    files: Arc<BTreeSet<PieceFile>>,
}

/// What a snapshot takes from its cut, which is little beside the segment.
#[derive(Debug)]
pub struct Increment {
    evidence: Evidence,
    delta: Bytes,
    manifest: Option<Bytes>,
    end: Frontier,
}

impl Increment {
    pub fn of(cut: &Cut) -> Self {
        Self {
            evidence: cut.evidence,
            delta: cut.delta().clone(),
            manifest: cut.manifest().map(|manifest| manifest.bytes().clone()),
            end: cut.segment().frontier(),
        }
    }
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

    /// Whether the next snapshot has to write or read a whole state.
    pub fn is_cold(&self) -> bool {
        self.sound.is_empty()
    }

    /// Writes the files for a snapshot of `cut`, whose state and outline are given.
    ///
    /// After an error nothing is lost, and the next call starts afresh.
    pub fn stage(
        &mut self,
        disk: &dyn Disk,
        cut: &Cut,
        (state, outline): (&State, &Outline),
    ) -> Result<Staged> {
        let evidence = cut.evidence;
        if state.seqno() != evidence.seqno {
            let (at, cut) = (state.seqno(), evidence.seqno);
            let reason = format!("the state at seqno {at} is no snapshot of seqno {cut}");
            return Err(Error::OutOfOrder(reason));
        }
        let cut = Increment::of(cut);
        let packed = match self.extend(disk, &cut, Some((state, outline)))? {
            Some(extended) => extended,
            None => self.rebase(disk, state, outline)?,
        };
        self.hold(disk, cut, packed)
    }

    /// [`Self::stage`] for a cut whose state has moved on. `None` if there is nothing to build on.
    pub fn stack(&mut self, disk: &dyn Disk, cut: Increment) -> Result<Option<Staged>> {
        let extended = self.extend(disk, &cut, None)?;
        extended.map(|it| self.hold(disk, cut, it)).transpose()
    }

    /// Makes `files` durable, and builds on them from now on.
    fn hold(
        &mut self,
        disk: &dyn Disk,
        Increment {
            evidence, manifest, ..
        }: Increment,
        (mut packing, files): (Packing, BTreeSet<PieceFile>),
    ) -> Result<Staged> {
        packing.manifest = manifest;
        disk::sync_folder(disk, PIECES)?;
        let files = Arc::new(files);
        let is_next = |file: &_| self.next.iter().any(|next| next.files.contains(file));
        self.sound
            .retain(|file| files.contains(file) || is_next(file));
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
        let Evidence { after, seqno, .. } = staged.evidence;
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
        let next = self.next.iter().flat_map(|next| &next.files);
        let in_use = staged.chain(next).chain(&self.sound).copied();
        let mut unneeded = retention::thin(disk, seqno, in_use, &mut self.spared)?;
        unneeded.truncate(REMOVALS_PER_SEGMENT.max(unneeded.len() / 8));
        self.unneeded = Some(Trickle::new(unneeded, seqno, within(seqno.0 - after.0)));
        Ok(())
    }

    /// Writes and removes the files that are due now that the ledger has reached `seqno`.
    /// Call it often: most calls find nothing to do. After an error nothing is lost.
    pub fn tend(&mut self, disk: &dyn Disk, seqno: Seqno) -> Result<()> {
        for name in self.unneeded.iter_mut().flat_map(|all| all.take_due(seqno)) {
            retention::remove(disk, &name)?;
        }
        if let Some(mut next) = self.next.take() {
            self.write(disk, next.unwritten.take_due(seqno))?;
            self.next = Some(next);
        }
        Ok(())
    }

    /// Whether [`Self::tend`] has anything to do.
    pub fn needs_tending(&self, seqno: Seqno) -> bool {
        self.unneeded.iter().any(|all| all.has_due(seqno))
            || (self.next.iter()).any(|next| next.unwritten.has_due(seqno))
    }

    /// Stacks the delta of `cut` on the snapshot before, or on the next base if that is whole. Gives `None`
    /// if there is none, or a file of it is bad. With the state `at_cut`, it may begin another base.
    fn extend(
        &mut self,
        disk: &dyn Disk,
        cut: &Increment,
        at_cut: Option<(&State, &Outline)>,
    ) -> Result<Option<(Packing, BTreeSet<PieceFile>)>> {
        // What fails here is tried again later, and this snapshot can do without it.
        drop(self.tend(disk, cut.evidence.seqno));
        self.unneeded = None;
        self.recheck(disk);
        let (mut next, delta) = (self.next.take(), &cut.delta);
        let follows = |it: &Packing| it.end.seqno() == cut.evidence.after && !delta.is_empty();
        let Some(mut packing) = self.previous.take().filter(follows) else {
            return Ok(None);
        };
        if let Some(whole) = next.take_if(|next| next.unwritten.is_done()) {
            packing.outline = whole.outline;
            packing.deltas.drain(..whole.replaces);
        }
        let Ok(base) = packing.read_outline(&[disk]) else {
            self.sound.retain(|file| *file != packing.outline);
            return Ok(None);
        };
        let mut files: BTreeSet<_> = packing.files(&base).collect();
        if packing.deltas.len() >= MOST_DELTAS || !self.lacking(disk, &files).is_empty() {
            return Ok(None);
        }
        let delta_file = PieceFile::of(delta);
        delta_file.write(disk, delta)?;
        self.sound.push_back(delta_file);
        files.insert(delta_file);
        packing.deltas.push(delta_file);
        packing.end = cut.end.clone();
        self.next = next.or_else(|| {
            let (state, outline) = at_cut?;
            let changed = PieceFile::all_in(outline).filter(|file| !files.contains(file));
            let span = span_if_due(&packing, &base, cost(changed))?;
            let (outline, files, bytes_of) = as_base(state, outline);
            let lacking = self.lacking(disk, &files).into_iter();
            let unwritten = lacking.map(|file| (file, bytes_of(&file))).collect();
            Some(NextBase {
                outline,
                files,
                unwritten: Trickle::new(unwritten, state.seqno(), span),
                replaces: packing.deltas.len(),
            })
        });
        Ok(Some((packing, files)))
    }

    /// Makes `state` the base at once. Its pieces are encoded a few at a time, as they are written.
    fn rebase(
        &mut self,
        disk: &dyn Disk,
        state: &State,
        outline: &Outline,
    ) -> Result<(Packing, BTreeSet<PieceFile>)> {
        let (outline, files, bytes_of) = as_base(state, outline);
        let lacking = self.lacking(disk, &files);
        piece::write_all(disk, &lacking, |file| Ok(bytes_of(file)))?;
        self.sound.extend(lacking);
        let packing = Packing {
            outline,
            deltas: Vec::new(),
            end: state.frontier().clone(),
            manifest: None,
        };
        Ok((packing, files))
    }

    fn write(&mut self, disk: &dyn Disk, pieces: Vec<(PieceFile, Bytes)>) -> Result<()> {
        let files: BTreeSet<_> = pieces.iter().map(|(file, _)| *file).collect();
        let bytes = HashMap::<_, _>::from_iter(pieces);
        piece::write_all(disk, &files, |file| Ok(bytes[file].clone()))?;
        self.sound.extend(files);
        Ok(())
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

/// The outline's file, all files of `state` as a base, and the way to their bytes.
fn as_base(
    state: &State,
    outline: &Outline,
) -> (PieceFile, BTreeSet<PieceFile>, impl Fn(&PieceFile) -> Bytes) {
    let encoded = Bytes::from(outline.encode());
    let own = PieceFile::of(&encoded);
    let files = PieceFile::all_in(outline).chain([own]).collect();
    let ids = outline.pieces.iter().map(|piece| piece.id);
    let ids: HashMap<_, _> = PieceFile::all_in(outline).zip(ids).collect();
    let bytes_of = move |file: &PieceFile| match ids.get(file) {
        Some(id) => state.piece(*id).expect("the outline is this state's"),
        None => encoded.clone(),
    };
    (own, files, bytes_of)
}

/// If a base that costs `price` is due, the transactions over which to write it.
///
/// It is due once the deltas have cost as much, which is within twice the best schedule, or in time
/// to be whole before there are more than the usual deltas.
fn span_if_due(packing: &Packing, base: &Outline, price: u64) -> Option<u64> {
    let deltas = packing.deltas.len() as u64;
    let segments = price.div_ceil(COST_PER_SEGMENT).clamp(1, USUAL_DELTAS / 2);
    let is_paid_for = cost(packing.deltas.iter().copied()) > price + FILE_COST;
    let segment = packing.end.size().saturating_sub(base.frontier.size()) / deltas;
    (is_paid_for || deltas + segments > USUAL_DELTAS).then(|| within(segments * segment))
}

/// A little less than `span`, so that work ends before the cut even if segments differ in length.
fn within(span: u64) -> u64 {
    span - span / 16
}

fn cost(files: impl Iterator<Item = PieceFile>) -> u64 {
    files.map(|file| file.size() + FILE_COST).sum()
}
