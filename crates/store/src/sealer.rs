//! Turns committed entries into sealed segments and snapshots, off the write path.

use kedge_books::{Committed, Shadow, State};
use kedge_trust::Receipt;

use crate::{
    cut::Cut,
    disk::Disk,
    entry::Entry,
    error::Result,
    segment::{Head, OpenPart, SegmentBuilder},
    snapshot::{Packer, Packing, Retention, Staged},
};

/// Follows the committed log with a state of its own, and cuts it into segments.
///
/// For each [`Cut`], its owner seals the segment, calls [`Self::stage`] before feeding the next
/// block, and calls [`Self::publish`] once the ledger has recorded the same evidence. Between cuts
/// it calls [`Self::tend`].
pub struct Sealer {
    shadow: Shadow,
    open: SegmentBuilder,
    packer: Packer,
}

impl Sealer {
    /// Starts at `head`, with the `state` there. `previous` is the snapshot that it came from.
    pub fn new(state: State, head: Head, previous: Option<Packing>) -> Self {
        assert_eq!(state.seqno(), head.start.seqno(), "the state is the head's");
        Self {
            shadow: Shadow::new(state),
            open: SegmentBuilder::new(head),
            packer: Packer::new(previous),
        }
    }

    pub fn set_retention(&mut self, retention: Retention) {
        self.packer.set_retention(retention);
    }

    /// Takes the next committed entry; a block comes with what committing it gave. Writes nothing.
    pub fn feed(&mut self, entry: &Entry, committed: Option<&Committed>) -> Option<Cut> {
        self.open.push(entry, committed);
        if let Some(committed) = committed {
            self.shadow.apply(committed);
        }
        let next = self.open.next_head(entry)?;
        let cut = self.cut(Some(next.clone()));
        self.open = SegmentBuilder::new(next);
        Some(cut)
    }

    /// Cuts the epoch's last segment, unless it holds no transaction.
    /// Nothing more may be fed until [`Self::begin_epoch`].
    pub fn end_epoch(&mut self) -> Option<Cut> {
        (!self.open.is_empty()).then(|| self.cut(None))
    }

    /// Goes on with the first segment of the next epoch.
    pub fn begin_epoch(&mut self, head: Head) {
        assert_eq!(head.start, self.open.frontier(), "epochs meet exactly");
        self.open = SegmentBuilder::new(head);
    }

    fn cut(&mut self, next: Option<Head>) -> Cut {
        let (delta, evidence) = self.shadow.cut();
        Cut {
            evidence,
            segment: self.open.clone(),
            delta: delta.bytes().clone(),
            next,
        }
    }

    /// Writes the pieces of a snapshot of `cut`, which nothing refers to yet. No transaction may
    /// have been fed since that cut.
    pub fn stage(&mut self, disk: &dyn Disk, cut: &Cut) -> Result<Staged> {
        let outline = self.shadow.outline();
        let state = (self.shadow.state(), &outline);
        self.packer
            .stage(disk, cut.evidence, state, Some(&cut.delta))
    }

    /// See [`Packer::publish`].
    pub fn publish(&mut self, disk: &dyn Disk, staged: Staged, receipt: &Receipt) -> Result<()> {
        self.packer.publish(disk, staged, receipt)
    }

    /// See [`Packer::tend`].
    pub fn tend(&mut self, disk: &dyn Disk) -> Result<()> {
        self.packer.tend(disk, self.open.seqno())
    }

    /// See [`Packer::snapshot_bytes`].
    pub fn snapshot_bytes(&self) -> u64 {
        self.packer.snapshot_bytes()
    }

    /// The state after the last entry fed.
    pub fn state(&self) -> &State {
        self.shadow.state()
    }

    /// What has been fed since the last cut. Clone it to share it with readers; after a cut, do so
    /// only once that cut is sealed, or they would find its transactions nowhere.
    pub fn open_part(&self) -> &OpenPart {
        &self.open
    }
}
