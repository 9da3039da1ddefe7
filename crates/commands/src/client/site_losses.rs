//! What the loss of whole sites would do, given the nodes that work now.

use std::collections::{BTreeMap, BTreeSet};

use kedge_client::wire::Listing;
use kedge_rules::quorum::Quorum;
use kedge_rules::sites::Sites;
use kedge_store::ReplicaId;
use serde::Serialize;

/// Pairs are listed only for this many sites or fewer.
const MOST_FOR_PAIRS: usize = 5;
/// In one sentence.
const MOST_NAMED: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    /// Payments go on.
    RiddenOut,
    /// They stop, and the nodes that remain are sure to hold all that were acknowledged.
    Recovered,
    /// They stop, and the last ones may be only on the sites that were lost.
    MayLose,
}

#[derive(Serialize)]
pub struct SiteLoss {
    lost: Vec<String>,
    outcome: Outcome,
}

#[derive(Default)]
pub struct Foresight {
    /// For each site and each pair, if the operator has named any.
    pub losses: Vec<SiteLoss>,
    /// How many more nodes may fail before too few sites work, if several are needed.
    pub failures_survived: Option<usize>,
}

/// `works` is asked of a node's name.
pub fn foresee(listing: &Listing, voters: &[String], works: impl Fn(&str) -> bool) -> Foresight {
    let nodes = listing.replicas.iter().chain(&listing.spares);
    let nodes = BTreeMap::from_iter(nodes.map(|node| (ReplicaId::of(&node.key), &node.name)));
    let site_of = |id: &ReplicaId| listing.sites.get(nodes[id]).unwrap_or(nodes[id]);
    let sites = Sites::new(
        nodes.keys().map(|id| (*id, &**site_of(id))),
        listing.sites_needed,
    );
    let quorum = Quorum::new([(nodes
        .keys()
        .copied()
        .filter(|id| voters.contains(nodes[id])))
    .collect()]);
    let placed = nodes.values().copied().chain(&listing.listed_keepers);
    let named = BTreeSet::from_iter(placed.filter_map(|name| listing.sites.get(name)));
    let mut losses = Vec::from_iter(named.iter().map(|site| vec![*site]));
    if (3..=MOST_FOR_PAIRS).contains(&named.len()) {
        let pairs = named
            .iter()
            .flat_map(|one| named.iter().map(|other| vec![*one, *other]));
        losses.extend(pairs.filter(|pair| pair[0] < pair[1]));
    }
    let judge = |lost: Vec<&String>| {
        let remains = |id: &ReplicaId| works(nodes[id]) && !lost.contains(&site_of(id));
        let keepers_suffice =
            listing.listed_keepers.is_empty() || keepers_remain(listing, &lost, &works);
        let outcome = if quorum.may_commit(remains) && sites.suffice(remains) && keepers_suffice {
            Outcome::RiddenOut
        } else if !listing.listed_keepers.is_empty() {
            match keepers_remain(listing, &lost, |_| true) {
                true => Outcome::Recovered,
                false => Outcome::MayLose,
            }
        } else if quorum.meets_every_commit(remains) || sites.meet_every_release(remains) {
            Outcome::Recovered
        } else {
            Outcome::MayLose
        };
        let lost = lost.into_iter().cloned().collect();
        SiteLoss { lost, outcome }
    };
    Foresight {
        losses: losses.into_iter().map(judge).collect(),
        failures_survived: sites.failures_survived(|id| works(nodes[id])),
    }
}

/// Whether a majority of the keepers stands outside the `lost` sites, and `works`.
fn keepers_remain(listing: &Listing, lost: &[&String], works: impl Fn(&str) -> bool) -> bool {
    let keepers = &listing.listed_keepers;
    let is_lost = |name| listing.sites.get(name).is_some_and(|it| lost.contains(&it));
    let remaining = keepers.iter().filter(|name| works(name) && !is_lost(*name));
    remaining.count() >= kedge_trust::majority(keepers.len())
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
            "A recovery might lack the last payments after the loss of",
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
