//! Which machines vote under the new identity.

use kedge_books::Member;
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::Fingerprint;

use crate::{Ids, Plan, id_of};

/// A service is never shrunk below this many replicas unless the operator names them.
pub const FEWEST: usize = 3;

/// The one test of "enough" among the new replicas: those that `have` done a step could be
/// recovered from in turn.
pub fn are_enough(members: &[Member], have: impl Fn(&ReplicaId) -> bool) -> bool {
    Quorum::new([members.iter().map(id_of).collect()]).outlasts_a_rollback(have)
}

/// The machines as the look found them.
#[derive(Clone, Default)]
pub struct Seating {
    /// Those that could take a seat, each with whether it has the state loaded.
    pub ready: Vec<(Member, bool)>,
    pub dead: Ids,
    /// How many replicas the operators last chose to have. An unattended recovery may have seated fewer.
    pub strength: usize,
    /// The dead are not expected to return with their data.
    pub are_gone: bool,
    /// Those whose disks hold the chosen history, if no other source does.
    pub sole_holders: Ids,
    /// The new replicas, as the look foresaw them.
    pub planned: Vec<Member>,
    /// The spares that the new identity will list, once the seats are given out.
    pub kept_spares: Vec<Member>,
    /// Those that are dead or removed, where a replica that is so loses its seat, or may have lost it unattended.
    pub lost_spares: Vec<Fingerprint>,
}

impl Seating {
    /// The new identity's replicas, if the directory lists `recovered`.
    ///
    /// Live replicas stay, and spares take the seats of dead ones, and any that are vacant. A dead one keeps its seat only if
    /// the others are enough without it; and with a loss, only if no other machine is there at all.
    pub fn seat(&self, plan: &Plan, recovered: &[Member]) -> Vec<Member> {
        if plan.unattended().is_some() {
            return self.planned.clone();
        }
        let listed = kedge_rules::admission::replicas_after(plan.replicas.as_deref(), recovered);
        let listed = Vec::from_iter(listed.iter().map(|member| plan.corrected(member)));
        if plan.replicas.is_some() {
            return listed;
        }
        let is_dead = |member: &Member| {
            let is_unlisted = plan.machine(&id_of(member)).is_none();
            self.dead.contains(&id_of(member)) || (self.are_gone && is_unlisted)
        };
        // The ledger may have lost the removal of a stolen replica, which the operator's file has.
        let is_kept = |member: &&Member| {
            plan.machine(&id_of(member)).is_some()
                || plan.removed.iter().all(|it| it.key != member.key)
        };
        let kept = listed.iter().filter(is_kept).cloned();
        let (dead, mut seated): (Vec<_>, Vec<_>) = kept.partition(is_dead);
        let size = listed.len().max(self.strength);
        self.fill(plan, &mut seated, size, |id| plan.is_spare(id));
        let waited_for = dead.iter().take(size - seated.len());
        let whole = Vec::from_iter(seated.iter().chain(waited_for).cloned());
        let is_standing_by = |(one, _): &(Member, bool)| listed.iter().all(|it| it.key != one.key);
        let has_vacancy = self.are_gone || (size > listed.len() && whole.len() < size);
        let may_wait = !has_vacancy || !self.ready.iter().any(is_standing_by);
        if may_wait && are_enough(&whole, |id| dead.iter().all(|one| id_of(one) != *id)) {
            return whole;
        }
        self.fill(plan, &mut seated, size, |_| true);
        if !seated
            .iter()
            .any(|one| self.sole_holders.contains(&id_of(one)))
        {
            let size = seated.len() + 1;
            self.fill(plan, &mut seated, size, |id| self.sole_holders.contains(id));
        }
        // With too few, the refusal names the dead.
        let lacking = FEWEST.min(listed.len()).saturating_sub(seated.len());
        seated.extend(dead.into_iter().take(lacking));
        seated
    }

    /// Seats machines that `may` sit, up to `size`: first a holder of the history, then the warm,
    /// then those of the site with the fewest seats.
    fn fill(
        &self,
        plan: &Plan,
        seated: &mut Vec<Member>,
        size: usize,
        may: impl Fn(&ReplicaId) -> bool,
    ) {
        while seated.len() < size {
            let is_free = |(member, _): &&(Member, bool)| {
                may(&id_of(member)) && seated.iter().all(|one| one.key != member.key)
            };
            let order = |(member, is_warm): &&(Member, bool)| {
                let (id, site) = (id_of(member), plan.site(member));
                let beside = seated.iter().filter(|one| plan.site(one) == site).count();
                let holds = self.sole_holders.contains(&id) && !is_warm;
                (!holds, !is_warm, !plan.is_spare(&id), beside)
            };
            let Some((next, _)) = self.ready.iter().filter(is_free).min_by_key(order) else {
                return;
            };
            seated.push(next.clone());
        }
    }
}
