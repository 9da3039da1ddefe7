//! Whether the disks' best log holds all that anyone can show to have been committed.
//!
//! Two disks are rolled back, and five still count. A mirror has executed the payments that they
//! forgot, or the service has used their seqnos again. By the count alone, or by seqnos, the link
//! would say that nothing is lost. So every signed commit point is compared by its root.

use std::collections::{BTreeMap, BTreeSet};

use kedge_protocol::DiskReport;
use kedge_protocol::steps::CompareRoots;
use kedge_store::ReplicaId;
use kedge_trust::Checkpoint;

use super::choose::Choice;
use super::{Machine, Step, Stop, Topic, require};
use crate::Timer;

#[derive(Clone, Default)]
pub struct Witnesses {
    /// Whether the log with the first end holds the second checkpoint.
    held: BTreeMap<(Checkpoint, Checkpoint), bool>,
    /// The comparison that is under way.
    asked: Option<(ReplicaId, Checkpoint, Vec<Checkpoint>)>,
    has_asked_again: bool,
}

/// The highest commit point in a machine's log that the identity has signed.
pub(super) fn commit_shown(report: &DiskReport) -> Option<Checkpoint> {
    match report.signed_end {
        Some(signed) => Some(signed.committed),
        None => report.details()?.committed,
    }
}

impl Machine {
    /// Every commit point that a machine or a mirror shows under the identity's signature, and each
    /// mirror's end. A mirror is fed only what is committed, but cannot always show that.
    pub(super) fn witnessed(&self, is_fenced: bool) -> BTreeSet<Checkpoint> {
        let on_mirrors = self.sources.tips.values().flat_map(|tip| tip.points());
        self.shown_by_machines(is_fenced)
            .chain(on_mirrors)
            .collect()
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

    /// Whether `best`, a disk's own log, holds every commit point and the operator's floor.
    pub(super) fn is_borne_out(&mut self, best: &Choice, is_fenced: bool) -> Step<bool> {
        self.ask_listed_mirrors()?;
        self.await_mirrors()?;
        self.take_testimony()?;
        let reports = &self.reports(is_fenced).answers;
        let (seqno, root) = (best.log.seqno, reports[&best.holder].root);
        let is_growing = |report: &DiskReport| {
            report.fence.is_none() && report.log_summary.as_ref().is_some_and(|log| log.cleared)
        };
        let is_growing = reports.values().any(is_growing);
        let mut points = self.witnessed(is_fenced);
        points.extend(self.plan.floor.into_iter().chain(self.archived_ends()));
        if !is_growing && points.iter().any(|point| point.seqno > seqno) {
            return Ok(false);
        }
        // A log without a block has only its seqno to show.
        let Some(end) = root.map(|root| Checkpoint { seqno, root }) else {
            return Ok(true);
        };
        let own = reports[&best.holder].signed_end.map(|it| it.committed);
        points.retain(|point| *point != end && Some(*point) != own && point.seqno.0 > 0);
        let held = |point: &Checkpoint| self.witnesses.held.get(&(end, *point)).copied();
        let mut unknown = Vec::from_iter(points.iter().copied().filter(|it| held(it).is_none()));
        if unknown.is_empty() {
            unknown.extend(points.iter().filter(|it| held(it) == Some(false)));
            if unknown.is_empty() || !is_growing || self.witnesses.has_asked_again {
                return Ok(unknown.is_empty());
            }
            // The holder may be a follower, and a moment behind the witness.
            self.linger(Timer::Growth, true)?;
            self.witnesses.has_asked_again = true;
        }
        self.witnesses.asked = Some((best.holder, end, unknown.clone()));
        let step = CompareRoots {
            anchor: self.plan.anchor.pem().into(),
            end,
            points: unknown,
            sources: self.live_machines(is_fenced),
        };
        self.ask(Topic::Witness, [best.holder], step);
        self.is_borne_out(best, is_fenced)
    }

    fn take_testimony(&mut self) -> Step<()> {
        let round = &self.rounds.testimonies;
        self.look_again_if_quiet(round, "compare the histories")?;
        require(round.pending.is_empty())?;
        let Some((holder, end, points)) = self.witnesses.asked.take() else {
            return Ok(());
        };
        let round = &mut self.rounds.testimonies;
        let Some(held) = round.answers.remove(&holder) else {
            return Err(Stop::Again(round.shortfall("compare the histories")));
        };
        // A segment that this disk lacks must not make one history look like two. But the operator has
        // demanded the floor, so that must be shown.
        let held = |at: usize, point| match held.get(at) {
            Some(Some(is_held)) => *is_held,
            _ => Some(point) != self.plan.floor,
        };
        let answers = (points.into_iter().enumerate()).map(|(at, it)| ((end, it), held(at, it)));
        self.witnesses.held.extend(answers);
        Ok(())
    }
}
