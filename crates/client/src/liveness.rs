//! What a caller asks of the replicas before it leaves them.
//!
//! Operators approve a recovery of replicas that they wrongly take for dead. A bank that can still
//! pay there would leave for a second ledger. Only a replica's own key may say so: a thief of the
//! retired service key could otherwise hold every bank back for ever.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::http::uri::Authority;
use kedge_trust::{Anchor, Checkpoint, Roster, RosterEntry};
use kedge_wire::{SignedCheckpoint, from_json};

use crate::connection::Connection;
use crate::route::parse;
use crate::transport::Transport;

/// A replica that gives no sign of life for the first is dark, however far away it is. The time for
/// which it has been silent already counts. One that does has the second to answer.
const WAIT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));

impl Transport {
    /// Whether a replica of one of these identities confirms a read under it now.
    pub(crate) async fn commits(self: &Arc<Self>, identities: &[(&Anchor, &Roster)]) -> bool {
        let confirms = async |address: Authority, anchor: &Anchor, roster: &Roster| {
            let is_replica =
                |node: &Connection| lists(&roster.replicas, node) && node.is_under(anchor).is_ok();
            let reply = self.ask(&address, is_replica, "/v1/checkpoint").await?;
            let answer: SignedCheckpoint = from_json(&reply).ok()?;
            Checkpoint::verify(&answer.signed, anchor).ok()
        };
        let mut answers = FuturesUnordered::new();
        for (anchor, roster) in identities {
            for address in self.ways_to(&roster.replicas) {
                answers.push(confirms(address, anchor, roster));
            }
        }
        while let Some(answer) = answers.next().await {
            if answer.is_some() {
                return true;
            }
        }
        false
    }

    /// The replicas' own addresses, and the given ones, at which a balancer may lead to them.
    fn ways_to(&self, replicas: &[RosterEntry]) -> Vec<Authority> {
        let own = replicas.iter().filter_map(|node| parse(&node.url).ok());
        Vec::from_iter(HashSet::<_>::from_iter(
            own.chain(self.given.iter().cloned()),
        ))
    }

    /// In the handshake the node's key has signed this caller's fresh random bytes, and the reply
    /// comes over that session.
    async fn ask(
        &self,
        address: &Authority,
        is_wanted: impl Fn(&Connection) -> bool,
        path: &str,
    ) -> Option<Bytes> {
        let ask = async {
            let link = self.link(address).await.ok()?;
            let node = Some(&link.connection).filter(|node| is_wanted(node))?;
            Some(node.ask(path, None).await.ok()?.body)
        };
        let pulse = self.pulse(address);
        pulse.unless_silent(pulse.ask(), WAIT, ask).await?
    }
}

fn lists(replicas: &[RosterEntry], node: &Connection) -> bool {
    let key = node.key();
    replicas.iter().any(|replica| Some(replica.key) == key)
}
