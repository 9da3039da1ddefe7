//! What `kedge status` says of the keepers, or of having none.

use kedge_client::wire::{KeepersHeard, Listing, Readiness, Role, Status};
use kedge_node::config::RecoverAfter;

use super::machines::Machines;
use super::verdict::{Witness, count_of, names};

const WITHOUT_KEEPERS: &str = "It has no keepers, so losing its replicas and spares together would \
    lose acknowledged payments and halt banks; see docs/operator/upgrading.md.";

/// What the newest leader has heard from them.
pub fn heard<'a>(nodes: &[Witness<'a>]) -> Option<&'a KeepersHeard> {
    let statuses = nodes.iter().filter_map(|node| node.status);
    let leaders = statuses.filter(|status| status.keepers.is_some());
    let newest = leaders.max_by_key(|status| (status.epoch, status.term))?;
    newest.keepers.as_ref()
}

/// How many more of their machines may fail before payments stop.
pub fn margin(heard: &KeepersHeard, machines: &Machines) -> usize {
    (machines.margin(&heard.working, heard.needed as usize)).unwrap_or(0)
}

/// Whether the keeper of that name holds all the history and ids that a recovery would need of it,
/// by its own word and the leader's.
pub fn is_complete(nodes: &[Witness], name: &str) -> bool {
    let statuses = || nodes.iter().filter_map(|node| node.status);
    let own = statuses().find(|it| it.name == name);
    let mut holders = statuses().filter(|it| it.role != Role::Mirror);
    let is_open = |status: &Status| status.state == Readiness::Open;
    // Where part of the history is gone for good, a node that is open has all that there is.
    if !holders.any(|it| it.history_complete)
        && statuses().any(|it| it.role == Role::Leader && is_open(it))
    {
        return own.is_some_and(is_open);
    }
    let has_it = |it: &Status| it.history_complete && it.ids.as_ref().is_none_or(|ids| ids.ready);
    let by_leader = heard(nodes).map(|it| !it.incomplete.iter().any(|other| other == name));
    let words = [own.map(has_it), by_leader];
    words.contains(&Some(true)) && !words.contains(&Some(false))
}

pub fn in_words(nodes: &[Witness], listing: Option<&Listing>, machines: &Machines) -> Vec<String> {
    let keepers = || nodes.iter().filter(|node| node.role == Role::Keeper);
    let standing = |node: &Witness| node.status.and_then(|status| status.keeper);
    let mut sentences = Vec::new();
    if let Some(heard) = heard(nodes) {
        let listed = heard.listed.iter();
        let (complete, filling): (Vec<_>, Vec<_>) =
            (heard.working.iter()).partition(|name| is_complete(nodes, name));
        let works = listed.map(|name| (name.as_str(), complete.contains(&name)));
        sentences.extend(count_of(works, "keepers work"));
        if !filling.is_empty() {
            let risk = match complete.len() < heard.needed as usize {
                true => "a disaster could take those now. Keep every other copy",
                false => "empty or remove no other keeper",
            };
            sentences.push(format!(
                "Payments reach {}, but part of the history or its ids has yet to, so {risk}.",
                names(filling.into_iter().map(String::as_str))
            ));
        }
        if heard.too_few {
            sentences.push(format!("A payment needs {}.", heard.needed));
        }
        if !heard.ahead.is_empty() {
            sentences.push(format!(
                "The replicas lack transactions that are on {}; run `kedge recover --dry-run`.",
                names(heard.ahead.iter().map(String::as_str))
            ));
        }
    } else if listing.is_some_and(|listing| listing.listed_keepers.is_empty()) {
        sentences.push(WITHOUT_KEEPERS.into());
    } else {
        let counts = |node| standing(node).is_some_and(|it| it.listed && it.counts);
        let counting = keepers().map(|it| (it.name, counts(it) && is_complete(nodes, it.name)));
        sentences.extend(count_of(counting, "keepers are ready"));
    }
    let fenced = keepers().filter(|node| standing(node).is_some_and(|it| it.fenced));
    let fenced = names(fenced.map(|node| node.name));
    if !fenced.is_empty() {
        sentences.push(format!(
            "A recovery has fenced {fenced}; finish it, or run one."
        ));
    }
    if let Some(listing) = listing {
        sentences.extend(of_neighbours(listing, machines));
        sentences.extend(listing.recover_after_ms.map(|millis| {
            let time = RecoverAfter(Some(millis));
            format!("It is set to recover by itself after {time} without a leader.")
        }));
        let joining =
            (listing.keepers.iter()).filter(|it| !listing.listed_keepers.contains(&it.name));
        let joining = names(joining.map(|keeper| keeper.name.as_str()));
        if !joining.is_empty() {
            sentences.push(format!(
                "Yet to catch up and be listed as keepers: {joining}."
            ));
        }
    }
    sentences
}

/// Keepers are there to outlast the other nodes, which they cannot do on the same machines.
fn of_neighbours(listing: &Listing, machines: &Machines) -> Vec<String> {
    let keepers = &listing.listed_keepers;
    let single = "All its nodes share one machine, whose loss it would not survive.";
    let holders = || (listing.replicas.iter().chain(&listing.spares)).map(|node| &node.name);
    let site = |name: &String| listing.sites.get(name);
    let shares_site = |name: &String| {
        let mut others = holders().chain(keepers).filter(|other| *other != name);
        site(name).is_some() && others.any(|other| site(other) == site(name))
    };
    let shares_machine = |name: &String| machines.beside(name).next().is_some();
    let sharing = |what: &str, shares: &dyn Fn(&String) -> bool| {
        let names = names(keepers.iter().filter(|it| shares(it)).map(String::as_str));
        (!names.is_empty()).then(|| {
            format!("These keepers share {what} with other nodes, and fail with them: {names}.")
        })
    };
    let is_apart =
        |name: &&String| !(machines.beside(name)).any(|it| holders().any(|one| one == it));
    let needed = kedge_trust::majority(keepers.len());
    let are_exposed = !keepers.is_empty() && keepers.iter().filter(is_apart).count() < needed;
    let exposed =
        "Losing the machines of its replicas and spares together could lose acknowledged payments.";
    let sentences = [
        (machines.is_single && !keepers.is_empty()).then(|| single.into()),
        sharing("a machine", &shares_machine),
        sharing("a site", &|it| shares_site(it) && !shares_machine(it)),
        are_exposed.then(|| exposed.into()),
    ];
    sentences.into_iter().flatten().collect()
}
