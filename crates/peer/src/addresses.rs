//! Finding a node that has moved.
//!
//! A node is its key, and every connection proves that. So an address is only a hint, whoever gave
//! it, and none overrides another: the ledger's is stale after the whole service has moved, and the
//! configuration's after one replica has.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use kedge_books::Member;
use kedge_trust::Fingerprint;
use parking_lot::Mutex;

use super::{Network, Race, Stream};

/// How long one address has before the next is tried as well.
const HEAD_START: Duration = Duration::from_millis(250);
/// Addresses remembered for one key, beside the configured one.
const REMEMBERED: usize = 4;

/// A network that tries every address known for a key, the one that last worked first.
pub struct AddressBook {
    network: Arc<dyn Network>,
    configured: Vec<Member>,
    learnt: Mutex<BTreeMap<Fingerprint, VecDeque<String>>>,
}

impl AddressBook {
    pub fn new(network: Arc<dyn Network>, configured: Vec<Member>) -> Arc<Self> {
        Arc::new(Self {
            network,
            configured,
            learnt: Mutex::default(),
        })
    }

    /// Notes an address that the operator or another replica has given.
    pub fn learn(&self, member: &Member) {
        let mut learnt = self.learnt.lock();
        let urls = learnt.entry(member.key).or_default();
        if !urls.contains(&member.url) {
            urls.truncate(REMEMBERED - 1);
            urls.push_back(member.url.clone());
        }
    }

    fn urls_of(&self, peer: &Member) -> Vec<String> {
        let learnt = self.learnt.lock().get(&peer.key).cloned();
        let configured = self.configured.iter().filter(|known| known.key == peer.key);
        let given = [peer]
            .into_iter()
            .chain(configured)
            .map(|known| known.url.clone());
        let mut urls = Vec::new();
        for url in learnt.into_iter().flatten().chain(given) {
            if !urls.contains(&url) {
                urls.push(url);
            }
        }
        urls
    }

    fn prefer(&self, member: &Member) {
        let mut learnt = self.learnt.lock();
        let urls = learnt.entry(member.key).or_default();
        urls.retain(|url| *url != member.url);
        urls.push_front(member.url.clone());
        urls.truncate(REMEMBERED);
    }
}

#[async_trait]
impl Network for AddressBook {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let mut urls = self.urls_of(peer).into_iter();
        let dial = async |url| {
            let at = Member {
                url,
                ..peer.clone()
            };
            (self.network.connect(&at).await, at)
        };
        let (mut race, mut failures) = (Race::new(HEAD_START), Vec::new());
        let mut kind = io::ErrorKind::Other;
        while let Some((made, at)) = race.next(|| urls.next().map(dial)).await {
            match made {
                Ok(stream) => {
                    self.prefer(&at);
                    return Ok(stream);
                }
                Err(error) => {
                    kind = error.kind();
                    failures.push(format!("{}: {error}", at.url));
                }
            }
        }
        Err(io::Error::new(kind, failures.join("; ")))
    }

    async fn connect_to_anyone_at(&self, peer: &Member) -> io::Result<Stream> {
        self.network.connect_to_anyone_at(peer).await
    }

    fn call_in_place(
        &self,
        peer: &Member,
        call: &dyn Fn() -> Vec<u8>,
    ) -> Option<io::Result<Vec<u8>>> {
        self.network.call_in_place(peer, call)
    }
}
