//! A model that drives the recover command's own state machine, and the product's own choice of log.
//!
//! Each test searches every order of one disaster's steps and faults, and finds the promises kept.
//! It then leaves safeguards out one at a time, and must find a promise broken in the same search.

mod command;
mod keepers;
mod leftovers;
mod nodes;
mod scenario;
mod slow_searches;
mod spreading;
mod through_keepers;
mod world;

use stateright::{Checker, HasDiscoveries, Model};

use crate::Safeguard::*;
use crate::scenario::*;
use crate::world::{World, log};

/// Each is named for what holds while it is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    FencesAreConfirmed,
    LowerBallotsAreRefused,
    RecordsAreAdopted,
    RecordsAreDurable,
    /// The history chosen holds the highest signed commit point, and only then do terms rank.
    CommitPointsRankFirst,
    RootsAreCompared,
    MirrorsAreAskedAgain,
    UnreadIsNotEmpty,
    /// A loss is recorded from where an abandoned successor left the history.
    LossBeginsAtTheParting,
    /// And no later than what is known to be committed.
    LossBeginsAtTheCommit,
    EmptiedDisksCountersign,
    /// A disk has kept running since it installed an identity.
    InstallingClears,
    /// Or since it reported to the attempt whose record is adopted.
    UnrestartedDisksCount,
    /// A keeper on another branch gives that up only once it follows the successor.
    BranchesStayUntilTheEnd,
    /// One that is left out of the product's own rules.
    Rule(kedge_rules::safeguards::Safeguard),
}

fn search(scenario: Scenario, until: HasDiscoveries) -> impl Checker<Scenario> + Sync {
    let checker = scenario.checker().threads(2).finish_when(until);
    // A rule that is left out stays so on its thread.
    let searching = std::thread::spawn(|| checker.spawn_dfs().join());
    searching.join().unwrap()
}

