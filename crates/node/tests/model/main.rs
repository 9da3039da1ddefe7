//! A model of restarts that drives the product's own [`kedge_rules`].
//!
//! Each test searches all that can happen within a budget of faults, and finds the promises kept.
//! It then leaves safeguards out one at a time, and must find a promise broken in the same search.
//! `journal/designs/model.md` says what the model covers.

mod approved;
mod consensus;
mod deeper;
mod ended;
mod faults;
mod goals;
mod healing;
mod log;
mod model;
mod outsiders;
mod planned_stop;
mod rotation;
mod safeguard;
mod voters;
mod waves;
mod world;

use stateright::{Checker, HasDiscoveries, Model};

use crate::goals::*;
use crate::model::{
    Disks, LOSS_IS_LOUD, NO_DEAD_END, NO_FALSE_ALARM, NOTHING_LOST, ONE_SERVICE, Protocol, Scenario,
};
use crate::safeguard::Safeguard::{self, *};
use crate::world::Budget;

/// Three replicas with a leader, to which nothing happens.
fn quiet() -> Scenario {
    Scenario {
        protocol: Protocol::default(),
        replicas: 3,
        starts_led: true,
        budget: Budget::default(),
        term_steps: &[1],
        seeks_dead_ends: true,
        disks: Disks::Plain,
        goals: &[],
    }
}

fn search(scenario: Scenario, until: HasDiscoveries) -> impl Checker<Scenario> {
    let threads = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(8);
    scenario
        .checker()
        .threads(threads)
        .finish_when(until)
        .spawn_dfs()
        .join()
}

/// Checks `scenario`, and that leaving out each of these safeguards breaks the promise beside it.
fn check(scenario: Scenario, needed: &[(Safeguard, &'static str)]) {
    let sound = search(scenario.clone(), HasDiscoveries::AnyFailures);
    for promise in [
        NOTHING_LOST,
        ONE_SERVICE,
        NO_DEAD_END,
        NO_FALSE_ALARM,
        LOSS_IS_LOUD,
    ] {
        if let Some(path) = sound.discovery(promise) {
            panic!(
                "it is false that {promise}, after {:#?}",
                path.into_actions()
            );
        }
    }
    sound.assert_properties();
    println!("{} states keep the promises", sound.unique_state_count());
    check_needed(&scenario, needed);
}

fn check_needed(scenario: &Scenario, needed: &[(Safeguard, &'static str)]) {
    for &(safeguard, promise) in needed {
        let weakened = Scenario {
            protocol: Protocol {
                without: Some(safeguard),
            },
            seeks_dead_ends: promise == NO_DEAD_END,
            ..scenario.clone()
        };
        let found = search(weakened, HasDiscoveries::AnyOf([promise].into())).discovery(promise);
        let path =
            found.unwrap_or_else(|| panic!("without {safeguard:?}, it still holds that {promise}"));
        println!(
            "without {safeguard:?} it is false that {promise}, after {:?}",
            path.into_actions()
        );
    }
}

#[test]
fn restarts_and_lost_disks_lose_nothing_and_the_service_comes_back() {
    let budget = Budget {
        campaigns: 2,
        entries: 1,
        restarts: 1,
        power_cuts: 1,
        rollbacks: 1,
        emptyings: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            starts_led: false,
            term_steps: &[1, 2, 3],
            goals: &[VOUCHED, ROLL_CALL],
            ..quiet()
        },
        &[
            (StartsAreSuspect, NOTHING_LOST),
            (StartsAreSuspect, ONE_SERVICE),
            (SuspectsDoNotVote, NOTHING_LOST),
            (SuspectsDoNotAcknowledge, NOTHING_LOST),
            (BarrierIsCommitted, NOTHING_LOST),
            (EmptiedDisksDoNotCount, NOTHING_LOST),
            (RollCallNeedsMargin, NOTHING_LOST),
            (RollIsCalled, NO_DEAD_END),
        ],
    );
}

#[test]
fn a_forgotten_vote_cannot_overturn_a_roll_call() {
    let budget = Budget {
        campaigns: 2,
        restarts: 2,
        rollbacks: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 5,
            starts_led: false,
            term_steps: &[3],
            seeks_dead_ends: false,
            goals: &[ROLL_CALL],
            ..quiet()
        },
        &[(PromiseSuspends, NOTHING_LOST)],
    );
}

#[test]
fn a_rolled_back_minority_that_catches_up_loses_nothing() {
    let budget = Budget {
        campaigns: 1,
        entries: 2,
        rollbacks: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 5,
            seeks_dead_ends: false,
            goals: &[VOUCHED, SECOND_LEADER],
            ..quiet()
        },
        &[(SuspectsDoNotVote, NOTHING_LOST)],
    );
}

#[test]
fn restarts_in_the_middle_of_a_replacement_lose_nothing_and_the_service_comes_back() {
    let budget = Budget {
        campaigns: 1,
        entries: 1,
        changes: 2,
        power_cuts: 1,
        rollbacks: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 4,
            goals: &[REPLACED, ROLL_CALL],
            ..quiet()
        },
        &[(LogIsHeldBeforeVoting, NOTHING_LOST)],
    );
}

