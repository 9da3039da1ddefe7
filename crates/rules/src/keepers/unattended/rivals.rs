//! How nodes that all want to recover keep out of each other's way. Ballots alone keep that safe.

use std::time::Duration;

use crate::fence::Ballot;

/// A run that has not called a keeper for this long is taken for dead there.
pub const RUN_PATIENCE: Duration = Duration::from_secs(1);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const MOST_DOUBLINGS: u32 = 5;

/// Whether a keeper lets an automatic `ballot` try against the one that it has `held`. If that is
/// another node's, `rival_idle_for` says how long ago that node last called.
///
/// A restore takes a minute, and every other node wants to recover too. Each outbids the last, and none
/// ever finishes. But rivals that start at once share a round, and the higher wins on every keeper:
/// if each kept those that it reached first, none might have a majority.
pub fn may_outbid(held: Ballot, ballot: Ballot, rival_idle_for: Option<Duration>) -> bool {
    ballot.round <= held.round || rival_idle_for.is_none_or(|idle| idle >= RUN_PATIENCE)
}

/// How long a node waits after so many `failures` in a row: at random, from half a bound to all of it.
pub fn backoff(failures: u32, random: u64) -> Duration {
    let half = FIRST_BACKOFF / 2 * (1 << failures.saturating_sub(1).min(MOST_DOUBLINGS));
    half + half * u32::from(random as u16) / u32::from(u16::MAX)
}
