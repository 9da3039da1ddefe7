//! Who votes after a recovery that started by itself.

use kedge_store::ReplicaId;

use crate::keepers::List;
use crate::quorum::Quorum;

/// With fewer, the loss of one would stop the service again.
pub const FEWEST_SEATS: usize = 3;

/// Whether a successor may have just these `seats`. Fewer will do if they were a majority of the
/// `replicas`, and so could have run the service anyway.
///
/// The leader of three replicas fences the keepers, to change them, and another replica dies. That one
/// failure would close the service.
pub fn may_be_seated(replicas: &List, seats: &List) -> bool {
    seats.len() >= FEWEST_SEATS
        || Quorum::new([replicas.clone()]).may_commit(|id| seats.contains(id))
}

/// A listed replica or spare that answers, and could take a seat.
#[derive(Debug, Clone, Copy)]
pub struct Candidate<'a> {
    pub id: ReplicaId,
    pub site: &'a str,
    pub is_replica: bool,
    /// It has the state loaded.
    pub is_warm: bool,
}

/// Up to `wanted` of those that are `ready`, unless they are too few. Replicas keep their seats. The
/// warm come next, then those of the site with the fewest seats.
pub fn seats(ready: &[Candidate], wanted: usize) -> Option<Vec<ReplicaId>> {
    let mut seated = Vec::<&Candidate>::new();
    while seated.len() < wanted.max(FEWEST_SEATS) {
        let free = (ready.iter()).filter(|one| seated.iter().all(|it| it.id != one.id));
        let order = |one: &&Candidate| {
            let beside = seated.iter().filter(|it| it.site == one.site).count();
            (!one.is_replica, !one.is_warm, beside, one.id)
        };
        let Some(next) = free.min_by_key(order) else {
            break;
        };
        seated.push(next);
    }
    (seated.len() >= FEWEST_SEATS).then(|| seated.iter().map(|one| one.id).collect())
}
