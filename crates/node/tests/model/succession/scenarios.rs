//! The searches of that model, and the safeguards that each shows to be needed.

use super::*;

fn search(scenario: Scenario, until: HasDiscoveries) -> impl Checker<Scenario> {
    let checker = scenario.checker().threads(4).finish_when(until);
    checker.spawn_bfs().join()
}

/// Requires that `promise` can be broken in `scenario`.
fn breaks(scenario: Scenario, promise: &'static str) {
    let without = scenario.without;
    let found = search(scenario, HasDiscoveries::AnyOf([promise].into())).discovery(promise);
    let path =
        found.unwrap_or_else(|| panic!("without {without:?}, it still holds that {promise}"));
    let actions = path.into_actions();
    println!("without {without:?} it is false that {promise}, after {actions:?}");
}

fn check(scenario: Scenario, needed: &[(Safeguard, &'static str)]) {
    let sound = search(scenario.clone(), HasDiscoveries::AnyFailures);
    sound.assert_properties();
    println!("{} states keep the promises", sound.unique_state_count());
    for &(safeguard, promise) in needed {
        let without = Some(safeguard);
        breaks(
            Scenario {
                without,
                ..scenario.clone()
            },
            promise,
        );
    }
}

/// Three running replicas, of which any two may recover, and an honest command.
fn three() -> Scenario {
    Scenario {
        machines: 3,
        voters: 3,
        are_running: true,
        reaches: &[&[0, 1], &[1, 2], &[0, 2], &[0, 1, 2]],
        attempts: 2,
        tricks: &[],
        shows_stale_reports: false,
        stolen: &[],
        rollbacks: 0,
        emptyings: 0,
        without: None,
    }
}

#[test]
fn a_thief_of_three_keys_in_seven_gains_nothing_from_an_interrupted_recovery() {
    let seven = Scenario {
        machines: 7,
        voters: 7,
        are_running: false,
        reaches: &[&[0, 1, 2, 3, 4], &[2, 3, 4, 5, 6], &[0, 1, 4, 5, 6]],
        stolen: &[2, 3, 4],
        rollbacks: 1,
        ..three()
    };
    check(seven, &[(Safeguard::SignaturesWaitForFinality, ONE_BRANCH)]);
}

#[test]
fn reruns_beside_a_thief_and_lost_disks_leave_one_branch() {
    let scenario = Scenario {
        attempts: 3,
        stolen: &[1],
        emptyings: 1,
        ..three()
    };
    check(
        scenario,
        &[(Safeguard::SignaturesWaitForFinality, ONE_BRANCH)],
    );
}

#[test]
fn a_doctored_command_cannot_shorten_the_history_or_bring_its_own_key() {
    let scenario = Scenario {
        attempts: 1,
        tricks: &[
            Trick::None,
            Trick::ShortLog,
            Trick::HideReports,
            Trick::OwnKey,
        ],
        rollbacks: 1,
        ..three()
    };
    let needed = [
        (Safeguard::Check(Doubt::End), NOTHING_DROPPED),
        (Safeguard::Check(Doubt::Completeness), NOTHING_DROPPED),
        (Safeguard::Check(Doubt::Custody), ONE_BRANCH),
        (Safeguard::OneSuccessorForABallot, ONE_BRANCH),
    ];
    check(scenario, &needed);
}

#[test]
fn a_doctored_command_gets_no_second_successor_from_old_reports_or_an_emptied_disk() {
    let scenario = Scenario {
        tricks: &[Trick::None],
        shows_stale_reports: true,
        emptyings: 1,
        ..three()
    };
    let needed = [Doubt::Rival, Doubt::StaleReports, Doubt::OwnDisk];
    check(
        scenario,
        &needed.map(|doubt| (Safeguard::Check(doubt), ONE_BRANCH)),
    );
}

#[test]
fn a_doctored_command_cannot_plant_a_record_and_adopt_it() {
    let scenario = Scenario {
        reaches: &[&[0, 1], &[1, 2], &[0, 2]],
        attempts: 3,
        tricks: &[Trick::None],
        ..three()
    };
    check(
        scenario,
        &[(Safeguard::OnlyCheckedRecordsAreSignedLater, ONE_BRANCH)],
    );
}

#[test]
fn replaced_replicas_sign_for_no_ledger_that_went_on_without_them() {
    let scenario = Scenario {
        machines: 5,
        reaches: &[&[0, 1, 2, 3], &[3, 4]],
        tricks: &[Trick::None, Trick::OldRoster],
        ..three()
    };
    check(scenario, &[(Safeguard::Check(Doubt::Roster), ONE_BRANCH)]);
}

/// The limit of the signatures. Against the two together it takes a second operator's approval.
#[test]
fn a_doctored_command_and_a_thief_together_can_fork() {
    let scenario = Scenario {
        tricks: &[Trick::None],
        stolen: &[1],
        ..three()
    };
    breaks(scenario, ONE_BRANCH);
}