#[test]
fn a_planned_stops_token_is_good_for_one_return() {
    let budget = Budget {
        campaigns: 2,
        entries: 1,
        restarts: 1,
        planned_stops: 1,
        relapses: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            disks: Disks::WithCommitPoints,
            goals: &[REDEEMED],
            ..quiet()
        },
        &[(TokenIsGoodOnce, ONE_SERVICE)],
    );
}

#[test]
fn a_planned_stops_token_is_void_once_the_replica_has_returned_without_it() {
    let with = |entries| Scenario {
        budget: Budget {
            campaigns: 2,
            entries,
            planned_stops: 1,
            relapses: 1,
            ..Budget::default()
        },
        replicas: 5,
        seeks_dead_ends: false,
        goals: &[REDEEMED, SECOND_LEADER],
        ..quiet()
    };
    check(with(1), &[(VouchingVoidsTheToken, ONE_SERVICE)]);
    // With every safeguard, this is one of the deeper searches.
    check_needed(&with(2), &[(TokenNeedsConfirming, NOTHING_LOST)]);
}

#[test]
fn beyond_the_promises_no_good_disk_drops_a_committed_entry_in_silence() {
    let budget = Budget {
        campaigns: 1,
        entries: 1,
        restarts: 1,
        rollbacks: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 5,
            seeks_dead_ends: false,
            disks: Disks::BeyondThePromises,
            goals: &[LOSS_REPORTED],
            ..quiet()
        },
        &[(CommittedEntriesAreKept, LOSS_IS_LOUD)],
    );
}

/// The proof that nothing more can be done is the last case: with images of whole machines, the four
/// that answer are in a state that an ordinary power cut leaves them in too.
#[test]
fn two_rolled_back_disks_in_a_roll_call_lose_nothing_while_their_pledges_last() {
    let with = |campaigns, entries| Scenario {
        budget: Budget {
            campaigns,
            entries,
            restarts: 1,
            rollbacks: 2,
            ..Budget::default()
        },
        replicas: 5,
        starts_led: entries > 0,
        term_steps: &[3],
        seeks_dead_ends: false,
        disks: Disks::WithPledges,
        goals: &[ROLL_CALL],
        ..quiet()
    };
    check(with(2, 0), &[(VotesArePledged, NOTHING_LOST)]);
    check(
        with(1, 1),
        &[
            (EntriesArePledged, NOTHING_LOST),
            (PledgeOutlivesTheDisk, NOTHING_LOST),
            (PledgesYieldOnlyToAll, NOTHING_LOST),
        ],
    );
}

#[test]
fn a_pledge_of_an_entry_that_never_committed_holds_up_no_roll_call() {
    let budget = Budget {
        campaigns: 2,
        entries: 1,
        power_cuts: 1,
        rollbacks: 1,
        ..Budget::default()
    };
    let scenario = Scenario {
        budget,
        disks: Disks::WithPledges,
        goals: &[ROLL_CALL],
        ..quiet()
    };
    check(scenario, &[]);
}

/// One replica is silent, and as many have crashed as leave the rest no majority. They cannot be told
/// from machines that were put back from images, behind a cut that hides the last holder.
#[test]
fn a_minority_that_crashes_beside_a_silent_replica_has_to_wait_for_it() {
    let budget = Budget {
        campaigns: 1,
        entries: 1,
        rollbacks: 2,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            replicas: 5,
            seeks_dead_ends: false,
            disks: Disks::Images,
            goals: &[VOUCHED],
            ..quiet()
        },
        &[(SilenceIsNoRestart, NOTHING_LOST)],
    );
}

#[test]
fn a_replica_that_is_back_on_a_token_may_leave_another_before_it_is_cleared() {
    let budget = Budget {
        campaigns: 2,
        entries: 1,
        planned_stops: 2,
        relapses: 1,
        ..Budget::default()
    };
    check(
        Scenario {
            budget,
            goals: &[REDEEMED],
            ..quiet()
        },
        &[(SuspectsLeaveNoToken, ONE_SERVICE)],
    );
}
