//! The searches of keepers that restart beside rival blocks, of which none is known to be released.

use kedge_rules::safeguards::Safeguard::*;
use stateright::Model;

use crate::log::{BRANCH, PAYMENT};
use crate::scenario::*;
use crate::world::World;
use crate::{check, clones};

fn has_settled(world: &World) -> bool {
    let is_released = |log| world.released().any(|it| it.holds(log));
    (world.keepers.iter()).any(|keeper| !is_released(keeper.released_before))
}

fn settling(keepers: usize) -> Scenario {
    Scenario {
        settles: true,
        reads: false,
        fetches_fail: false,
        set_asides: 0,
        goal: has_settled,
        ..clones(keepers)
    }
}

#[test]
fn a_keeper_that_took_a_block_after_a_rollback_settles_nothing() {
    let scenario = Scenario {
        victims: &[0, 1],
        restarts: 1,
        ..settling(3)
    };
    check(&scenario, &[(KeepersStandByWhatTheyCounted, STILL_KEPT)]);
}

#[test]
fn an_image_from_a_branch_settles_nothing_once_its_keeper_has_woken_without_that() {
    let twice = Scenario {
        rollbacks: 2,
        ..settling(3)
    };
    check(&twice, &[(OthersRememberForgottenStarts, STILL_KEPT)]);
    let after_a_loss = Scenario {
        damaged: &[0],
        set_asides: 1,
        ..settling(3)
    };
    check(&after_a_loss, &[]);
}

/// A search is too large for this.
#[test]
fn five_keepers_that_restart_twice_wake_on_the_side_that_three_held() {
    let scenario = Scenario {
        restarts: 10,
        ..settling(5)
    };
    let (all, fetches) = (|| 0..5, true);
    let send = |keeper| Step::Send {
        leader: usize::from(keeper > 1),
        keeper,
    };
    let greetings = all().flat_map(|keeper| {
        let others = all().filter(move |other| *other != keeper);
        others.map(move |other| Step::Greet {
            keeper,
            other,
            fetches,
        })
    });
    let greetings = Vec::from_iter(greetings);
    let take = |world: World, step: Step| scenario.next_state(&world, step).unwrap_or(world);
    let counting =
        |world: &World| Vec::from_iter(all().filter(|at| world.keepers[*at].waking.counts()));

    let commits = [0, 1].map(|leader| Step::Commit { leader });
    let mut world = commits
        .into_iter()
        .fold(scenario.init_states().remove(0), take);
    for keeper in all() {
        // The leaders hear no answer.
        let leaders = world.leaders;
        world = take(world, send(keeper));
        (world.leaders, world.words) = (leaders, Default::default());
    }
    let last = Vec::from_iter(world.keepers.iter().map(|it| it.log.last()));
    assert_eq!(last, [PAYMENT, PAYMENT, BRANCH, BRANCH, BRANCH]);
    for _ in 0..2 {
        let restarts = all().map(|keeper| Step::Restart { keeper });
        world = restarts.chain(greetings.repeat(2)).fold(world, take);
        assert!(counting(&world).is_empty());
    }
    let settling = all().map(|keeper| Step::Settle { keeper });
    world = settling.chain(greetings).fold(world, take);
    assert_eq!(counting(&world), [2, 3, 4]);
}
