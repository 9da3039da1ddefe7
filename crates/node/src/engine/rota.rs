//! Decides which followers get a new entry at once.
//!
//! A commit needs only a majority, and every copy that is sent competes with the others for the
//! leader's network. So the followers that are furthest ahead get an entry first, and the rest a
//! little later, with whatever else has come by then. If one of the first falters, another
//! overtakes it and takes its place. Only speed depends on this: every follower gets every entry.

use std::cmp::Reverse;

use kedge_store::{EntryId, ReplicaId};

/// Followers by how far their logs reach, the furthest first, and equals in the order of arrival.
#[derive(Default)]
pub struct Rota(Vec<(ReplicaId, Option<EntryId>)>);

impl Rota {
    /// Notes that `follower` holds the log up to `last`.
    pub fn note(&mut self, follower: ReplicaId, last: Option<EntryId>) {
        if !self.0.contains(&(follower, last)) {
            self.0.retain(|(known, _)| *known != follower);
            self.0.push((follower, last));
            self.0.sort_by_key(|(_, last)| Reverse(*last));
        }
    }

    /// Whether `follower` is one of the first `count`, or there are not yet so many.
    pub fn is_among_first(&self, count: usize, follower: ReplicaId) -> bool {
        self.0.len() < count || self.0[..count].iter().any(|(id, _)| *id == follower)
    }
}
