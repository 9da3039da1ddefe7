//! Asks the keepers, one at a time and in the background, where the service has gone.
//!
//! Every replica is destroyed, and the service reopens on machines that no bank has heard of. Or a
//! thief answers with a retired replica's key, so that nothing seems amiss. A keeper outlives both.
//!
//! Invariant: only what a keeper's lineage proves is taken from it. It never halts a caller.

use std::collections::HashSet;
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

    /// Asks the next keeper, unless one was asked within `gap`.
    pub(super) fn look(self: &Arc<Self>, transport: &Arc<Transport>, gap: Duration) {
        let Some(address) = self.0.lock().take_turn(gap) else {
            return;
        };
        let (lookout, transport) = (self.clone(), transport.clone());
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
            lookout.0.lock().being_asked.remove(&address);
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
