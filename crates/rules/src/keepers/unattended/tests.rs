//! The decisions that go by a clock, which the model lacks, and the seats.

use std::time::Duration;

use kedge_store::ReplicaId;

use super::*;
use crate::fence::Ballot;
use crate::quorum::Quorum;

const SECOND: Duration = Duration::from_secs(1);
const NOW: Option<Duration> = Some(Duration::ZERO);

fn quorum(size: u64) -> Quorum {
    Quorum::new([(0..size).map(ReplicaId).collect()])
}

/// When a keeper reports that has heard nothing for all of `recover_after`, but for `change`.
fn due_in(change: impl FnOnce(&mut Vigil)) -> Option<Duration> {
    let mut vigil = Vigil {
        recover_after: Some(SECOND),
        recurrences: 0,
        counts: true,
        silent_for: SECOND,
        is_reopening: false,
        is_held: false,
        is_stopped: false,
        fenced: Fenced::No,
    };
    change(&mut vigil);
    vigil.due_in()
}

#[test]
fn a_keeper_reports_only_a_silence_that_nobody_intends() {
    assert_eq!(due_in(|_| ()), NOW);
    assert_eq!(due_in(|it| it.silent_for /= 4), Some(SECOND * 3 / 4));
    assert_eq!(due_in(|it| it.is_reopening = true), Some(REOPENING));
    assert_eq!(due_in(|it| it.recover_after = None), None);
    assert_eq!(due_in(|it| it.counts = false), None);
    assert_eq!(due_in(|it| it.is_held = true), None);
    assert_eq!(due_in(|it| it.is_stopped = true), None);
    assert_eq!(due_in(|it| it.fenced = Fenced::ByOperators), None);

    assert!(!is_planned_stop(&quorum(7), |id| id.0 < 3));
    assert!(is_planned_stop(&quorum(7), |id| id.0 < 4));
}

#[test]
fn only_a_recovery_that_began_by_itself_goes_on_once_the_setting_is_off() {
    let off = |fenced| due_in(|it| (it.fenced, it.recover_after) = (fenced, None));
    assert_eq!(off(Fenced::Automatically), NOW);
    assert_eq!(off(Fenced::Withdrawn), None);
}

#[test]
fn the_wait_doubles_while_recoveries_recur() {
    let mut recurrences = Recurrences::default();
    recurrences.note(CALM * 5);
    recurrences.note(CALM * 6 - SECOND);
    assert_eq!(recurrences.count(CALM * 6), 2);
    recurrences.note(CALM * 7);
    assert_eq!(recurrences.count(CALM * 7), 1);

    assert_eq!(due_in(|it| it.recurrences = 2), Some(SECOND * 3));
    assert_eq!(due_in(|it| it.recurrences = u32::MAX), Some(SECOND * 63));
}

#[test]
fn a_challenge_outlives_its_replacement_and_then_lapses() {
    let mut challenges = Challenges::default();
    assert_eq!(challenges.issue(Duration::ZERO, || 1), 1);
    assert_eq!(challenges.issue(SECOND, || 2), 1);
    assert_eq!(challenges.issue(CHALLENGE_LIFE / 2, || 3), 3);
    assert!(challenges.is_fresh(CHALLENGE_LIFE - SECOND, &[9, 1]));
    assert!(!challenges.is_fresh(CHALLENGE_LIFE, &[1, 2]));
    assert!(challenges.is_fresh(CHALLENGE_LIFE, &[3]));
}

#[test]
fn reports_from_separate_silences_do_not_add_up() {
    let (mut hearing, keepers) = (Hearing::default(), quorum(3));
    hearing.note(SECOND, ReplicaId(0), 0, Some(('a', false)));
    hearing.note(SECOND * 2, ReplicaId(1), 0, Some(('b', false)));
    hearing.note(SECOND * 2, ReplicaId(7), 0, Some(('x', true)));
    assert_eq!(hearing.due(SECOND * 2, &keepers), None);
    hearing.note(SECOND * 2, ReplicaId(2), 0, Some(('c', false)));
    assert_eq!(hearing.due(SECOND * 2, &keepers), Some(vec![&'b', &'c']));
    hearing.note(SECOND * 2, ReplicaId(1), 0, None);
    assert_eq!(hearing.due(SECOND * 2, &keepers), None);
    hearing.note(SECOND * 3, ReplicaId(0), 0, Some(('d', true)));
    assert_eq!(hearing.due(SECOND * 3, &keepers), Some(vec![&'d']));
}

#[test]
fn a_run_that_progresses_is_outbid_only_by_one_that_began_with_it() {
    let ballot = |round, attempt| Ballot { round, attempt };
    assert!(may_outbid(ballot(1, 1), ballot(1, 2), NOW));
    assert!(!may_outbid(ballot(1, 1), ballot(2, 0), NOW));
    assert!(may_outbid(ballot(1, 1), ballot(2, 0), Some(RUN_PATIENCE)));
    assert!(may_outbid(ballot(1, 1), ballot(2, 0), None));

    let range = |failures| [0, u64::MAX].map(|random| backoff(failures, random).as_millis());
    assert_eq!([range(1), range(u32::MAX)], [[50, 100], [1600, 3200]]);
}

#[test]
fn seats_go_to_replicas_then_the_warm_then_the_emptiest_site() {
    let one = |id, site, is_replica, is_warm| Candidate {
        id: ReplicaId(id),
        site,
        is_replica,
        is_warm,
    };
    let ready = [
        one(0, "c", false, false),
        one(1, "a", false, true),
        one(2, "b", false, true),
        one(3, "a", true, false),
    ];
    assert_eq!(seats(&ready, 7), Some([3, 2, 1, 0].map(ReplicaId).into()));
    assert_eq!(seats(&ready, 1), Some([3, 2, 1].map(ReplicaId).into()));
    assert_eq!(seats(&ready[..2], 7), None);
}
