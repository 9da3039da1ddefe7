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
    LowerBallotsAreRefused,
    RecordsAreAdopted,
    RecordsAreDurable,
    /// The history chosen holds the highest signed commit point, and only then do terms rank.
    CommitPointsRankFirst,
    TheArchiveIsAskedAgain,
    UnreadIsNotEmpty,
    /// A loss is recorded from where an abandoned successor left the history.
    LossBeginsAtTheParting,
    /// And no later than what is known to be committed.
    LossBeginsAtTheCommit,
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
fn rival_last_resorts_agree_on_one_successor() {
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
fn a_last_resort_that_dies_anywhere_is_finished_after_a_disk_is_lost() {
    let interrupted = Scenario {
        world: three_replicas(),
        runs: vec![&[], &[]],
        budget: Budget {
            kills: 1,
            losses: 1,
            ..Budget::default()
        },
        accepts_loss_after: Some(1),
        must_keep: "a",
        must_open: true,
        ..Scenario::default()
    };
    check(&interrupted, &[]);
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

#[test]
fn a_spare_whose_disk_hangs_behind_the_fence_holds_up_no_run_and_lets_no_two_through() {
    let mut world = World::of(&[(); 3].map(|()| Some(log(1, "a", 1))), &[None]);
    world.hung = Some(3);
    let alone = Scenario {
        must_open: true,
        ..disaster(world, &[], "a")
    };
    check(&alone, &[]);
    let twice = Scenario {
        runs: vec![&[], &[]],
        runs_overlap: true,
        must_open: false,
        ..alone
    };
    check(&twice, &[]);
}

/// Figure 8 of the Raft paper. The leader of term 4 committed `b`, which is of term 2.
#[test]
fn a_deposed_leaders_entries_on_a_spare_give_way_to_the_archives_commit_point() {
    let mut world = World::of(&[None, None, None], &[Some(log(3, "axy", 1)), None, None]);
    world.archive = Some((log(2, "ab", 2), true));
    world.acknowledged = vec!["ab".into()];
    check(
        &disaster(world, &[0, 1, 2], "ab"),
        &[(CommitPointsRankFirst, ALL_FOUND_IS_KEPT)],
    );
}

#[test]
fn a_merge_that_cannot_read_the_archive_does_not_drop_what_a_search_found_there() {
    let mut world = World::of(&[None, None, None], &[Some(log(3, "axy", 1)), None, None]);
    (world.archive, world.fails_merges) = (Some((log(2, "ab", 2), true)), true);
    let failing = disaster(world, &[0, 1, 2], "ab");
    let sound = search(failing.clone(), HasDiscoveries::All);
    assert!(sound.discoveries().is_empty(), "nothing may happen");
    check_needed(&failing, &[(UnreadIsNotEmpty, ALL_FOUND_IS_KEPT)]);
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

/// Two of three went back to images, and acknowledged `xy` in an earlier term than `b` has.
#[test]
fn a_loss_begins_before_a_tail_that_most_disks_hold() {
    let logs = [log(1, "axy", 1), log(1, "axy", 1), log(3, "ab", 2)];
    let mut world = World::of(&logs.map(Some), &[]);
    world.acknowledged = vec!["ab".into(), "axy".into()];
    let parting = Rule(kedge_rules::safeguards::Safeguard::LossBeginsAtTheParting);
    check(&disaster(world, &[], "ab"), &[(parting, NOTHING_LOST)]);
}

#[test]
fn what_reaches_the_archive_after_the_plan_is_kept_under_the_same_approvals() {
    let mut world = World::of(&[None, None, None], &[]);
    world.archive = Some((log(1, "ab", 2), true));
    world.late_upload = Some(log(1, "abc", 3));
    check(
        &disaster(world, &[], "ab"),
        &[(TheArchiveIsAskedAgain, ALL_FOUND_IS_KEPT)],
    );
}

#[test]
fn a_clones_history_in_the_archive_gives_way_to_a_real_disk() {
    let mut world = World::of(&[Some(log(2, "abc", 3)), None, None], &[]);
    world.archive = Some((log(9, "axyzw", 5), true));
    // Had the two been one rolled-back service, banks would have been told of both.
    world.acknowledged = vec!["abc".into(), "axyzw".into()];
    check(
        &disaster(world, &[], "abc"),
        &[(
            Rule(kedge_rules::safeguards::Safeguard::LossBeginsAtTheParting),
            NOTHING_LOST,
        )],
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
        accepts_loss_after: Some(2),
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