/// Checks that `scenario` keeps the promises and can open.
fn check(scenario: &Scenario, needed: &[(Safeguard, &'static str)]) {
    let sound = search(scenario.clone(), HasDiscoveries::AnyFailures);
    sound.assert_properties();
    println!("{} states keep the promises", sound.unique_state_count());
    check_needed(scenario, needed);
}

/// Checks that leaving out each of these safeguards breaks the promise beside it.
fn check_needed(scenario: &Scenario, needed: &[(Safeguard, &'static str)]) {
    for &(safeguard, promise) in needed {
        let weakened = Scenario {
            without: Some(safeguard),
            ..scenario.clone()
        };
        let found = search(weakened, HasDiscoveries::AnyOf([promise].into()));
        let found = std::thread::scope(|scope| scope.spawn(|| found.discovery(promise)).join());
        assert!(
            found.unwrap().is_some(),
            "without {safeguard:?}, still {promise}"
        );
    }
}

fn three_replicas() -> World {
    World::of(&[(); 3].map(|()| Some(log(1, "a", 1))), &[])
}

/// The operator recovers `world` by the runbook, with a plan that accepts a loss.
fn disaster(world: World, dark: &'static [usize], must_keep: &'static str) -> Scenario {
    Scenario {
        world,
        runs: vec![dark],
        is_planned: true,
        must_keep,
        ..Scenario::default()
    }
}

#[test]
fn rival_runs_agree_on_one_successor() {
    let rivals = Scenario {
        world: three_replicas(),
        runs: vec![&[], &[]],
        runs_overlap: true,
        ..Scenario::default()
    };
    let needed = [LowerBallotsAreRefused, RecordsAreAdopted, RecordsAreDurable];
    check(&rivals, &needed.map(|one| (one, ONE_SUCCESSOR)));
}

#[test]
fn no_run_adopts_a_successor_that_rests_on_a_forgotten_fence() {
    let mut world = World::of(&[(); 3].map(|()| Some(log(1, "a", 1))), &[None]);
    world.acknowledged.push("a".into());
    let forgetful = Scenario {
        world,
        runs: vec![&[0], &[]],
        budget: Budget {
            payments: 1,
            emptyings: 1,
            ..Budget::default()
        },
        ..Scenario::default()
    };
    check(&forgetful, &[(FencesAreConfirmed, NOTHING_LOST)]);
}

#[test]
fn a_run_that_dies_anywhere_before_a_disk_is_lost_is_still_followed() {
    let interrupted = Scenario {
        world: three_replicas(),
        runs: vec![&[], &[]],
        budget: Budget {
            kills: 1,
            losses: 1,
            ..Budget::default()
        },
        must_be_followed: true,
        ..Scenario::default()
    };
    let needed = [EmptiedDisksCountersign, InstallingClears];
    check(&interrupted, &needed.map(|one| (one, BANKS_FOLLOW)));
}

#[test]
fn a_record_made_by_restarted_replicas_is_still_followed_after_one_loses_its_disk() {
    let mut world = three_replicas();
    (0..3).for_each(|at| world.disk(at, 0).cleared = false);
    let interrupted = Scenario {
        world,
        runs: vec![&[], &[]],
        budget: Budget {
            kills: 1,
            losses: 1,
            ..Budget::default()
        },
        must_be_followed: true,
        dies_after_a_record: true,
        ..Scenario::default()
    };
    check(&interrupted, &[(UnrestartedDisksCount, BANKS_FOLLOW)]);
}

#[test]
fn two_runs_of_one_plan_open_one_successor() {
    let spares = [(); 3].map(|()| Some(log(1, "ab", 1)));
    let twice = Scenario {
        runs: vec![&[0, 1, 2], &[0, 1, 2]],
        runs_overlap: true,
        ..disaster(World::of(&[None, None, None], &spares), &[], "ab")
    };
    check(&twice, &[(RecordsAreAdopted, ONE_SUCCESSOR)]);
}

/// Figure 8 of the Raft paper. The leader of term 4 committed `b`, which is of term 2.
#[test]
fn a_deposed_leaders_entries_on_a_spare_give_way_to_a_mirrors_commit_point() {
    let mut world = World::of(&[None, None, None], &[Some(log(3, "axy", 1)), None, None]);
    (world.mirror, world.acknowledged) = (Some(log(2, "ab", 2)), vec!["ab".into()]);
    let needed = [CommitPointsRankFirst, RootsAreCompared];
    check(
        &disaster(world, &[0, 1, 2], "ab"),
        &needed.map(|one| (one, ALL_FOUND_IS_KEPT)),
    );
}

/// The leader logged `xy` alone. The others went on with `b`, and are destroyed.
#[test]
fn a_loss_begins_before_a_deposed_leaders_tail() {
    let mut world = World::of(&[Some(log(1, "axy", 1)), None, None], &[]);
    world.acknowledged = vec!["ab".into()];
    check(
        &disaster(world, &[], "axy"),
        &[(LossBeginsAtTheCommit, NOTHING_LOST)],
    );
}

/// Every disk counts, and has been rolled back since the mirror saw `b`.
#[test]
fn no_count_of_disks_outweighs_a_mirror_with_another_root() {
    let mut world = World::of(&[(); 3].map(|()| Some(log(2, "axy", 3))), &[]);
    (world.mirror, world.acknowledged) = (Some(log(1, "ab", 2)), vec!["ab".into()]);
    let rolled_back = Scenario {
        world,
        runs: vec![&[]],
        ..Scenario::default()
    };
    let sound = search(rolled_back.clone(), HasDiscoveries::All);
    assert!(sound.discoveries().is_empty(), "nothing may happen");
    check_needed(&rolled_back, &[(RootsAreCompared, NOTHING_LOST)]);
}

#[test]
fn what_reaches_a_mirror_after_the_plan_is_kept_under_the_same_approvals() {
    let mut world = World::of(&[None, None, None], &[]);
    world.archive = Some((log(1, "a", 1), true));
    (world.mirror, world.relayed) = (Some(log(1, "ab", 2)), Some(log(1, "abc", 3)));
    check(
        &disaster(world, &[], "ab"),
        &[(MirrorsAreAskedAgain, ALL_FOUND_IS_KEPT)],
    );
}

#[test]
fn a_clones_history_in_the_archive_gives_way_to_a_real_disk() {
    let mut world = World::of(&[Some(log(2, "abc", 3)), None, None], &[]);
    world.archive = Some((log(9, "axyzw", 5), true));
    // Had the two been one rolled-back service, banks would have been told of both.
    world.acknowledged = vec!["abc".into(), "axyzw".into()];
    let needed = [ALL_FOUND_IS_KEPT, NOTHING_LOST];
    check(
        &disaster(world, &[], "abc"),
        &needed.map(|one| (RootsAreCompared, one)),
    );
}

#[test]
fn no_loss_is_named_while_the_archive_cannot_be_read() {
    let mut world = World::of(&[Some(log(1, "a", 1)), None, None], &[]);
    world.archive = Some((log(1, "abc", 3), false));
    let unmounted = disaster(world, &[], "abc");
    let sound = search(unmounted.clone(), HasDiscoveries::All);
    assert!(sound.discoveries().is_empty(), "nothing may happen");
    check_needed(&unmounted, &[(UnreadIsNotEmpty, ALL_FOUND_IS_KEPT)]);
}

/// Two replicas and a spare went on from `ab` under a successor, and are destroyed. The third
/// replica, which was cut off, had gone on to `abxy`.
#[test]
fn going_back_to_an_earlier_certificate_records_the_loss_from_where_its_successor_left() {
    let logs = [log(1, "abxy", 2), log(1, "ab", 2), log(1, "ab", 2)].map(Some);
    let first = Scenario {
        world: World::of(&logs, &[None, None, None]),
        runs: vec![&[0]],
        ..Scenario::default()
    };
    let opened = search(first, HasDiscoveries::AnyOf([OPENS].into())).discovery(OPENS);
    let mut world = opened.expect("it opens").last_state().world.clone();
    // Of all that, one disk's record of the successor is left, from an image.
    let record = world.disk(1, 0).fence.clone();
    world.disk(0, 0).log = Some(log(1, "abxy", 4));
    world.nodes[1..]
        .iter_mut()
        .for_each(|node| node.disks.clear());
    world.disk(1, 0).fence = record;
    (world.newest, world.successor(1).is_published) = (0, false);
    world.acknowledged = vec!["ab|s".into()];
    check(
        &disaster(world, &[], "abxy"),
        &[(LossBeginsAtTheParting, NOTHING_LOST)],
    );
}
