//! States that a search must reach, lest it pass by never getting far.

use kedge_rules::clearance::Clearance;

use crate::model::Scenario;
use crate::world::{Phase, Replica, Stage, World};

pub type Goal = (&'static str, fn(&Scenario, &World) -> bool);

pub const VOUCHED: Goal = ("a leader vouches for a rolled-back replica", |_, world| {
    world
        .replicas
        .iter()
        .any(|replica| replica.rolled_back && matches!(replica.clearance, Clearance::Vouched(_)))
});

pub const ROLL_CALL: Goal = ("a roll call's leader commits", |_, world| {
    let committed = world.identities[0]
        .acknowledged
        .last()
        .map(|entry| entry.term);
    let is_permitted = |clearance| matches!(clearance, Clearance::Permitted(candidacy) if Some(candidacy.term) == committed);
    world
        .replicas
        .iter()
        .any(|replica| is_permitted(replica.clearance))
});

pub const SECOND_LEADER: Goal = ("a second leader commits", |_, world| {
    world.identities[0]
        .acknowledged
        .last()
        .is_some_and(|entry| entry.term.0 > 1)
});

pub const RECOVERED: Goal = ("a successor is published", |_, world| {
    world.identities[1..].iter().any(|reign| reign.published)
});

pub const REOPENED: Goal = ("a successor acknowledges", |_, world| {
    world.identities[1..]
        .iter()
        .any(|reign| reign.acknowledged.last().is_some())
});

pub const ADOPTED: Goal = ("one recovery takes up another's successor", |_, world| {
    let have_chosen = world
        .attempts
        .iter()
        .filter(|attempt| attempt.phase != Phase::Fencing)
        .count();
    have_chosen >= world.identities.len()
});

pub const RECOVERED_TWICE: Goal = ("a successor's successor is published", |_, world| {
    (0..world.identities.len()).any(|identity| {
        world.identities[identity].published && world.ancestors(identity).count() == 2
    })
});

pub const REPLACED: Goal = ("a change of membership is committed", |_, world| {
    world.identities[0].acknowledged.stage() == Stage::New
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
