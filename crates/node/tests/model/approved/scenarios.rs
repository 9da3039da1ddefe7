//! The searches of that model, and the safeguards that each shows to be needed.

use stateright::{Checker, HasDiscoveries};

use super::*;

fn search(scenario: &Scenario, until: HasDiscoveries) -> impl Checker<Scenario> + use<> {
    let scenario = Scenario {
        verdicts: Verdicts::new().into(),
        ..scenario.clone()
    };
    scenario
        .checker()
        .threads(2)
        .finish_when(until)
        .spawn_bfs()
        .join()
}

/// Requires that `promise` can be broken in `scenario`.
fn breaks(scenario: &Scenario, promise: &'static str) {
    let without = scenario.without;
    let found = search(scenario, HasDiscoveries::AnyOf([promise].into())).discovery(promise);
    let path =
        found.unwrap_or_else(|| panic!("without {without:?}, it still holds that {promise}"));
    println!(
        "without {without:?} it is false that {promise}, after {:?}",
        path.into_actions()
    );
}

fn check(mut scenario: Scenario, needed: &[(Safeguard, &'static str)]) {
    let sound = search(&scenario, HasDiscoveries::AnyFailures);
    sound.assert_properties();
    println!("{} states keep the promises", sound.unique_state_count());
    for &(safeguard, promise) in needed {
        scenario.without = Some(safeguard);
        breaks(&scenario, promise);
    }
}

fn with(identities: &'static [Identity]) -> Scenario {
    Scenario {
        identities,
        has_thief: false,
        has_removal: false,
        may_misjudge: false,
        may_empty: false,
        may_roll_back: false,
        without: None,
        verdicts: Verdicts::new().into(),
    }
}

#[test]
fn a_thief_of_the_retired_keys_three_replicas_and_an_operator_leads_nobody_away() {
    let scenario = Scenario {
        has_thief: true,
        ..with(&[
            Identity::FIRST,
            Identity::Second,
            Identity::Rerun,
            Identity::ThiefsKey,
        ])
    };
    let needed = [
        (Safeguard::TwoApprovals, ONLY_APPROVED),
        (Safeguard::Custody, ONLY_OPENED),
        (Safeguard::OneChoice, ONE_SUCCESSOR),
        (Safeguard::WordOnlyOnceOpen, ONLY_OPENED),
        (Safeguard::UsedApprovalFencesNobody, NOT_SHUT_OUT),
        (Safeguard::UsedApprovalFencesNobody, ONE_SUCCESSOR),
    ];
    check(scenario, &needed);
}

#[test]
fn a_plan_has_one_successor_although_disks_are_emptied_and_a_machine_is_rolled_back() {
    let scenario = Scenario {
        may_empty: true,
        may_roll_back: true,
        ..with(&[Identity::FIRST, Identity::Second, Identity::Rerun])
    };
    let needed = [
        (Safeguard::OneMoreThanAMajority, ONE_SUCCESSOR),
        (Safeguard::NoDescendantOnceOpened, ONE_SUCCESSOR),
    ];
    check(scenario, &needed);
}

#[test]
fn nobody_follows_a_drill_or_leaves_a_parent_that_still_commits() {
    let scenario = Scenario {
        may_misjudge: true,
        ..with(&[Identity::FIRST, Identity::Drill])
    };
    check(
        scenario,
        &[
            (Safeguard::NoDrill, ONLY_OPENED),
            (Safeguard::AskTheParent, ONE_BRANCH),
        ],
    );
}

#[test]
fn rival_plans_leave_one_branch_and_banks_cross_to_one_that_supersedes() {
    let rivals = &[Identity::FIRST, Identity::Of(Plan::Rival)];
    check(with(rivals), &[(Safeguard::KeysRemember, ONE_BRANCH)]);
    check(
        with(&[Identity::FIRST, Identity::Of(Plan::SupersedesFirst)]),
        &[],
    );
}

#[test]
fn a_plan_lapses_with_its_version_and_a_backup_drops_nothing_in_silence() {
    let scenario = Scenario {
        has_removal: true,
        may_misjudge: true,
        ..with(&[Identity::FromBackup, Identity::Of(Plan::ForAVersionToCome)])
    };
    let needed = [
        (Safeguard::ExactVersion, STAYS_REMOVED),
        (Safeguard::PinnedPolicy, NOT_LAPSED),
        (Safeguard::Checkpoint, NOTHING_DROPPED),
    ];
    check(scenario, &needed);
}

/// The limit of two of three: a stolen key remembers nothing, and is the one that both plans share.
#[test]
fn a_thief_can_fork_if_two_operators_each_approve_another_recovery() {
    let scenario = Scenario {
        has_thief: true,
        ..with(&[Identity::FIRST, Identity::Of(Plan::Rival)])
    };
    breaks(&scenario, ONE_BRANCH);
}
