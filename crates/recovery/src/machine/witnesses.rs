//! What the machines and the keepers show to have been committed. Each point is compared by its root,
//! since a service that was rolled back uses its seqnos again.

use std::collections::BTreeSet;

use kedge_protocol::DiskReport;
use kedge_store::ReplicaId;
use kedge_trust::Checkpoint;

use super::Machine;

/// The highest commit point in a machine's log that the identity has signed.
pub(super) fn commit_shown(report: &DiskReport) -> Option<Checkpoint> {
    match report.signed_end {
        Some(signed) => Some(signed.committed),
        None => report.details()?.committed,
    }
}

impl Machine {
    /// Every commit point that a machine shows under the identity's signature, and each keeper's end.
    pub(super) fn witnessed(&self, is_fenced: bool) -> BTreeSet<Checkpoint> {
        let on_keepers = self.sources.keepers.values().flatten().copied();
        (self.shown_by_machines(is_fenced).chain(on_keepers)).collect()
    }

    pub(super) fn shown_by_machines(&self, is_fenced: bool) -> impl Iterator<Item = Checkpoint> {
        let reports = self.reports(is_fenced).answers.values();
        let on_nodes = reports.filter_map(commit_shown);
        let marked = self.marked(is_fenced).map(|(_, point)| point);
        on_nodes.chain(marked)
    }

    /// The commit points that machines have noted beside their keys, which outlast their disks.
    pub(super) fn marked(&self, is_fenced: bool) -> impl Iterator<Item = (&ReplicaId, Checkpoint)> {
        let reports = self.reports(is_fenced).answers.iter();
        reports.filter_map(|(id, report)| Some((id, report.details()?.marked?)))
    }
}
