//! What `kedge status` says of the keepers, or of having none.

use kedge_client::wire::{KeepersHeard, Listing, Role};
use kedge_node::config::RecoverAfter;

use super::verdict::{Witness, count_of, names};

const WITHOUT_KEEPERS: &str = "It has no keepers, so losing its replicas and spares together would \
    lose acknowledged payments and halt banks; see docs/keepers.md.";

/// What the newest leader has heard from them.
pub fn heard<'a>(nodes: &[Witness<'a>]) -> Option<&'a KeepersHeard> {
    let statuses = nodes.iter().filter_map(|node| node.status);
    let leaders = statuses.filter(|status| status.keepers.is_some());
    let newest = leaders.max_by_key(|status| (status.epoch, status.term))?;
    newest.keepers.as_ref()
}

/// How many more of them may fail before payments stop.
pub fn margin(heard: &KeepersHeard) -> usize {
    heard.working.len().saturating_sub(heard.needed as usize)
}

pub fn in_words(nodes: &[Witness], listing: Option<&Listing>) -> Vec<String> {
    let keepers = || nodes.iter().filter(|node| node.role == Role::Keeper);
    let standing = |node: &Witness| node.status.and_then(|status| status.keeper);
    let mut sentences = Vec::new();
    if let Some(heard) = heard(nodes) {
        let listed = heard.listed.iter();
        let works = listed.map(|name| (name.as_str(), heard.working.contains(name)));
        sentences.extend(count_of(works, "keepers work"));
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
        let counting = keepers().map(|node| (node.name, counts(node)));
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
