//! A history that cannot be compared with a replica's own disk is not known to go on from it.
//!
//! A clone writes 1,200 payments to the archive, and the segment in which it parts from the service is
//! lost. One real disk is left, with 50 payments of its own. It looks just like a disk that is behind.

use kedge_protocol::Refusal;
use kedge_store::ReplicaId;
use kedge_trust::{Checkpoint, Code};

use super::Machine;
use super::choose::Choice;
use super::searchers::has_served;
use super::witnesses::commit_shown;

impl Machine {
    /// The highest commit point on any disk that has served the identity.
    pub(super) fn served_commit(&self, is_fenced: bool) -> Option<(Checkpoint, ReplicaId)> {
        let reports = self.reports(is_fenced).answers.iter();
        let served = reports.filter(|(_, report)| has_served(report));
        (served.filter_map(|(id, report)| Some((commit_shown(report)?, *id)))).max()
    }

    /// That point, if `found` cannot be read there, and no mirror bears it out further on.
    pub(super) fn uncompared_disk(
        &self,
        found: &Choice,
        is_fenced: bool,
    ) -> Option<(Checkpoint, ReplicaId)> {
        let (end, (point, disk)) = (found.signed?.end, self.served_commit(is_fenced)?);
        let mut on_mirrors = self.sources.tips.values().flat_map(|tip| tip.points());
        let is_borne_out = on_mirrors
            .any(|it| it.seqno >= point.seqno && self.compared(end, it) == Some(Some(true)));
        (self.compared(end, point) == Some(None) && !is_borne_out).then_some((point, disk))
    }

    /// Either choice may lose payments, so only a floor makes it.
    pub(super) fn check_compared(&self, found: &Choice, is_fenced: bool) -> Result<(), Refusal> {
        let is_undecided =
            |(point, _): &(Checkpoint, _)| self.plan.floor.is_none_or(|it| it.seqno <= point.seqno);
        let undecided = self.uncompared_disk(found, is_fenced).filter(is_undecided);
        let Some(((own, disk), signed)) = undecided.zip(found.signed) else {
            return Ok(());
        };
        let (name, end) = (self.plan.name(&disk), signed.end);
        let floor = |point: Checkpoint| format!("--floor {}:{}", point.seqno, point.root);
        let message = format!(
            "{name}'s disk is committed up to seqno {0}. A longer history reaches seqno {1}, but its \
             segment with seqno {0} is missing or damaged, so it may be a clone's.\nPut that segment \
             back, or choose. To keep the longer history, add {2}. To keep {name}'s, add {3}",
            own.seqno,
            end.seqno,
            floor(end),
            floor(own)
        );
        Err(Refusal::new(Code::LedgerDamaged, message))
    }
}
