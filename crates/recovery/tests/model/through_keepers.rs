//! Recoveries through keepers, with every replica destroyed.

use kedge_rules::safeguards::Safeguard::{
    DeadBranchesPartFromARelease, LossBeginsWhereBranchesPart,
};
use stateright::{Checker, HasDiscoveries};

use crate::Safeguard::*;
use crate::keepers::KEEPER;
use crate::scenario::*;
use crate::world::{World, log};
use crate::{check, check_needed, search};

const LAST_TWO: &[usize] = &[KEEPER + 3, KEEPER + 4];

/// Banks were told of `acknowledged`, and the last of `runs` must open.
fn disaster(logs: &[(&str, usize)], acknowledged: &str, runs: &[&'static [usize]]) -> Scenario {
    Scenario {
        world: World {
            acknowledged: vec![acknowledged.into()],
            ..World::of_keepers(logs)
        },
        runs: runs.into(),
        budget: Budget {
            kills: runs.len() as u8 - 1,
            ..Budget::default()
        },
        must_open: true,
        ..Scenario::default()
    }
}

#[test]
fn a_run_beside_a_leader_that_still_pays_loses_nothing() {
    let mut running = disaster(&[("a", 1); 5], "a", &[&[]]);
    running.budget.payments = 1;
    check(&running, &[]);
}

#[test]
fn a_run_that_dies_anywhere_is_finished_through_other_keepers() {
    let logs = [("ab", 1), ("ab", 1), ("ab", 1), ("a", 1), ("a", 1)];
    let interrupted = disaster(&logs, "ab", &[LAST_TWO, &[KEEPER, KEEPER + 1]]);
    check(
        &Scenario {
            must_open: false,
            ..interrupted
        },
        &[],
    );
    check(&disaster(&logs, "ab", &[LAST_TWO, LAST_TWO]), &[]);
}

#[test]
fn rival_runs_agree_on_one_successor() {
    let rivals = Scenario {
        runs_overlap: true,
        must_open: false,
        budget: Budget::default(),
        ..disaster(&[("a", 1); 3], "a", &[&[KEEPER], &[KEEPER + 2]])
    };
    check(&rivals, &[(RecordsAreAdopted, ONE_SUCCESSOR)]);
}

#[test]
fn two_keepers_that_are_ahead_behind_a_cut_are_passed_over() {
    let logs = [("a", 1), ("a", 1), ("a", 1), ("ax", 1), ("ax", 1)];
    let mut cut = disaster(&logs, "a", &[&[]]);
    cut.world.keepers[3..].iter_mut().for_each(|it| it.side = 1);
    cut.world.has_prompt_keepers = true;
    check(&cut, &[]);
}

#[test]
fn a_branch_that_is_known_to_be_released_is_kept_beside_a_longer_one() {
    let logs = [("axyz", 1), ("axyz", 1), ("abc", 2), ("abc", 2), ("abc", 2)];
    let dead_branch = disaster(&logs, "abc", &[LAST_TWO, LAST_TWO]);
    check(&dead_branch, &[]);
}

#[test]
fn branches_that_no_release_tells_apart_take_an_accepted_loss() {
    let logs = [("abx", 1), ("abx", 1), ("abc", 0), ("abc", 0), ("abc", 0)];
    let unaccepted = Scenario {
        must_open: false,
        ..disaster(&logs, "abc", &[LAST_TWO])
    };
    let refused = search(unaccepted, HasDiscoveries::All);
    assert!(refused.discoveries().is_empty(), "nothing may happen");

    let accepted = Scenario {
        accepts_loss_after: Some(2),
        must_keep: "ab",
        ..disaster(&logs, "abc", &[LAST_TWO, LAST_TWO])
    };
    let needed = [
        Rule(DeadBranchesPartFromARelease),
        Rule(LossBeginsWhereBranchesPart),
        BranchesStayUntilTheEnd,
    ];
    check(&accepted, &needed.map(|one| (one, NOTHING_LOST)));
    let with_all = disaster(&logs, "abc", &[LAST_TWO, &[KEEPER + 4]]);
    let accepts_loss_after = Some(2);
    check(
        &Scenario {
            accepts_loss_after,
            must_open: false,
            ..with_all
        },
        &[],
    );
}

fn rivals_with_an_accepted_loss() -> Scenario {
    let logs = [("abx", 1), ("abx", 1), ("abc", 0), ("abc", 0), ("abc", 0)];
    Scenario {
        accepts_loss_after: Some(2),
        ..disaster(&logs, "abc", &[LAST_TWO])
    }
}

#[test]
fn the_branch_that_the_archive_has_is_taken_although_fewer_keepers_hold_it() {
    let mut archived = rivals_with_an_accepted_loss();
    (archived.world.archive, archived.must_keep) = (Some((log(1, "abc", 3), true)), "abc");
    check(&archived, &[]);
}

#[test]
fn no_branch_is_chosen_while_the_archive_cannot_be_read() {
    let mut unread = rivals_with_an_accepted_loss();
    (unread.world.archive, unread.must_keep) = (Some((log(1, "abc", 3), false)), "abc");
    unread.must_open = false;
    let refused = search(unread.clone(), HasDiscoveries::All);
    assert!(refused.discoveries().is_empty(), "nothing may happen");
    check_needed(&unread, &[(UnreadIsNotEmpty, ALL_FOUND_IS_KEPT)]);
}

#[test]
fn no_branch_is_chosen_while_any_keeper_that_answers_is_of_an_earlier_release() {
    let mut mixed = rivals_with_an_accepted_loss();
    (mixed.world.outdated, mixed.must_open) = (Some(KEEPER + 2), false);
    let refused = search(mixed, HasDiscoveries::All);
    assert!(refused.discoveries().is_empty(), "nothing may happen");
}
