//! Making connections before they are needed, since a handshake takes two round trips.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use kedge_books::Member;
use kedge_trust::Fingerprint;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{Network, Stream};

/// A connection that nobody has taken by then is closed, since its peer may have gone meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// A network that hands out the connections that were made ahead, while it has any.
pub struct DialAhead {
    network: Arc<dyn Network>,
    offers: Mutex<BTreeMap<Fingerprint, Vec<Offer>>>,
}

/// Takes the place to which one connection is to go, once it is made.
type Offer = oneshot::Sender<oneshot::Sender<Stream>>;

impl DialAhead {
    pub fn new(network: Arc<dyn Network>) -> Arc<Self> {
        let offers = Mutex::default();
        Arc::new(Self { network, offers })
    }

    /// Sees to it that `count` connections to `peer` are made or under way.
    pub fn dial(&self, peer: &Member, count: usize) {
        let mut all = self.offers.lock();
        let offers = all.entry(peer.key).or_default();
        offers.retain(|offer| !offer.is_closed());
        while offers.len() < count {
            let (network, peer) = (self.network.clone(), peer.clone());
            let (offer, taker) = oneshot::channel::<oneshot::Sender<Stream>>();
            offers.push(offer);
            tokio::spawn(timeout(KEPT_FOR, async move {
                let stream = network.connect(&peer).await.ok()?;
                taker.await.ok()?.send(stream).ok()
            }));
        }
    }

    fn take(&self, peer: &Member) -> Option<oneshot::Receiver<Stream>> {
        let mut all = self.offers.lock();
        let offers = all.get_mut(&peer.key)?;
        offers.retain(|offer| !offer.is_closed());
        let (place, stream) = oneshot::channel();
        offers.pop()?.send(place).ok().map(|()| stream)
    }
}

#[async_trait]
impl Network for DialAhead {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        if let Some(offered) = self.take(peer)
            && let Ok(stream) = offered.await
        {
            return Ok(stream);
        }
        self.network.connect(peer).await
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

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    const HANDSHAKE: Duration = Duration::from_millis(60);

    struct Far;

    #[async_trait]
    impl Network for Far {
        async fn connect(&self, _: &Member) -> io::Result<Stream> {
            sleep(HANDSHAKE).await;
            Ok(Box::new(tokio::io::duplex(1).0))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_was_made_ahead_serves_once_and_only_while_it_is_fresh() {
        let network = DialAhead::new(Arc::new(Far));
        let peer = Member {
            name: "far".into(),
            url: "https://far".into(),
            key: Fingerprint([1; 32]),
        };
        let wait = async || {
            let began = Instant::now();
            network
                .connect(&peer)
                .await
                .map(|_| began.elapsed())
                .unwrap()
        };
        network.dial(&peer, 1);
        sleep(HANDSHAKE).await;
        assert_eq!([wait().await, wait().await], [Duration::ZERO, HANDSHAKE]);
        network.dial(&peer, 1);
        sleep(KEPT_FOR + HANDSHAKE).await;
        assert_eq!(wait().await, HANDSHAKE);
    }
}
