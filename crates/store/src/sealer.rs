//! Turns committed entries into sealed segments and snapshots, off the write path.

use kedge_books::{Committed, Shadow, State};
use kedge_trust::{Evidence, Receipt};

use crate::{
    cut::Cut,
    disk::Disk,
    entry::Entry,
    error::Result,
    segment::{Head, Manifest, OpenPart, SegmentBuilder},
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
    /// That of the last cut.
    manifest: Option<Manifest>,
    packer: Packer,
}

impl Sealer {
    /// Starts at `head`, with the `state` there, and the `manifest` of that cut if the segment
    /// before is in format 2. Both are verified. `previous` is the snapshot that they came from.
    pub fn new(
        state: State,
        head: Head,
        manifest: Option<Manifest>,
        previous: Option<Packing>,
    ) -> Self {
        assert_eq!(state.seqno(), head.start.seqno(), "the state is the head's");
        Self {
            shadow: Shadow::new(state),
            open: SegmentBuilder::new(head),
            manifest,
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
        let at_cut = (self.shadow.state(), &delta.bytes()[..]);
        let (footer, manifest) = self.open.footer(at_cut, self.manifest.as_ref());
        self.manifest.clone_from(&manifest);
        Cut {
            evidence: Evidence {
                manifest: manifest.as_ref().map(Manifest::hash),
                ..evidence
            },
            manifest,
            footer: footer.into(),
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
        self.packer.stage(disk, cut, state)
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

    /// The manifest of the last cut.
    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref()
    }

    /// What has been fed since the last cut. Clone it to share it with readers; after a cut, do so
    /// only once that cut is sealed, or they would find its transactions nowhere.
    pub fn open_part(&self) -> &OpenPart {
        &self.open
    }
}
