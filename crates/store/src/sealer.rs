//! Turns committed entries into sealed segments and snapshots, off the write path.

use std::sync::Arc;

use bytes::Bytes;
use kedge_books::{Committed, Past, Shadow, State};
use kedge_trust::{Evidence, Receipt};

use crate::{
    cut::Cut,
    disk::Disk,
    entry::Entry,
    error::Result,
    segment::{Head, Manifest, OpenPart, SegmentBuilder},
    snapshot::{Increment, Packer, Packing, Retention, Staged},
};

/// Follows the committed log with a state of its own, and cuts it into segments.
///
/// For each [`Cut`], its owner seals the segment, calls [`Self::stage`] before feeding the next
/// block, and calls [`Self::publish`] once the ledger has recorded the same evidence. Between cuts
/// it calls [`Self::tend`].
pub struct Sealer {
    shadow: Shadow,
    open: SegmentBuilder,
    /// `open` as of its last transaction, if entries without any have followed.
    at_last_transaction: Option<SegmentBuilder>,
    /// That of the last cut.
    manifest: Option<Manifest>,
    /// Likewise, if it is known.
    evidence: Option<Evidence>,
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
            open: SegmentBuilder::after(head, manifest.as_ref()),
            manifest,
            evidence: None,
            packer: Packer::new(previous),
            at_last_transaction: None,
        }
    }

    /// Notes the verified evidence of the cut at which it starts.
    pub fn recall(&mut self, evidence: Option<Evidence>) {
        self.evidence = evidence;
    }

    /// The cut at which the open segment starts, if that has no transaction, and so no record of the
    /// cut's evidence. It serves only to [`Self::stage`] a snapshot: its segment is sealed already.
    pub fn unrecorded_cut(&self) -> Option<Cut> {
        Some(Cut {
            evidence: self.evidence.filter(|it| it.seqno == self.open.seqno())?,
            manifest: self.manifest.clone(),
            segment: self.open.clone(),
            footer: Default::default(),
            delta: Default::default(),
            next: None,
        })
    }

    pub fn set_retention(&mut self, retention: Retention) {
        self.packer.set_retention(retention);
    }

    /// Takes the next committed entry; a block comes with what committing it gave. Writes nothing.
    pub fn feed(&mut self, entry: &Entry, committed: Option<&Committed>) -> Option<Cut> {
        match entry.block().is_some_and(|block| block.count > 0) || entry.closes() {
            true => self.at_last_transaction = None,
            false => {
                _ = self
                    .at_last_transaction
                    .get_or_insert_with(|| self.open.clone())
            }
        }
        self.open.push(entry, committed);
        if let Some(committed) = committed {
            self.shadow.apply(committed);
        }
        let next = self.open.next_head(entry)?;
        let cut = self.cut(Some(next.clone()));
        self.evidence = Some(cut.evidence);
        self.open = SegmentBuilder::after(next, self.manifest.as_ref());
        Some(cut)
    }

    /// Forgets the entries that have followed the open segment's last transaction.
    pub fn drop_idle_entries(&mut self) {
        if let Some(before) = self.at_last_transaction.take() {
            self.open = before;
        }
    }

    /// Cuts the epoch's last segment, unless it holds no transaction.
    /// Nothing more may be fed until [`Self::begin_epoch`].
    pub fn end_epoch(&mut self) -> Option<Cut> {
        (!self.open.is_empty()).then(|| self.cut(None))
    }

    /// Goes on with the first segment of the next epoch.
    pub fn begin_epoch(&mut self, head: Head) {
        assert_eq!(head.start, self.open.frontier(), "epochs meet exactly");
        self.at_last_transaction = None;
        self.open = SegmentBuilder::after(head, self.manifest.as_ref());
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

    /// [`Self::stage`] as work for another thread, if it would write or read a whole state. That has a copy of
    /// the state, and the packer. Nothing more may be staged or published until [`Self::take_back`].
    pub fn stage_apart(
        &mut self,
        cut: &Cut,
    ) -> Option<impl FnOnce(&dyn Disk) -> (Packer, Result<Staged>) + use<>> {
        self.packer.is_cold().then(|| {
            let (outline, cut) = (self.shadow.outline(), cut.clone());
            let (state, mut packer) = (self.state().clone(), std::mem::take(&mut self.packer));
            move |disk: &dyn Disk| {
                let staged = packer.stage(disk, &cut, (&state, &outline));
                (packer, staged)
            }
        })
    }

    pub fn take_back(&mut self, packer: Packer) {
        self.packer = packer;
    }

    /// See [`Packer::stack`].
    pub fn stack(&mut self, disk: &dyn Disk, cut: Increment) -> Result<Option<Staged>> {
        self.packer.stack(disk, cut)
    }

    /// See [`Packer::publish`].
    pub fn publish(&mut self, disk: &dyn Disk, staged: Staged, receipt: &Receipt) -> Result<()> {
        self.packer.publish(disk, staged, receipt)
    }

    /// See [`Packer::tend`].
    pub fn tend(&mut self, disk: &dyn Disk) -> Result<()> {
        self.packer.tend(disk, self.open.seqno())
    }

    /// See [`Packer::needs_tending`].
    pub fn needs_tending(&self) -> bool {
        self.packer.needs_tending(self.open.seqno())
    }

    /// See [`Packer::snapshot_bytes`].
    pub fn snapshot_bytes(&self) -> u64 {
        self.packer.snapshot_bytes()
    }

    /// See [`Shadow::keep`].
    pub fn keep(&mut self) -> Option<Arc<Past>> {
        self.shadow.keep()
    }

    /// See [`Shadow::balances_at`].
    pub fn balances_at(&self, past: &Arc<Past>, chunk: u32) -> Option<Bytes> {
        self.shadow.balances_at(past, chunk)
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
