//! Which snapshots a node keeps, and which pieces none of them needs.

use std::collections::{BTreeSet, HashSet};

use kedge_trust::{Epoch, Seqno};

use super::{Listed, Packing, PieceFile, SnapshotFile, list, sidecar_name};
use crate::{
    disk::{self, Disk},
    error::{Error, InFile, Result, if_present},
    source::{self, PIECES, SNAPSHOTS},
};

/// This many of the newest snapshots are always kept.
const RECENT: usize = 8;
/// So is the first of this many of the newest epochs. Each has a sidecar with a link for every later
/// epoch, so keeping all would cost space with the square of their number.
const RECENT_EPOCHS: u64 = 32;

/// Which snapshots to keep.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Retention {
    /// The recent ones, each recent epoch's first, and about one for each doubling of age.
    #[default]
    Thin,
    /// Every one.
    KeepAll,
}

/// Thins the snapshots before `newest`, which has just been published from a verified state.
/// Gives the names of the pieces that neither the rest nor `in_use` name, which may now be removed.
///
/// While a pinned snapshot is damaged, nobody knows its pieces. So all that were there when that was
/// first seen are `spared`. Later ones come and go, or the disk would fill.
pub(super) fn thin(
    disk: &dyn Disk,
    newest: Seqno,
    in_use: impl Iterator<Item = PieceFile>,
    spared: &mut Option<BTreeSet<String>>,
) -> Result<Vec<String>> {
    let epoch = SnapshotFile::read(disk, &super::name(newest))?
        .receipt
        .epoch();
    let mut selection = Selection::new(newest, epoch);
    let (mut kept, mut damaged_pin) = (Vec::new(), None);
    let listed = list(disk)?;
    let older = listed.partition_point(|snapshot| snapshot.seqno <= newest);
    for (place, snapshot) in listed.iter().enumerate() {
        let file = unless_damaged(SnapshotFile::read(disk, &snapshot.name))?;
        let epoch = file.as_ref().map(|file| file.receipt.epoch());
        if is_pinned(snapshot) && !has_outline(disk, file.as_ref())? {
            damaged_pin = Some(&snapshot.name);
        }
        let is_recent = place + RECENT >= older;
        if selection.keeps(snapshot, epoch) || is_recent {
            kept.extend(file.map(|file| file.packing));
        } else {
            remove(disk, &sidecar_name(&snapshot.name))?;
            remove(disk, &snapshot.name)?;
        }
    }
    disk::sync_folder(disk, SNAPSHOTS)?;
    let mut needed = files_of(disk, &kept)?;
    needed.extend(in_use);
    let mut removable = unneeded(disk, &needed)?;
    match damaged_pin {
        None => *spared = None,
        Some(name) if spared.is_none() => {
            tracing::warn!("{name} or its outline is damaged; put a good copy back, or remove it");
            *spared = Some(unneeded(disk, &HashSet::new())?.into_iter().collect());
        }
        Some(_) => {}
    }
    removable.retain(|name| !spared.iter().any(|spared| spared.contains(name)));
    Ok(removable)
}

/// Whether an operator put it there.
fn is_pinned(snapshot: &Listed) -> bool {
    snapshot.name != super::name(snapshot.seqno)
}

fn has_outline(disk: &dyn Disk, file: Option<&SnapshotFile>) -> Result<bool> {
    let outline = file.map(|file| unless_damaged(file.packing.read_outline(&[disk])));
    Ok(outline.transpose()?.flatten().is_some())
}

/// Picks the snapshots to keep for good, when shown all of them from the oldest on.
struct Selection {
    newest: Seqno,
    epoch: Epoch,
    epochs: BTreeSet<Epoch>,
    last_kept: Option<Seqno>,
}

impl Selection {
    fn new(newest: Seqno, epoch: Epoch) -> Self {
        Self {
            newest,
            epoch,
            epochs: BTreeSet::new(),
            last_kept: None,
        }
    }

    /// `epoch` is `None` if the file is damaged.
    fn keeps(&mut self, snapshot: &Listed, epoch: Option<Epoch>) -> bool {
        if is_pinned(snapshot) {
            return true;
        }
        let Some(epoch) = epoch else {
            return false;
        };
        // The ledger is divided into aligned spans that widen with age, and each span keeps its
        // oldest. Spans only ever merge, so a snapshot that will be wanted later is never dropped.
        let age = self.newest.0.saturating_sub(snapshot.seqno.0);
        let span = |seqno: Seqno| seqno.0 >> age.max(1).ilog2();
        let opens_span = self.last_kept.map(span) != Some(span(snapshot.seqno));
        let is_recent = self.epoch.0.saturating_sub(epoch.0) < RECENT_EPOCHS;
        let keeps = (is_recent && self.epochs.insert(epoch)) || opens_span;
        if keeps {
            self.last_kept = Some(snapshot.seqno);
        }
        keeps
    }
}

/// The files that these snapshots name.
fn files_of(disk: &dyn Disk, packings: &[Packing]) -> Result<HashSet<PieceFile>> {
    let mut files = HashSet::new();
    for packing in packings {
        files.extend(&packing.deltas);
        if files.insert(packing.outline)
            && let Some(outline) = unless_damaged(packing.read_outline(&[disk]))?
        {
            files.extend(PieceFile::all_in(&outline));
        }
    }
    Ok(files)
}

fn unneeded(disk: &dyn Disk, needed: &HashSet<PieceFile>) -> Result<Vec<String>> {
    let needed: HashSet<_> = needed.iter().map(|file| file.hash).collect();
    let is_unneeded = |name: &String| {
        let hash = source::split(name).1.parse();
        hash.is_ok_and(|hash| !needed.contains(&hash))
    };
    let files = disk.list(PIECES).in_file(PIECES)?.into_iter();
    Ok(files.map(|(name, _)| name).filter(is_unneeded).collect())
}

/// A damaged file names no pieces. Any other failure to read it stops the collection, since
/// what it names is then unknown.
fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged { .. }) => Ok(None),
        other => if_present(other),
    }
}

pub(super) fn remove(disk: &dyn Disk, name: &str) -> Result<()> {
    if_present(disk.remove(name).in_file(name)).map(drop)
}
