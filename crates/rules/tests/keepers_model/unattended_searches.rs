//! The searches of recoveries that start by themselves.

use std::sync::Arc;

use kedge_rules::safeguards::Safeguard::*;

use crate::log::{BRANCH, PAYMENT};
use crate::scenario::Run::{Automatic, First, Withdrawal};
use crate::scenario::*;
use crate::world::{Attempt, Keeper, LEADERS, World};
use crate::{check, has_paid, recovery, rivals, successor_has_paid, two_runs_published, with};

fn has_published(world: &World, run: usize) -> bool {
    matches!(world.runs[run], Attempt::Published(_))
}

fn beside_a_leader(keepers: usize, runs: &'static [Run]) -> Scenario {
    Scenario {
        runs,
        attests: false,
        ..recovery(keepers)
    }
}

/// Every run may die, and another node must be able to finish.
fn dying(runs: &'static [Run]) -> Scenario {
    Scenario {
        runs,
        must_finish: true,
        ..rivals(3)
    }
}

#[test]
fn a_node_that_recovers_beside_a_living_leader_loses_nothing_whatever_it_claims() {
    let scenario = Scenario {
        attests: true,
        reads: true,
        ..beside_a_leader(3, &[Automatic])
    };
    check(&scenario, &[(OnlyOperatorsAttest, NOTHING_LOST)]);
}

#[test]
fn only_fresh_reports_of_a_majority_begin_a_fence_and_any_node_finishes_it() {
    let scenario = Scenario {
        follows_reports: true,
        restarts: 1,
        rollbacks: 0,
        goal: |world| has_published(world, 0),
        ..dying(&[Automatic])
    };
    check(
        &scenario,
        &[
            (SilenceNeedsAMajority, ONLY_AFTER_SILENCE),
            (SilenceIsFresh, ONLY_AFTER_SILENCE),
            (FencesMakeARecoveryDue, CAN_BE_FINISHED),
        ],
    );
}

#[test]
fn rival_nodes_that_die_anywhere_beside_a_living_leader_leave_one_successor() {
    let scenario = Scenario {
        must_finish: true,
        rollbacks: 0,
        goal: two_runs_published,
        ..beside_a_leader(3, &[Automatic, Automatic])
    };
    check(&scenario, &[]);
}

#[test]
fn no_node_outbids_the_operators_though_a_keeper_forgets_their_fence() {
    let scenario = Scenario {
        runs: &[First, Automatic],
        goal: |world| has_published(world, 0),
        ..rivals(3)
    };
    check(
        &scenario,
        &[
            (OperatorsOutrankAutomaticRuns, OPERATORS_OUTRANK),
            (WakingCopiesSuspensions, OPERATORS_OUTRANK),
        ],
    );
}

#[test]
fn operators_take_over_from_a_node_and_a_node_from_operators_who_withdraw() {
    let scenario = Scenario {
        rollbacks: 0,
        goal: |world| [0, 1, 3].iter().all(|run| has_published(world, *run)),
        ..dying(&[Automatic, First, Withdrawal, Automatic])
    };
    check(&scenario, &[]);
}

#[test]
fn a_late_withdrawal_ends_no_later_suspension() {
    let scenario = Scenario {
        rollbacks: 0,
        goal: |world| has_published(world, 1),
        ..dying(&[Withdrawal, First, Automatic])
    };
    check(&scenario, &[(WithdrawalsHaveBallots, OPERATORS_OUTRANK)]);
}

#[test]
fn operators_withdraw_beside_a_rollback_and_any_node_finishes() {
    let needed = [(WithdrawalsSpread, CAN_BE_FINISHED)];
    check(&dying(&[First, Withdrawal, Automatic]), &needed);
}

#[test]
fn no_node_outbids_the_operators_though_a_keeper_says_that_they_have_withdrawn() {
    let scenario = Scenario {
        runs: &[First, Automatic],
        victims: &[0, 1],
        restarts: 1,
        rollbacks: 0,
        goal: |world| has_published(world, 0),
        ..rivals(3)
    };
    let needed = [(WithdrawalsAreSigned, OPERATORS_OUTRANK)];
    check(&with(Mistake::FalseWithdrawal, &scenario), &needed);
}

/// Replicas that a roll call reopens go on as the leader does, or from older disks as its clone.
fn roll_calls(keepers: usize, runs: &'static [Run]) -> Scenario {
    Scenario {
        writes: [&[PAYMENT], &[BRANCH], &[PAYMENT]],
        must_finish: true,
        rollbacks: 0,
        goal: |world| has_paid(world) && successor_has_paid(world) && two_runs_published(world),
        ..beside_a_leader(keepers, runs)
    }
}

#[test]
fn rival_nodes_a_roll_call_and_the_operators_plan_end_in_one_successor() {
    check(&roll_calls(3, &[Automatic, Automatic, First]), &[]);
}

#[test]
fn five_keepers_with_operators_a_node_and_a_rollback() {
    let scenario = Scenario {
        runs: &[First, Automatic],
        goal: |world| has_published(world, 0),
        ..rivals(5)
    };
    check(&scenario, &[]);
}

#[test]
#[ignore = "slow"]
fn rival_nodes_beside_a_living_leader_and_a_rollback() {
    let scenario = Scenario {
        must_finish: true,
        follows_reports: true,
        goal: two_runs_published,
        ..beside_a_leader(3, &[Automatic, Automatic])
    };
    check(&scenario, &[]);
}

#[test]
#[ignore = "slow"]
fn restarts_spread_one_fence_to_all_keepers() {
    let scenario = Scenario {
        follows_reports: true,
        victims: &[0, 1],
        restarts: 2,
        rollbacks: 0,
        goal: |world| {
            let is_fenced = |it: &Arc<Keeper>| it.answer().is_fenced;
            world.keepers.iter().all(is_fenced) && world.words[LEADERS].iter().count() == 1
        },
        ..dying(&[Automatic])
    };
    check(&scenario, &[(FencesMakeARecoveryDue, CAN_BE_FINISHED)]);
}

#[test]
#[ignore = "slow"]
fn five_keepers_with_a_node_a_roll_call_and_the_operators_plan() {
    check(&roll_calls(5, &[Automatic, First]), &[]);
}
