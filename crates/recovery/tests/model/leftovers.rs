//! What earlier changes and recoveries leave behind: a replica that was removed, and a dead branch.

use kedge_rules::safeguards::Safeguard::*;
use kedge_trust::{Completeness, Seqno};
use stateright::{Checker, HasDiscoveries};

use crate::Safeguard::Rule;
use crate::scenario::*;
use crate::world::{LaterEpoch, Log, World, log};
use crate::{check, check_needed, disaster, search};

const WHOLE: Completeness = Completeness::Quorum { disks: 3, of: 3 };
const LOSSY: Completeness = Completeness::LossAccepted {
    disks: 0,
    of: 3,
    after: Seqno(1),
};

/// Three replicas with these `logs`, and a fourth that was removed and runs on with its `own`.
fn beside_a_removed_replica(logs: [Option<Log>; 3], own: Log) -> World {
    let mut world = World::of(&logs, &[Some(own)]);
    let disk = world.disk(3, 0);
    (disk.counts, disk.cleared) = (true, true);
    world.removed = Some(3);
    world
}

fn must_open(world: World, must_keep: &'static str) -> Scenario {
    Scenario {
        must_open: true,
        ..disaster(world, &[], must_keep)
    }
}

fn assert_nothing_happens(scenario: &Scenario) {
    let sound = search(scenario.clone(), HasDiscoveries::All);
    assert!(sound.discoveries().is_empty(), "nothing may happen");
}

/// It missed its removal and a change of the operator's key. Either a disk or only the archive knows.
#[test]
fn a_removed_replica_that_turns_the_key_away_has_no_veto() {
    for disk in [Some(log(1, "abc", 3)), None] {
        let mut world = beside_a_removed_replica([disk, None, None], log(1, "a", 1));
        world.archive = Some((log(1, "abc", 3), true));
        world.nodes[3].turns_key_away = true;
        check(
            &must_open(world, "abc"),
            &[(Rule(RemovedReplicasHaveNoVeto), NO_DEAD_END)],
        );
    }
}

#[test]
fn a_replica_that_was_not_removed_has_one() {
    let [behind, whole] = [log(1, "a", 1), log(1, "abc", 3)].map(Some);
    let mut world = World::of(&[behind, whole, None], &[None]);
    world.nodes[1].turns_key_away = true;
    assert_nothing_happens(&disaster(world, &[], "abc"));
}

fn only_the_archive(later_epoch: LaterEpoch) -> World {
    let mut world = World::of(&[None, None, None], &[]);
    (world.archive, world.later_epoch) = (Some((log(1, "abc", 3), true)), Some(later_epoch));
    world
}

/// The operators went back from it, and accepted the loss. Its clocks may have been ahead.
#[test]
fn a_dead_branch_with_a_higher_epoch_does_not_make_the_newest_certificate_stale() {
    for (theirs, is_outlived) in [(WHOLE, false), (WHOLE, true), (LOSSY, true)] {
        let links = (Some(LOSSY), theirs);
        check(
            &must_open(only_the_archive(LaterEpoch { links, is_outlived }), "abc"),
            &[(Rule(DeadBranchesArePassedOver), NO_DEAD_END)],
        );
    }
}

/// The operator has picked the certificate of an ancestor, or of the dead branch.
#[test]
fn a_branch_on_which_the_service_went_on_does() {
    let dead = [false, true].map(|is_outlived| ((Some(WHOLE), LOSSY), is_outlived));
    let ancestors = [WHOLE, LOSSY].map(|theirs| ((None, theirs), false));
    for (links, is_outlived) in dead.into_iter().chain(ancestors) {
        let mut world = only_the_archive(LaterEpoch { links, is_outlived });
        world.acknowledged.push("a|s".into());
        let stale = disaster(world, &[], "");
        assert_nothing_happens(&stale);
        check_needed(&stale, &[(Rule(SuccessorsAreHeeded), NOTHING_LOST)]);
    }
}
