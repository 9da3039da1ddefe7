//! What a caller asks of the replicas before it believes another node.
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
use kedge_trust::{Anchor, Checkpoint, Fingerprint, Roster, RosterEntry};
use kedge_wire::{ListedNode, SignedCheckpoint, from_json};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use crate::connection::Connection;
use crate::route::parse;
use crate::transport::Transport;

/// A replica that gives no sign of life for the first is dark, however far away it is. The time for
/// which it has been silent already counts. One that does has the second to answer.
const WAIT: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));
/// The next replica is asked about a mirror when the last has taken this long.
const HEAD_START: Duration = Duration::from_millis(50);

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

    /// Whether a replica says that the service no longer lists `node`.
    ///
    /// A mirror's certificate outlasts its revocation, and its replies are not signed. A thief of
    /// its key would give a bank any balance, beside a checkpoint that it had copied.
    pub(crate) async fn is_revoked(self: &Arc<Self>, node: &Connection, key: Fingerprint) -> bool {
        let (anchor, replicas) = (self.trust.newest(), self.trust.replicas());
        // The thief may have kept the roster from a new client, which then asks any other node.
        let is_witness = |other: &Connection| {
            (replicas.is_empty() || lists(&replicas, other))
                && other.key() != Some(key)
                && other.is_under(&anchor).is_ok()
        };
        let mut addresses = self.ways_to(&replicas);
        addresses.retain(|address| *address != node.address);
        addresses.shuffle(&mut rand::rng());
        let path = format!("/v1/nodes/{key}");
        let ask = async |address: Authority, place: u32| {
            sleep(HEAD_START * place).await;
            from_json::<ListedNode>(&self.ask(&address, is_witness, &path).await?).ok()
        };
        let mut answers = FuturesUnordered::new();
        for (address, place) in addresses.into_iter().zip(0..) {
            answers.push(ask(address, place));
        }
        while let Some(answer) = answers.next().await {
            if let Some(answer) = answer {
                return !answer.listed;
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
