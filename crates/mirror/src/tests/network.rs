//! A network in memory, on virtual time, whose nodes can crawl, stall and die.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use kedge_books::Member;
use kedge_peer::{Network, Stream};
use kedge_trust::Fingerprint;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

const BUFFER: usize = 16 << 10;

type Listener = Box<dyn Fn(Fingerprint, Stream) -> BoxFuture<'static, ()> + Send + Sync>;

/// One direction of a node's link, shared by all its streams.
pub struct Pipe {
    /// Bytes a second. At 0, nothing passes and nothing is refused.
    rate: AtomicU64,
    free_at: Mutex<Instant>,
    carried: AtomicU64,
}

impl Pipe {
    fn new() -> Self {
        Self {
            rate: 20_000_000.into(),
            free_at: Mutex::new(Instant::now()),
            carried: 0.into(),
        }
    }

    pub fn limit(&self, bytes_a_second: u64) {
        self.rate.store(bytes_a_second, Ordering::Relaxed);
    }

    pub fn carried(&self) -> u64 {
        self.carried.load(Ordering::Relaxed)
    }

    async fn carry(&self, bytes: usize) {
        while self.rate.load(Ordering::Relaxed) == 0 {
            sleep(Duration::from_millis(100)).await;
        }
        let takes =
            Duration::from_secs_f64(bytes as f64 / self.rate.load(Ordering::Relaxed) as f64);
        let done = {
            let mut free_at = self.free_at.lock();
            *free_at = Instant::now().max(*free_at) + takes;
            *free_at
        };
        sleep_until(done).await;
        self.carried.fetch_add(bytes as u64, Ordering::Relaxed);
    }
}

/// One start of one node.
pub struct Port {
    key: Fingerprint,
    wires: Wires,
    pub up: Pipe,
    pub down: Pipe,
    listener: Mutex<Option<Arc<Listener>>>,
    dead: CancellationToken,
}

#[derive(Clone, Default)]
pub struct Wires {
    ports: Arc<Mutex<BTreeMap<Fingerprint, Arc<Port>>>>,
    /// Whether serving any stream has panicked.
    panicked: Arc<AtomicBool>,
    cold: Arc<Mutex<Option<ColdPaths>>>,
}

/// Paths that must be set up before their first packet, as in some overlay networks.
struct ColdPaths {
    longest: Duration,
    random: StdRng,
    ready: BTreeMap<(Fingerprint, Fingerprint), Instant>,
}

impl Wires {
    /// From now on, the first packet from one node to another waits for up to `longest`.
    pub fn delay_first_packets(&self, longest: Duration, seed: u64) {
        *self.cold.lock() = Some(ColdPaths {
            longest,
            random: StdRng::seed_from_u64(seed),
            ready: BTreeMap::new(),
        });
    }

    async fn first_packet(&self, from: Fingerprint, to: Fingerprint) {
        let ready = self.cold.lock().as_mut().map(|cold| {
            let delay = cold.longest.mul_f64(cold.random.random());
            let ready = cold.ready.entry((from, to));
            *ready.or_insert_with(|| Instant::now() + delay)
        });
        if let Some(ready) = ready {
            sleep_until(ready).await;
        }
    }

    pub fn has_panicked(&self) -> bool {
        self.panicked.load(Ordering::Relaxed)
    }

    pub fn plug(&self, key: Fingerprint) -> Arc<Port> {
        let (up, down, dead) = (Pipe::new(), Pipe::new(), CancellationToken::new());
        let port = Arc::new(Port {
            key,
            wires: self.clone(),
            up,
            down,
            listener: Mutex::default(),
            dead,
        });
        self.ports.lock().insert(key, port.clone());
        port
    }
}

impl Port {
    pub fn listen<F>(&self, serve: impl Fn(Fingerprint, Stream) -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        *self.listener.lock() = Some(Arc::new(Box::new(move |key, stream| {
            Box::pin(serve(key, stream))
        })));
    }

    /// Resets the node's streams and refuses new ones.
    pub fn kill(&self) {
        self.listener.lock().take();
        self.dead.cancel();
    }
}

/// The network as the node at this port sees it.
pub struct Through(pub Arc<Port>);

#[async_trait]
impl Network for Through {
    /// A read of files blocks, which one thread cannot do over these wires.
    fn call_in_place(&self, _: &Member, _: &dyn Fn() -> Vec<u8>) -> Option<io::Result<Vec<u8>>> {
        Some(Err(io::ErrorKind::Unsupported.into()))
    }

    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let near = self.0.clone();
        sleep(Duration::from_millis(2)).await;
        near.wires.first_packet(near.key, peer.key).await;
        near.wires.first_packet(peer.key, near.key).await;
        let far = near
            .wires
            .ports
            .lock()
            .get(&peer.key)
            .cloned()
            .ok_or(io::ErrorKind::ConnectionRefused)?;
        let listener = far
            .listener
            .lock()
            .clone()
            .ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((near_end, near_wire), (far_end, far_wire)) = (duplex(BUFFER), duplex(BUFFER));
        let serving = tokio::spawn(listener(near.key, Box::new(far_end)));
        let panicked = near.wires.panicked.clone();
        tokio::spawn(async move { panicked.fetch_or(serving.await.is_err(), Ordering::Relaxed) });
        tokio::spawn(async move {
            let ((from_near, to_near), (from_far, to_far)) = (split(near_wire), split(far_wire));
            tokio::select! {
                _ = async { tokio::join!(pump(from_near, &near, &far, to_far), pump(from_far, &far, &near, to_near)) } => {}
                () = near.dead.cancelled() => {}
                () = far.dead.cancelled() => {}
            }
        });
        Ok(Box::new(near_end))
    }
}

/// Carries one direction of a stream, and closes it at its end.
async fn pump(
    mut from: impl AsyncRead + Unpin,
    sender: &Port,
    receiver: &Port,
    mut to: impl AsyncWrite + Unpin,
) {
    let mut buffer = vec![0; BUFFER];
    while let Ok(length @ 1..) = from.read(&mut buffer).await {
        tokio::join!(sender.up.carry(length), receiver.down.carry(length));
        if to.write_all(&buffer[..length]).await.is_err() {
            break;
        }
    }
    let _ = to.shutdown().await;
}
