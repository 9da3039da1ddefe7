//! Models of a break-in. The intruder has every replica and spare and the service key, and no key of
//! a bank's, an operator's or a keeper's.
//!
//! Fences, acceptances, majorities and the choice of a log are the product's. Each `Guard` is a check of
//! the keepers': the tests show that all of them together keep the promises, and that each is needed.
//!
//! The keepers are sorted after each step, so a keeper's number in a trace is its place at that moment.

mod leader;
mod orders;
mod runner;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use kedge_rules::quorum::Quorum;
use stateright::{Checker, HasDiscoveries, Model};

use crate::scenario::GOAL;
use crate::world::id;

fn listed(keepers: usize) -> Quorum {
    Quorum::new([(0..keepers).map(id).collect()])
}

/// Every set of keepers that is a majority.
fn majorities(keepers: usize) -> impl Iterator<Item = Vec<usize>> {
    let set = move |bits: usize| Vec::from_iter((0..keepers).filter(|it| bits >> it & 1 == 1));
    (0..1 << keepers)
        .map(set)
        .filter(move |set| is_majority(keepers, |it| set.contains(&it)))
}

fn is_majority(keepers: usize, has: impl Fn(usize) -> bool) -> bool {
    listed(keepers).may_elect(|keeper| has(keeper.0 as usize))
}

/// A model whose states can be searched, and whose steps printed.
trait Searchable:
    Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq>
    + Debug
    + Send
    + Sync
    + 'static
{
}

/// Searches all of `model`, which must keep every promise and reach its goal.
#[track_caller]
fn holds(model: impl Searchable) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures);
    let search = checker.spawn_bfs().join();
    let mut broken = search.discoveries().into_iter().filter(|it| it.0 != GOAL);
    if let Some((promise, path)) = broken.next() {
        panic!(
            "{:?} breaks \"{promise}\": {:?}",
            search.model(),
            path.into_actions()
        );
    }
    search.assert_any_discovery(GOAL);
    println!(
        "{:?}: {} states",
        search.model(),
        search.unique_state_count()
    );
}

#[track_caller]
fn breaks(model: impl Searchable, promise: &'static str) {
    let until = HasDiscoveries::AnyOf(BTreeSet::from([promise]));
    let search = model.checker().finish_when(until).spawn_bfs().join();
    let Some(path) = search.discovery(promise) else {
        panic!("despite {:?}, {promise}", search.model());
    };
    println!(
        "{:?} breaks \"{promise}\": {:?}",
        search.model(),
        path.into_actions()
    );
}
