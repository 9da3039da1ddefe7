//! Follows the recoveries that no operator ran, by what files hold of them.
//!
//! The service recovers by itself, or changes its keepers, and every disk is then lost. Nobody was given
//! the new certificate. But the later ledger records the keepers' word for it, which proves itself.

use std::cmp::Reverse;

use kedge_store::{FileSource, UNSEALED, UnsealedName};
use kedge_trust::{Anchor, Epoch, Fingerprint, Lineage, Pins, Route};

use crate::identities::{Identity, open_names, tips};
use crate::{Options, Search, Sources, furthest_with, restore};

/// Anyone who can write a file can claim to be a later identity.
const MOST_TRIED: usize = 8;

/// The verified way from `anchor` through each recovery that `sources` show to have started by itself,
/// up to the first that did not. Identities that the operators abandon are not read.
///
/// `None` leaves the caller with the anchor, which a search refuses if a later identity has opened.
pub fn unattended_lineage(
    sources: &Sources,
    anchor: &Anchor,
    supersedes: &[Fingerprint],
) -> Option<Lineage> {
    let (ledger, epoch) = anchor.keepers().and(anchor.minted_for())?;
    let claims = sources.sources.iter().flat_map(|it| claims(&**it, epoch));
    let mut later = Vec::from_iter(claims.filter(|it| {
        it.ledger == ledger && it.epoch > epoch && !supersedes.contains(&it.fingerprint())
    }));
    later.sort_by_key(|it| (Reverse(it.epoch), it.fingerprint()));
    later.dedup_by_key(|it| it.fingerprint());
    let mut search = Search {
        supersedes: supersedes.to_vec(),
        ..Search::default()
    };
    later.iter().take(MOST_TRIED).find_map(|claim| {
        let found = recorded_by(claim, sources, anchor, &search);
        search.supersedes.push(claim.fingerprint());
        found
    })
}

/// The identities that have a log on `source`, or runs of an epoch `after` that one.
fn claims(source: &dyn FileSource, after: Epoch) -> Vec<Identity> {
    let mut found = match source.is_archive() {
        true => Vec::new(),
        false => tips(source, &open_names(source).unwrap_or_default()),
    };
    let mut from = String::new();
    for _ in 0..MOST_TRIED {
        let Some(name) = (source.list_after(UNSEALED, &from, 1).ok()).and_then(|mut it| it.pop())
        else {
            break;
        };
        from = match UnsealedName::parse(&name) {
            Some(run) if run.epoch <= after => break,
            Some(run) => {
                found.extend(Identity::of_run(source, &run));
                run.past_identity()
            }
            None => name,
        };
    }
    found
}

/// The state that is restored on the way has only the word of `claim`, and is dropped.
fn recorded_by(
    claim: &Identity,
    sources: &Sources,
    anchor: &Anchor,
    search: &Search,
) -> Option<Lineage> {
    let claimed = Anchor::unproved(claim.key);
    let finished = furthest_with(sources, &claimed, search)
        .and_then(|end| {
            restore(sources, &claimed, &end.tail, &Options::default())?.finish(&end.tail)
        })
        .inspect_err(|why| tracing::debug!("a later identity's ledger is not read: {why}"))
        .ok()?;
    let state = finished.executor.state();
    let records = state.directory().lineage();
    let links = kedge_trust::links_between(state.links(), anchor.fingerprint(), &claimed)?;
    let steps = links.iter().map_while(|link| {
        let mut all = records.keeper_successions().iter().map(|it| &it.statement);
        all.find(|it| it.link == *link && it.automatic)
    });
    let (last, step) = steps.enumerate().last()?;
    let newest = Anchor::from_pem(step.certificate.as_bytes()).ok()?;
    let lineage = records.lineage(&newest, &links[..=last]);
    let route = lineage.verify(anchor, &Pins::default());
    matches!(route, Ok(Route::Signed(_))).then_some(lineage)
}
