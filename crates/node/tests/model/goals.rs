//! States that a search must reach, lest it pass by never getting far.

use kedge_rules::clearance::Clearance;

use crate::model::Scenario;
use crate::world::{Replica, Stage, World};

pub type Goal = (&'static str, fn(&Scenario, &World) -> bool);

pub const VOUCHED: Goal = ("a leader vouches for a rolled-back replica", |_, world| {
    world
        .replicas
        .iter()
        .any(|replica| replica.rolled_back && matches!(replica.clearance, Clearance::Vouched(_)))
});

pub const ROLL_CALL: Goal = ("a roll call's leader commits", |_, world| {
    let committed = world.acknowledged.last().map(|entry| entry.term);
    let is_permitted = |clearance| matches!(clearance, Clearance::Permitted(candidacy) if Some(candidacy.term) == committed);
    world
        .replicas
        .iter()
        .any(|replica| is_permitted(replica.clearance))
});

pub const SECOND_LEADER: Goal = ("a second leader commits", |_, world| {
    world
        .acknowledged
        .last()
        .is_some_and(|entry| entry.term.0 > 1)
});

pub const REPLACED: Goal = ("a change of membership is committed", |_, world| {
    world.acknowledged.stage() == Stage::New
});

pub const REDEEMED: Goal = (
    "a token clears a replica with no barrier",
    |scenario, world| {
        let is_back = |replica: &Replica| replica.stop.is_some() && replica.is_cleared();
        world.budget.entries == scenario.budget.entries
            && world.budget.campaigns == scenario.budget.campaigns
            && world.replicas.iter().any(is_back)
    },
);

pub const LOSS_REPORTED: Goal = ("a replica reports a loss", |_, world| world.loss_reported);
