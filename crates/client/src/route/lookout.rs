//! Asks the keepers, one at a time and in the background, where the service has gone.
//!
//! Every replica is destroyed, and the service reopens on machines that no bank has heard of. Or a
//! thief answers with a retired replica's key, so that nothing seems amiss. A keeper outlives both.
//!
//! Invariant: only what a keeper's lineage proves is taken from it. It never halts a caller.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::http::uri::Authority;
use kedge_trust::Fingerprint;
use parking_lot::Mutex;

use super::{LONGEST_PROBE, parse};
use crate::follow::{Told, learn_if_new};
use crate::transport::Transport;

/// For so long after news of a successor, the keepers are asked ever less often. They have said what
/// they know, and it is the successor's own nodes that say when it opens.
const AFTER_NEWS: Duration = Duration::from_secs(30);
const LONGEST_GAP_AFTER_NEWS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Lookout(Mutex<Keepers>);

#[derive(Default)]
struct Keepers {
    identity: Option<Fingerprint>,
    news_at: Option<Instant>,
    addresses: Vec<Authority>,
    being_asked: HashSet<Authority>,
    /// When each was asked the last question that has ended, however it did.
    ended: HashMap<Authority, Instant>,
    /// The place of the keeper that was asked last, and when.
    last: Option<(usize, Instant)>,
    /// The answer that was last learnt from.
    told: Option<Told>,
}

impl Lookout {
    pub(super) fn enlist(&self, identity: Fingerprint, urls: &[String]) {
        let mut keepers = self.0.lock();
        if (keepers.identity.replace(identity)).is_some_and(|last| last != identity) {
            keepers.news_at = Some(Instant::now());
        }
        keepers.addresses = urls.iter().filter_map(|url| parse(url).ok()).collect();
    }

    /// Whether a keeper has said where the service is, or each has had its chance since `since`.
    pub(super) fn has_looked(&self, since: Instant) -> bool {
        let keepers = self.0.lock();
        let has_ended = |it| keepers.ended.get(it).is_some_and(|at| *at >= since);
        keepers.addresses.iter().all(has_ended)
            || keepers.told.is_some() && keepers.addresses.iter().any(has_ended)
    }

    /// Asks the next keeper, unless one was asked within `gap`.
    pub(super) fn look(self: &Arc<Self>, transport: &Arc<Transport>, gap: Duration) {
        let Some(address) = self.0.lock().take_turn(gap) else {
            return;
        };
        let (lookout, transport, asked_at) = (self.clone(), transport.clone(), Instant::now());
        tokio::spawn(async move {
            let ask = async {
                if let Ok(link) = transport.link(&address).await {
                    let known = lookout.0.lock().told.clone();
                    if let Some(new) = learn_if_new(&link.connection, &transport.trust, known).await
                    {
                        lookout.0.lock().told = Some(new);
                    }
                }
            };
            let (pulse, limits) = (
                transport.pulse(&address),
                (transport.pace.silence(), LONGEST_PROBE),
            );
            if (pulse.unless_silent(Instant::now(), limits, ask).await).is_none() {
                transport.abandon(&address);
            }
            let mut keepers = lookout.0.lock();
            keepers.being_asked.remove(&address);
            keepers.ended.insert(address, asked_at);
        });
    }
}

impl Keepers {
    fn take_turn(&mut self, gap: Duration) -> Option<Authority> {
        let since_news = self.news_at.map(|at| at.elapsed());
        let since_news = since_news.filter(|it| *it < AFTER_NEWS).unwrap_or_default();
        let gap = gap.max(LONGEST_GAP_AFTER_NEWS.min(since_news / 2));
        let last = match self.last {
            _ if self.addresses.is_empty() => return None,
            Some((_, at)) if at.elapsed() < gap => return None,
            Some((last, _)) => last,
            None => rand::random_range(0..self.addresses.len()),
        };
        let count = self.addresses.len();
        let mut turns = (1..=count).map(|step| (last + step) % count);
        let next = turns.find(|at| self.being_asked.insert(self.addresses[*at].clone()))?;
        self.last = Some((next, Instant::now()));
        Some(self.addresses[next].clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keepers_that_tell_nothing_are_each_asked_before_a_look_is_over() {
        let (lookout, since) = (Lookout::default(), Instant::now());
        assert!(lookout.has_looked(since), "no keeper is known");
        let urls = ["https://a:1", "https://b:1"].map(String::from);
        lookout.enlist(Fingerprint([0; 32]), &urls);
        for url in urls {
            assert!(!lookout.has_looked(since));
            lookout.0.lock().ended.insert(parse(&url).unwrap(), since);
        }
        assert!(lookout.has_looked(since));
        assert!(!lookout.has_looked(since + Duration::from_secs(1)));
    }
}
