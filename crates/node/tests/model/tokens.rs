//! A planned stop's token against a recovery on a bare majority, when the whole machine that
//! stopped is put back from an image. Nothing noted on that machine survives, so only the rules can
//! keep the old identity from going on.

use std::collections::BTreeMap;

use kedge_rules::clearance::Candidacy;
use kedge_rules::disks::LogSummary;
use kedge_rules::planned_stop::{is_confirmed, is_fence_firm, is_needed};
use kedge_rules::quorum::Quorum;
use kedge_rules::roll_call::Presence;
use kedge_store::ReplicaId;
use kedge_trust::{Seqno, Term};

const REPLICAS: u64 = 7;
const LEADER: ReplicaId = ReplicaId(0);
const STOPPED: ReplicaId = ReplicaId(1);

fn among(set: u32) -> impl Fn(&ReplicaId) -> bool + Copy {
    move |id| set >> id.0 & 1 == 1
}

fn quorum() -> Quorum {
    Quorum::new([(0..REPLICAS).map(ReplicaId).collect()])
}

/// Whether the leader takes the token back, when all but the `fenced` answer it.
fn revives(fenced: u32) -> bool {
    let log_summary = Some(LogSummary {
        last: None,
        seqno: Seqno(0),
        committed: Seqno(0),
        loss: None,
        quorum: quorum(),
        counts: true,
        cleared: true,
    });
    let answer = Presence {
        log_summary,
        term: Term(1),
        fenced: false,
        restoring: None,
    };
    let others = (0..REPLICAS).map(ReplicaId).filter(|id| !among(fenced)(id));
    let answers = BTreeMap::from_iter(others.map(|id| (id, answer.clone())));
    let (term, replica) = (Term(1), LEADER);
    is_confirmed(&quorum(), Candidacy { term, replica }, STOPPED, &answers)
}

/// Every pair of the replicas that answered the leader at the stop and those that were fenced, with
/// whether the recovery may go ahead and whether the old identity can then go on.
fn outcomes(only_needed_tokens: bool, only_firm_fences: bool) -> Vec<(u32, bool, bool)> {
    let sets = || 0..1u32 << REPLICAS;
    let fences =
        || sets().filter(|set| among(*set)(&STOPPED) && quorum().meets_every_commit(among(*set)));
    let outcome = move |answered: u32, fenced: u32| {
        let is_kept = !only_needed_tokens || is_needed(&quorum(), STOPPED, among(answered));
        let is_firm = !only_firm_fences || is_fence_firm(is_kept.then_some(LEADER), among(fenced));
        let recovers = is_firm || quorum().outlasts_a_rollback(among(fenced));
        (answered, recovers, is_kept && revives(fenced))
    };
    let pairs = sets().flat_map(|answered| fences().map(move |fenced| outcome(answered, fenced)));
    pairs.collect()
}

#[test]
fn an_image_with_a_token_never_revives_an_identity_that_a_recovery_ended() {
    let forks = |(_, recovers, revives): &(u32, bool, bool)| *recovers && *revives;
    let is_refused_needlessly =
        |(answered, recovers, _): &(u32, bool, bool)| answered.count_ones() > 4 && !recovers;
    let sound = outcomes(true, true);
    assert!(!sound.iter().any(forks) && !sound.iter().any(is_refused_needlessly));
    assert!(outcomes(true, false).iter().any(forks));
    assert!(outcomes(false, true).iter().any(is_refused_needlessly));
}
