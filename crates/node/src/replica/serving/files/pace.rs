//! Tells a mirror that has much to send from one that drips its bytes to hold a recovery up.
//!
//! With a fixed limit: a mirror holds the only copy of the last payments; its snapshot takes half a
//! minute to cross the link; and the recovery writes them off.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use kedge_books::Member;
use kedge_peer::{Network, Stream};
use tokio::time::sleep;
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;

/// How many seconds any mirror may keep its reader waiting.
const FREE_SECONDS: u64 = 20;
/// It earns another with each so many bytes.
const BYTES_A_SECOND: u64 = 32 << 10;
/// More than an honest one keeps.
const MOST_BYTES: u64 = 8 << 30;

/// The network to one mirror.
pub struct Pace {
    network: Arc<dyn Network>,
    received: Arc<AtomicU64>,
    /// Each call that is under way holds a copy.
    calls: Arc<()>,
}

impl Pace {
    /// Cancels `overdue` once the mirror has used up its time, which grows only if it `earns`.
    pub fn watch(network: Arc<dyn Network>, overdue: CancellationToken, earns: bool) -> Arc<Self> {
        let pace = Arc::new(Self {
            network,
            received: Arc::default(),
            calls: Arc::default(),
        });
        let (watched, mut waited) = (Arc::downgrade(&pace), 0);
        tokio::spawn(async move {
            while let Some(earned) = watched.upgrade().map(|pace| pace.earned()) {
                if waited >= if earns { earned } else { FREE_SECONDS } {
                    return overdue.cancel();
                }
                sleep(Duration::from_secs(1)).await;
                let is_awaited = |pace: Arc<Self>| Arc::strong_count(&pace.calls) > 1;
                waited += u64::from(watched.upgrade().is_some_and(is_awaited));
            }
        });
        pace
    }

    /// Its time runs only while a call holds this.
    pub fn calls(&self) -> Weak<()> {
        Arc::downgrade(&self.calls)
    }

    fn earned(&self) -> u64 {
        match self.received.load(Relaxed) {
            bytes @ ..=MOST_BYTES => FREE_SECONDS + bytes / BYTES_A_SECOND,
            _ => 0,
        }
    }
}

#[async_trait]
impl Network for Pace {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let (stream, received) = (self.network.connect(peer).await?, self.received.clone());
        let count = move |bytes: &[u8]| _ = received.fetch_add(bytes.len() as u64, Relaxed);
        Ok(Box::new(InspectReader::new(stream, count)))
    }

    fn call_in_place(
        &self,
        peer: &Member,
        call: &dyn Fn() -> Vec<u8>,
    ) -> Option<io::Result<Vec<u8>>> {
        self.network.call_in_place(peer, call)
    }
}
