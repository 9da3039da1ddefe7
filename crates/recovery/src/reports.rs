//! What the replicas report of their disks, and the log that is chosen from those reports.

use std::collections::{BTreeMap, BTreeSet};

use kedge_books::Member;
use kedge_protocol::steps::LogEnd;
use kedge_protocol::{DiskReport, Successor};
use kedge_restore::Warning;
use kedge_rules::choice;
use kedge_rules::disks::{LogSummaries, LogSummary};
use kedge_store::ReplicaId;
use kedge_tasks::Gathered;
use kedge_trust::Completeness;

pub type Reports = Gathered<DiskReport>;

/// The log to recover.
#[derive(Clone)]
pub struct Choice {
    pub holder: ReplicaId,
    /// Every replica that has this very log, the holder included.
    pub holders: BTreeSet<ReplicaId>,
    pub log: LogSummary,
    pub end: LogEnd,
    /// The replicas that its directory seems to list. Only a restore can tell for sure.
    pub replicas: Vec<Member>,
    pub completeness: Completeness,
    /// An earlier attempt's successor, which must be finished instead of minting another.
    pub adopts: Option<Successor>,
    pub warnings: Vec<Warning>,
}

impl Choice {
    /// Whether it rests on the operator's word, and not on a count of disks.
    pub fn is_lossy(&self) -> bool {
        use Completeness::{Drill, LossAccepted};
        matches!(self.completeness, LossAccepted { .. } | Drill { .. })
    }
}

/// The replicas' logs. One that cannot be true does not count.
pub fn log_summaries(reports: &BTreeMap<ReplicaId, DiskReport>) -> LogSummaries {
    let voted = reports.values().map(|report| report.voted).max();
    let describe = |(id, report): (&ReplicaId, &DiskReport)| {
        let mut log = report.log_summary.clone()?;
        log.counts &= choice::is_plausible(&log, voted?);
        Some((*id, log))
    };
    reports.iter().filter_map(describe).collect()
}

/// The report with the best log, once more answers could not improve the grounds for going ahead.
pub fn ample(reports: &BTreeMap<ReplicaId, DiskReport>) -> Option<&DiskReport> {
    let logs = log_summaries(reports);
    let (holder, log) = choice::counted(&logs)?;
    let grounds = choice::without_loss(&logs, log, false);
    matches!(grounds, Ok(Completeness::Quorum { .. })).then(|| &reports[&holder])
}
