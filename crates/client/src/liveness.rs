//! Whether the identity that is held still commits, which keeps a bank from an approved successor.
//!
//! Operators approve a recovery of replicas that they wrongly take for dead. A bank that can still
//! pay there would leave for a second ledger. Only a replica's own key may say so: a thief of the
//! retired service key could otherwise hold every bank back for ever.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::http::uri::Authority;
use kedge_trust::{Anchor, Checkpoint, Pins, RosterEntry};
use kedge_wire::{SignedCheckpoint, from_json};
use tokio::time::timeout;

use crate::route::{PROBE_TIMEOUT, parse};
use crate::transport::Transport;

/// How long a replica has to show it.
const WAIT: Duration = Duration::from_millis(250);

/// For each node that leaves questions unanswered, when the first and the last were asked.
#[derive(Default)]
pub(crate) struct Silences(HashMap<Authority, (Instant, Instant)>);

impl Silences {
    pub(crate) fn asked(&mut self, address: &Authority) {
        let now = Instant::now();
        let first = now - self.length(address);
        self.0.insert(address.clone(), (first, now));
    }

    pub(crate) fn answered(&mut self, address: &Authority) {
        self.0.remove(address);
    }

    /// How long a question has been open without a break.
    fn length(&self, address: &Authority) -> Duration {
        let silence = self.0.get(address);
        let unbroken = silence.filter(|(_, last)| last.elapsed() < PROBE_TIMEOUT + WAIT);
        unbroken.map_or(Duration::ZERO, |(first, _)| first.elapsed())
    }
}

impl Transport {
    /// Whether a replica of the pinned roster confirms a read under `anchor` now. The time for which
    /// one has been silent already counts towards its wait, so a dark site delays no bank.
    pub(crate) async fn commits(self: &Arc<Self>, anchor: &Anchor, pins: &Pins) -> bool {
        let ask = async |replica: &RosterEntry| {
            let address = parse(&replica.url).ok()?;
            let wait = WAIT.saturating_sub(self.silences.lock().length(&address));
            timeout(wait, self.confirms(&address, replica, anchor))
                .await
                .ok()?
        };
        let replicas = pins.roster.iter().flat_map(|roster| &roster.replicas);
        let mut answers = FuturesUnordered::new();
        for replica in replicas {
            answers.push(ask(replica));
        }
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return true;
            }
        }
        false
    }

    /// In the handshake the replica's key has signed this caller's fresh random bytes, and the reply
    /// comes over that session.
    async fn confirms(
        &self,
        address: &Authority,
        replica: &RosterEntry,
        anchor: &Anchor,
    ) -> Option<Checkpoint> {
        let link = self.link(address).await.ok()?;
        if link.connection.key() != Some(replica.key) || link.connection.is_under(anchor).is_err() {
            return None;
        }
        let reply = link.connection.ask("/v1/checkpoint", None).await.ok()?;
        let answer: SignedCheckpoint = from_json(&reply.body).ok()?;
        Checkpoint::verify(&answer.signed, anchor).ok()
    }
}
