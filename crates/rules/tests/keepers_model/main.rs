//! A model of keepers, in which every decision is made by [`kedge_rules::keepers`].
//!
//! Each test searches all that can happen within its bounds, and finds the promises kept and a goal
//! reached. It then leaves safeguards out one at a time, and must find a promise broken in the same
//! search. `journal/designs/model.md` says what the model covers. `--nocapture` prints each trace.

mod break_in;
mod keeper;
mod leader;
mod log;
mod recovery;
mod rival_blocks;
mod scenario;
mod unattended;
mod unattended_searches;
mod unread_ends;
mod world;

use std::collections::BTreeSet;

use kedge_rules::safeguards::Safeguard::{self, *};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

use crate::keeper::Image;
use crate::log::{BRANCH, CHANGE, Log, PAYMENT};
use crate::scenario::Run::{Automatic, First, Successor};
use crate::scenario::*;
use crate::world::{Attempt, World};

fn checker(scenario: &Scenario, until: HasDiscoveries) -> CheckerBuilder<Scenario> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    scenario
        .clone()
        .checker()
        .threads(threads.min(4))
        .finish_when(until)
}

/// Checks `scenario`, and that leaving out each of these safeguards breaks the promise beside it.
#[track_caller]
fn check(scenario: &Scenario, needed: &[(Safeguard, &'static str)]) {
    let search = checker(scenario, HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    if search.discoveries().keys().any(|found| *found != GOAL) {
        let shortest = checker(scenario, HasDiscoveries::AnyFailures)
            .spawn_bfs()
            .join();
        let mut broken = shortest
            .discoveries()
            .into_iter()
            .filter(|(it, _)| *it != GOAL);
        panic!(
            "{:?}",
            broken
                .next()
                .map(|(promise, path)| (promise, path.into_actions()))
        );
    }
    search.assert_any_discovery(GOAL);
    println!(
        "{}: {} states",
        std::panic::Location::caller(),
        search.unique_state_count()
    );
    for &(safeguard, promise) in needed {
        breaks(&without(safeguard, scenario), promise);
    }
}

fn without(safeguard: Safeguard, scenario: &Scenario) -> Scenario {
    Scenario {
        left_out: Some(safeguard),
        ..scenario.clone()
    }
}

fn with(mistake: Mistake, scenario: &Scenario) -> Scenario {
    Scenario {
        mistake: Some(mistake),
        ..scenario.clone()
    }
}

/// The steps to an example of `property`. Retracing them leaves the safeguard out, so it has a thread.
fn find(scenario: &Scenario, property: &'static str) -> Option<Vec<Step>> {
    let until = HasDiscoveries::AnyOf(BTreeSet::from([property]));
    let search = || {
        checker(scenario, until)
            .spawn_bfs()
            .join()
            .discovery(property)
    };
    let path = std::thread::scope(|scope| scope.spawn(search).join().unwrap());
    path.map(|path| path.into_actions())
}

fn breaks(scenario: &Scenario, promise: &'static str) {
    let flaw = (scenario.left_out, scenario.mistake);
    let steps = find(scenario, promise).unwrap_or_else(|| panic!("despite {flaw:?}, {promise}"));
    println!(
        "{flaw:?} breaks \"{promise}\" in {} steps: {steps:?}",
        steps.len()
    );
}

fn all_count(world: &World) -> bool {
    world.keepers.iter().all(|keeper| keeper.waking.counts())
}

fn has_paid(world: &World) -> bool {
    all_count(world) && world.leaders[0].released.last() == PAYMENT
}

fn has_recovered_a_payment(world: &World) -> bool {
    has_paid(world) && world.published().count() > 0
}

fn two_runs_published(world: &World) -> bool {
    world.published().count() == 2
}

fn successor_has_paid(world: &World) -> bool {
    world.leaders[2].released.last() == PAYMENT
}

fn clones(keepers: usize) -> Scenario {
    Scenario {
        writes: [&[PAYMENT], &[BRANCH], &[]],
        reads: true,
        rollbacks: 1,
        fetches_fail: true,
        set_asides: 1,
        goal: has_paid,
        ..Scenario::quiet(keepers)
    }
}

fn recovery(keepers: usize) -> Scenario {
    Scenario {
        writes: [&[PAYMENT], &[], &[]],
        runs: &[First],
        attests: true,
        rollbacks: 1,
        goal: has_recovered_a_payment,
        ..Scenario::quiet(keepers)
    }
}

fn rivals(keepers: usize) -> Scenario {
    Scenario {
        runs: &[First, First],
        rollbacks: 1,
        goal: two_runs_published,
        ..Scenario::quiet(keepers)
    }
}

fn branches(keepers: usize) -> Scenario {
    Scenario {
        writes: [&[PAYMENT], &[BRANCH, BRANCH], &[]],
        ..recovery(keepers)
    }
}

fn second_disaster(keepers: usize) -> Scenario {
    Scenario {
        writes: [&[PAYMENT], &[], &[PAYMENT]],
        runs: &[First, Successor],
        goal: |world| successor_has_paid(world) && two_runs_published(world),
        ..recovery(keepers)
    }
}

/// The last keeper gives way to a new one, by a recovery. A fault strikes either, or one that stays.
fn replacement(keepers: usize, victims: &'static [usize]) -> Scenario {
    Scenario {
        named: Some(list((0..keepers - 1).chain([keepers]))),
        writes: [&[], &[], &[PAYMENT]],
        runs: &[Automatic],
        attests: false,
        victims,
        goal: successor_has_paid,
        ..recovery(keepers)
    }
}

/// The same by lists that release 0.5.0 has left in the log.
fn logged_replacement(keepers: usize, victims: &'static [usize]) -> Scenario {
    let last = list((0..keepers - 1).chain([keepers]));
    Scenario {
        lists: vec![list(0..keepers), list(0..=keepers), last],
        writes: [&[CHANGE, CHANGE, PAYMENT], &[], &[]],
        victims,
        ..recovery(keepers)
    }
}

#[test]
fn cloned_replicas_release_and_read_nothing_false_while_a_keeper_is_rolled_back() {
    check(
        &clones(3),
        &[
            (RestartedKeepersWait, ONE_HISTORY),
            (WakingCopiesLogs, ONE_HISTORY),
            (KeepersEndsAreComparedByRoot, ONE_HISTORY),
            (ReadsAwaitKeepersEnds, FRESH_READS),
            (OnlyAMajorityDisplacesABranch, ONE_HISTORY),
        ],
    );
    check(
        &Scenario {
            set_asides: 0,
            ..clones(5)
        },
        &[
            (StartsAreNumbered, ONE_HISTORY),
            (WakingHearsAMajorityOfOthers, ONE_HISTORY),
        ],
    );
}

#[test]
fn keepers_that_all_restart_wake_each_other() {
    let scenario = Scenario {
        victims: &[0, 1, 2],
        restarts: 2,
        runs: &[],
        goal: |world| {
            has_paid(world) && world.keepers.iter().all(|it| it.standing.start().round > 0)
        },
        ..recovery(3)
    };
    check(
        &Scenario {
            reads: true,
            ..scenario
        },
        &[],
    );
}

#[test]
fn a_keeper_wakes_beside_a_branch_that_parts_from_what_it_knew_to_be_released() {
    let scenario = Scenario {
        victims: &[0, 1],
        restarts: 1,
        goal: |world| {
            let has = |at: usize, block| world.keepers[at].log.last() == block;
            let has_woken_beside_it = |at: usize| {
                let it = &world.keepers[at];
                it.standing.start().round > 0 && has(at, PAYMENT)
            };
            has_paid(world) && has(2, BRANCH) && (0..2).all(has_woken_beside_it)
        },
        ..clones(3)
    };
    check(&scenario, &[]);
}

#[test]
fn keepers_may_be_rolled_back_one_after_another() {
    check(
        &Scenario {
            victims: &[0, 1],
            rollbacks: 2,
            ..clones(3)
        },
        &[],
    );
    check(
        &Scenario {
            victims: &[0, 1],
            rollbacks: 2,
            ..recovery(3)
        },
        &[],
    );
}

fn damage(keepers: usize, damaged: &'static [usize]) -> Scenario {
    Scenario {
        writes: [&[PAYMENT], &[], &[]],
        damaged,
        goal: has_paid,
        ..Scenario::quiet(keepers)
    }
}

#[test]
fn keepers_that_are_damaged_at_once_do_not_vouch_for_each_other() {
    let needed = [(DamagedKeepersWakeNobody, STILL_KEPT)];
    check(&damage(3, &[0, 1, 2]), &needed);
    check(&damage(5, &[0, 1]), &[]);
}

#[test]
fn new_keepers_wake_each_other_only_while_their_logs_show_nothing_released() {
    let founding = Scenario {
        is_founding: true,
        rollbacks: 1,
        ..damage(3, &[])
    };
    check(&founding, &[]);
    let reinstalled = Scenario {
        reinstalls: true,
        ..damage(5, &[0, 1])
    };
    check(&reinstalled, &[(NewKeepersVouchOnlyAsFounders, STILL_KEPT)]);
}

#[test]
fn keepers_that_are_installed_afresh_do_not_found_the_ledger_again() {
    let scenario = Scenario {
        is_founding: true,
        reinstalls: true,
        ..damage(3, &[0, 1])
    };
    check(&scenario, &[(NewDisksAskForTheirPast, STILL_KEPT)]);
}

#[test]
fn a_keeper_may_be_damaged_while_another_is_rolled_back() {
    let scenario = Scenario {
        rollbacks: 1,
        ..damage(5, &[1])
    };
    check(&scenario, &[(DamagedKeepersAllowForARollback, STILL_KEPT)]);
}

#[test]
fn three_keepers_survive_one_fault_and_not_two() {
    let power_cut = Scenario {
        victims: &[0, 2],
        restarts: 2,
        ..damage(3, &[1])
    };
    check(&power_cut, &[]);
    breaks(
        &Scenario {
            rollbacks: 1,
            ..damage(3, &[1])
        },
        STILL_KEPT,
    );
}

#[test]
fn a_recovery_beside_a_running_leader_loses_nothing() {
    check(
        &Scenario {
            reads: true,
            ..recovery(5)
        },
        &[
            (BareMajoritiesHaveKeptRunning, NOTHING_LOST),
            (StartsAreNumbered, NOTHING_LOST),
            (WakingCopiesFences, NOTHING_LOST),
            (FencedKeepersConfirmNothing, FRESH_READS),
        ],
    );
}

#[test]
fn a_recovery_takes_no_branch_however_long() {
    check(
        &Scenario {
            rollbacks: 0,
            ..branches(5)
        },
        &[(BranchesAreNoWitnesses, NOTHING_LOST)],
    );
    check(
        &Scenario {
            set_asides: 1,
            ..branches(3)
        },
        &[],
    );
}

fn chosen_branches(keepers: usize) -> Scenario {
    Scenario {
        writes: [&[PAYMENT, PAYMENT], &[PAYMENT, BRANCH], &[]],
        chooses_branches: true,
        attests: false,
        rollbacks: 0,
        goal: |world| world.published().count() > 0 && world.losses[0].is_some(),
        ..recovery(keepers)
    }
}

#[test]
fn operators_take_a_branch_that_is_known_to_be_released_or_else_admit_a_loss() {
    let needed = [
        (DeadBranchesPartFromARelease, NOTHING_LOST),
        (LossBeginsWhereBranchesPart, NOTHING_LOST),
    ];
    check(&chosen_branches(3), &needed);
    let beside_a_dead_branch = Scenario {
        writes: [&[PAYMENT], &[BRANCH, BRANCH], &[]],
        goal: |world| {
            let is_proven = |run: &Attempt| matches!(run, Attempt::Recording(it, _) if it.has_rivals && it.loss_after.is_none());
            world.runs.iter().any(is_proven)
        },
        ..chosen_branches(5)
    };
    check(&beside_a_dead_branch, &[]);
}

#[test]
fn a_choice_among_branches_outlasts_a_rollback_and_a_second_run() {
    let scenario = Scenario {
        writes: [&[PAYMENT], &[BRANCH], &[]],
        ..chosen_branches(3)
    };
    let rolled_back = Scenario {
        rollbacks: 1,
        attests: true,
        ..scenario.clone()
    };
    check(&rolled_back, &[]);
    let runs = &[First, First];
    check(&Scenario { runs, ..scenario }, &[]);
}

#[test]
fn rival_recoveries_agree_on_one_successor() {
    check(&rivals(3), &[(WakingCopiesRecords, ONE_SUCCESSOR)]);
    check(
        &Scenario {
            rollbacks: 0,
            ..rivals(5)
        },
        &[],
    );
}

#[test]
fn a_successor_is_recovered_in_its_turn() {
    check(
        &second_disaster(3),
        &[(WakingFollowsSuccessors, NOTHING_LOST)],
    );
}

#[test]
fn only_an_attestation_lets_a_keeper_skip_waking() {
    let scenario = Scenario {
        attests: true,
        restarts: 1,
        victims: &[0, 1],
        ..rivals(3)
    };
    check(&scenario, &[(OnlyAttestedKeepersSkipWaking, ONE_SUCCESSOR)]);
}

#[test]
fn a_recovery_replaces_a_keeper_while_any_is_rolled_back() {
    check(
        &replacement(3, &[0, 2]),
        &[(LateWakersWakeAgain, STILL_KEPT)],
    );
    check(&replacement(3, &[3]), &[(LateWakersWakeAgain, STILL_KEPT)]);
}

#[test]
fn a_change_of_keepers_races_with_payments_and_with_the_operators() {
    let calm = Scenario {
        rollbacks: 0,
        ..replacement(3, &[])
    };
    let writes = [&[PAYMENT][..], &[], &[PAYMENT]];
    check(
        &Scenario {
            writes,
            newcomers_wake: true,
            ..calm.clone()
        },
        &[],
    );
    check(
        &Scenario {
            runs: &[Automatic, First],
            ..calm.clone()
        },
        &[],
    );
    check(
        &Scenario {
            runs: &[Automatic, Successor],
            ..calm
        },
        &[],
    );
}

#[test]
fn a_newcomer_makes_up_the_majority_while_two_keepers_are_dead() {
    let scenario = Scenario {
        lists: vec![list(1..6)],
        named: Some(list(0..6)),
        down: 2,
        newcomers_wake: true,
        rollbacks: 0,
        ..replacement(5, &[])
    };
    check(&scenario, &[]);
}

/// A search is too large for this: it takes six keepers, a restart and a rollback.
#[test]
fn a_start_that_only_leavers_knew_does_not_outrank_a_later_one() {
    let scenario = Scenario {
        named: Some(list([0, 1, 2, 4, 5])),
        restarts: 1,
        ..replacement(4, &[0])
    };
    let greet = |others: &[usize]| {
        let fetches = true;
        Vec::from_iter(others.iter().map(|&other| Step::Greet {
            keeper: 0,
            other,
            fetches,
        }))
    };
    let (run, leader, telling) = (0, 2, Telling::End);
    let steps = [
        vec![Step::Restart { keeper: 0 }],
        greet(&[1, 3]),
        [1, 2, 3]
            .map(|keeper| Step::Fence {
                run,
                keeper,
                telling,
            })
            .into(),
        vec![Step::Choose {
            run,
            preferred: None,
        }],
        [1, 2, 3].map(|keeper| Step::Record { run, keeper }).into(),
        [0, 1, 2, 4, 5].map(|keeper| Step::Follow { keeper }).into(),
        vec![Step::Commit { leader }, Step::Send { leader, keeper: 0 }],
        vec![Step::RollBack {
            keeper: 0,
            to: Image::Unfenced(Log::GENESIS.then(1)),
        }],
        greet(&[2, 4, 5]),
        [2, 4].map(|keeper| Step::Send { leader, keeper }).into(),
    ];
    let is_released = |scenario: &Scenario| {
        let take = |world: World, step: &Step| scenario.next_state(&world, *step).unwrap();
        let world = steps
            .concat()
            .iter()
            .fold(scenario.init_states().remove(0), take);
        assert!(all_count(&world) && world.keepers[0].log.last() != PAYMENT);
        successor_has_paid(&world)
    };
    assert!(!is_released(&scenario));
    assert!(is_released(&without(StartsRiseWithTheEpoch, &scenario)));
}

#[test]
fn a_logged_replacement_is_followed_beside_a_recovery() {
    check(
        &Scenario {
            rollbacks: 0,
            ..logged_replacement(3, &[])
        },
        &[],
    );
    check(
        &Scenario {
            rollbacks: 0,
            ..logged_replacement(5, &[])
        },
        &[],
    );
}

#[test]
fn a_logged_addition_is_followed_beside_a_recovery_and_a_rollback() {
    let scenario = Scenario {
        lists: vec![list(0..3), list(0..4)],
        writes: [&[CHANGE], &[], &[]],
        goal: |world| world.leaders[0].released.last() == CHANGE && world.published().count() > 0,
        ..recovery(3)
    };
    check(&scenario, &[(BothKeeperListsAgree, NOTHING_LOST)]);
}

#[test]
fn only_a_recovery_that_hears_four_survives_a_keeper_that_understates() {
    let scenario = with(
        Mistake::Understating,
        &Scenario {
            rollbacks: 0,
            ..recovery(5)
        },
    );
    breaks(&scenario, NOTHING_LOST);
    check(
        &Scenario {
            needs_margin: true,
            ..scenario
        },
        &[],
    );
}

#[test]
fn a_recovery_without_keepers_cannot_rule_out_a_rival() {
    let scenario = Scenario {
        rollbacks: 0,
        ..rivals(5)
    };
    breaks(
        &with(Mistake::LosslessWithoutKeepers, &scenario),
        ONE_SUCCESSOR,
    );
}

#[test]
fn a_record_never_outlives_its_log() {
    let scenario = Scenario {
        fetches_fail: true,
        ..recovery(3)
    };
    check(
        &scenario,
        &[(RecordsAreCopiedWithTheirLogs, RECORDS_HAVE_LOGS)],
    );
    breaks(
        &with(Mistake::RecordingWithoutTheLog, &scenario),
        RECORDS_HAVE_LOGS,
    );
}

#[test]
fn with_two_keepers_down_and_a_third_restarted_an_attested_recovery_reopens() {
    let scenario = Scenario {
        down: 2,
        writes: [&[], &[], &[PAYMENT]],
        restarts: 1,
        rollbacks: 0,
        goal: |world| all_count(world) && successor_has_paid(world),
        ..recovery(5)
    };
    check(&scenario, &[]);
    assert_eq!(find(&without(AttestedKeepersCount, &scenario), GOAL), None);
}

/// Each takes minutes.
mod deeper {
    use super::*;

    #[test]
    #[ignore = "slow"]
    fn five_keepers_with_a_branch_and_a_rollback() {
        check(
            &Scenario {
                writes: [&[PAYMENT], &[BRANCH], &[]],
                ..branches(5)
            },
            &[],
        );
    }

    #[test]
    #[ignore = "slow"]
    fn five_keepers_with_rivals_and_a_rollback() {
        check(&rivals(5), &[]);
    }

    #[test]
    #[ignore = "slow"]
    fn three_rivals_and_a_rollback() {
        let runs = &[First, First, First];
        check(&Scenario { runs, ..rivals(3) }, &[]);
    }

    #[test]
    #[ignore = "slow"]
    fn five_keepers_with_two_disasters() {
        check(
            &Scenario {
                writes: [&[], &[], &[PAYMENT]],
                ..second_disaster(5)
            },
            &[],
        );
    }

    #[test]
    #[ignore = "slow"]
    fn a_slow_rival_beside_a_second_disaster() {
        let (writes, runs) = ([&[][..], &[], &[PAYMENT]], &[First, First, Successor]);
        check(
            &Scenario {
                writes,
                runs,
                ..second_disaster(3)
            },
            &[],
        );
    }

    #[test]
    #[ignore = "slow"]
    fn any_keeper_is_rolled_back_during_a_replacement() {
        check(&logged_replacement(3, &[0, 2, 3]), &[]);
        let writes = [&[PAYMENT][..], &[], &[PAYMENT]];
        check(
            &Scenario {
                writes,
                ..replacement(3, &[0, 2, 3])
            },
            &[],
        );
        check(&replacement(5, &[0, 5]), &[]);
    }
}
