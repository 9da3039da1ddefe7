//! What the loss of whole sites would do, given the nodes that work now.

use std::collections::{BTreeMap, BTreeSet};

use kedge_client::wire::Listing;
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use serde::Serialize;

use super::machines::Machines;

/// Pairs are listed only for this many sites or fewer.
const MOST_FOR_PAIRS: usize = 5;
/// In one sentence.
const MOST_NAMED: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Payments go on.
    RiddenOut,
    /// They stop, and the nodes that remain are sure to hold all that were acknowledged.
    Recovered,
    /// Some of them may be only on the sites that were lost.
    MayLose,
}

#[derive(Serialize)]
pub struct SiteLoss {
    pub lost: Vec<String>,
    pub outcome: Outcome,
}

/// For each site and each pair, if the operator has named any. `works` and `has_history` are asked of a node's name.
///
/// A replica in the north is being replaced. It is listed no more, but still votes, and with its
/// neighbour commits what the south has not seen. So every voter counts, and one whose site the
/// directory has forgotten is taken to be lost with any.
pub fn foresee(
    (listing, machines): (&Listing, &Machines),
    voters: &[String],
    works: impl Fn(&str) -> bool,
    has_history: impl Fn(&str) -> bool,
) -> Vec<SiteLoss> {
    if listing.listed_keepers.is_empty() {
        return Vec::new();
    }
    let listed = || (listing.replicas.iter().chain(&listing.spares)).map(|node| &node.name);
    let names = BTreeSet::from_iter(listed().chain(voters));
    let nodes = BTreeMap::from_iter((0..).map(ReplicaId).zip(names));
    let is_listed = |id: &ReplicaId| listed().any(|name| name == nodes[id]);
    let site_of = |id: &ReplicaId| listing.sites.get(nodes[id]).unwrap_or(nodes[id]);
    let ids = || nodes.keys().copied();
    let quorum = Quorum::new([ids().filter(|id| voters.contains(nodes[id])).collect()]);
    let placed = || listed().chain(&listing.listed_keepers);
    let named = BTreeSet::from_iter(placed().filter_map(|name| listing.sites.get(name)));
    let mut losses = Vec::from_iter(named.iter().map(|site| vec![*site]));
    if (3..=MOST_FOR_PAIRS).contains(&named.len()) {
        let pairs = named
            .iter()
            .flat_map(|one| named.iter().map(|other| vec![*one, *other]));
        losses.extend(pairs.filter(|pair| pair[0] < pair[1]));
    }
    let judge = |lost: Vec<&String>| {
        let is_elsewhere =
            |name: &String| listing.sites.get(name).is_none_or(|it| !lost.contains(&it));
        // A node that was given no site is still in that of its machine.
        let is_spared =
            |name: &String| is_elsewhere(name) && machines.beside(name).all(is_elsewhere);
        let remains = |id: &ReplicaId| {
            is_listed(id)
                && works(nodes[id])
                && is_spared(nodes[id])
                && !lost.contains(&site_of(id))
        };
        // A keeper that is silent, or does not count, may have lost its disk.
        let keepers_suffice = are_most_keepers(listing, |name| is_spared(name) && works(name));
        let outcome =
            if !keepers_suffice || !placed().any(|name| is_spared(name) && has_history(name)) {
                Outcome::MayLose
            } else if quorum.may_commit(remains) {
                Outcome::RiddenOut
            } else {
                Outcome::Recovered
            };
        let lost = lost.into_iter().cloned().collect();
        SiteLoss { lost, outcome }
    };
    losses.into_iter().map(judge).collect()
}

fn are_most_keepers(listing: &Listing, counts: impl Fn(&String) -> bool) -> bool {
    let keepers = &listing.listed_keepers;
    keepers.iter().filter(|name| counts(name)).count() >= kedge_trust::majority(keepers.len())
}

pub fn in_words(losses: &[SiteLoss]) -> Option<String> {
    let sentences = [
        (Outcome::RiddenOut, "It rides out the loss of"),
        (
            Outcome::Recovered,
            "It would stop, with nothing lost, after the loss of",
        ),
        (
            Outcome::MayLose,
            "A recovery might lack payments after the loss of",
        ),
    ];
    let sentences = sentences.into_iter().filter_map(|(outcome, words)| {
        let groups = [(1, "any one site"), (2, "any two sites")].map(|(size, any)| {
            let all = losses.iter().filter(|loss| loss.lost.len() == size);
            let alike = all.clone().filter(|loss| loss.outcome == outcome);
            let alike = Vec::from_iter(alike.map(|loss| loss.lost.join(" and ")));
            match alike.len() > 1 && alike.len() == all.count() {
                true => vec![any.to_owned()],
                false => alike,
            }
        });
        let mut alike = groups.concat();
        if alike.len() > MOST_NAMED {
            let others = alike.split_off(MOST_NAMED - 1).len();
            alike.push(format!("{others} more, which --json lists"));
        }
        (!alike.is_empty()).then(|| format!("{words}: {}.", alike.join("; ")))
    });
    sentences.reduce(|text, next| format!("{text} {next}"))
}
