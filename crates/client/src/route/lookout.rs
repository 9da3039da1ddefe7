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
use parking_lot::Mutex;

use super::{LONGEST_PROBE, parse};
use crate::follow::learn_from;
use crate::pulse::LONGEST_SILENCE;
use crate::transport::Transport;

#[derive(Default)]
pub(super) struct Lookout(Mutex<Keepers>);

#[derive(Default)]
struct Keepers {
    addresses: Vec<Authority>,
    being_asked: HashSet<Authority>,
    /// The place of the keeper that was asked last, and when.
    last: Option<(usize, Instant)>,
}

impl Lookout {
    pub(super) fn enlist(&self, urls: &[String]) {
        self.0.lock().addresses = urls.iter().filter_map(|url| parse(url).ok()).collect();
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
                    learn_from(&link.connection, &transport.trust).await;
                }
            };
            let (pulse, limits) = (transport.pulse(&address), (LONGEST_SILENCE, LONGEST_PROBE));
            if (pulse.unless_silent(Instant::now(), limits, ask).await).is_none() {
                transport.abandon(&address);
            }
            lookout.0.lock().being_asked.remove(&address);
        });
    }
}

impl Keepers {
    fn take_turn(&mut self, gap: Duration) -> Option<Authority> {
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
