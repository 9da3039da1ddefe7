//! Connections in memory that behave as TCP does at its worst.
//!
//! Bytes arrive in order or not at all. A partition holds them back, so that after it heals they
//! arrive long out of date; and any connection may break with bytes still on their way.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use kedge_books::Member;
use kedge_peer::{Network, Stream};
use kedge_protocol::{Call, FileCall, Reply};
use kedge_trust::Fingerprint;
use parking_lot::Mutex;
use rand::rngs::{SmallRng, StdRng};
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

/// From one key to another.
pub type Route = (Fingerprint, Fingerprint);

pub type Files = Arc<dyn Fn(Fingerprint, FileCall) -> Reply + Send + Sync>;

/// A running node, as the network sees it.
pub struct Listener {
    pub accept: mpsc::UnboundedSender<(Fingerprint, Stream)>,
    /// Who answers calls for files: nobody, while the process is paused.
    pub files: Option<Files>,
}

#[derive(Clone)]
pub struct Net {
    wires: Arc<Mutex<Wires>>,
    /// Seen from here, these keys are those of clones.
    clones: Arc<[Fingerprint]>,
}

struct Wires {
    now: Duration,
    random: StdRng,
    /// The longest that bytes are usually under way.
    latency: Duration,
    /// What some routes take beyond that.
    distances: BTreeMap<Route, Duration>,
    blocked: BTreeSet<Route>,
    /// Along these no connection is made, though one that was made the other way carries replies.
    barred: BTreeSet<Route>,
    /// The machines that, while they do not listen, do not even refuse a connection.
    dark: BTreeSet<Fingerprint>,
    loses_calls: bool,
    /// The key at each URL.
    hosts: BTreeMap<String, Fingerprint>,
    listeners: BTreeMap<Fingerprint, Listener>,
    /// Pipes `2n` and `2n + 1` are the two directions of one connection.
    pipes: BTreeMap<u64, Pipe>,
    connections: u64,
    /// The pipes with something under way.
    busy: BTreeSet<u64>,
    trace: DefaultHasher,
}

struct Pipe {
    route: Route,
    /// Its own, because a killed runtime drops its connections in no fixed order.
    random: SmallRng,
    /// What is under way and when it is due. Nothing stands for the end of the stream.
    flying: VecDeque<(Duration, Option<Vec<u8>>)>,
    arrived: VecDeque<u8>,
    has_ended: bool,
    reader: Option<Waker>,
}

impl Net {
    pub fn new(seed: u64, latency: Duration) -> Self {
        let (now, blocked, listeners, pipes, busy, trace) = Default::default();
        let wires = Arc::new(Mutex::new(Wires {
            now,
            random: StdRng::seed_from_u64(seed),
            latency,
            distances: BTreeMap::new(),
            blocked,
            barred: BTreeSet::new(),
            dark: BTreeSet::new(),
            loses_calls: false,
            hosts: BTreeMap::new(),
            listeners,
            pipes,
            connections: 0,
            busy,
            trace,
        }));
        Self {
            wires,
            clones: Arc::default(),
        }
    }

    /// The network for clones of these machines. They reach each other in place of the originals,
    /// and everyone else as those do. Only they can call each other.
    pub fn for_clones(&self, keys: &[Fingerprint]) -> Self {
        Self {
            wires: self.wires.clone(),
            clones: keys.into(),
        }
    }

    /// Where the holder of `key` is, seen from here.
    pub fn address(&self, key: Fingerprint) -> Fingerprint {
        match self.clones.contains(&key) {
            true => Fingerprint(key.0.map(|byte| !byte)),
            false => key,
        }
    }

    /// The network as the holder of `key` uses it.
    pub fn port(&self, key: Fingerprint) -> Arc<dyn Network> {
        let net = self.clone();
        Arc::new(Port { net, key })
    }

    pub fn plug_in(&self, member: &Member) {
        self.wires
            .lock()
            .hosts
            .insert(member.url.clone(), member.key);
    }

    pub fn listen(&self, key: Fingerprint, listener: Option<Listener>) {
        let listeners = &mut self.wires.lock().listeners;
        match listener {
            Some(listener) => listeners.insert(self.address(key), listener),
            None => listeners.remove(&self.address(key)),
        };
    }

    pub fn answer_for_files(&self, key: Fingerprint, files: Option<Files>) {
        if let Some(listener) = self.wires.lock().listeners.get_mut(&self.address(key)) {
            listener.files = files;
        }
    }

    /// Adds `distance` to each way between the two sides.
    pub fn set_apart(&self, side: &[Fingerprint], others: &[Fingerprint], distance: Duration) {
        let pairs = side
            .iter()
            .flat_map(|one| others.iter().map(|other| (*one, *other)));
        let routes = pairs.flat_map(|(one, other)| [(one, other), (other, one)]);
        self.wires
            .lock()
            .distances
            .extend(routes.map(|route| (route, distance)));
    }

    pub fn block(&self, routes: impl IntoIterator<Item = Route>) {
        self.wires.lock().blocked.extend(routes);
    }

    /// Holds back all that belongs to calls along `routes`, as a firewall does for a port.
    pub fn bar_calls(&self, routes: impl IntoIterator<Item = Route>) {
        self.wires.lock().barred.extend(routes);
    }

    pub fn darken(&self, key: Fingerprint) {
        self.wires.lock().dark.insert(key);
    }

    /// Until the network heals, one call for files in 50 is lost.
    pub fn lose_calls(&self) {
        self.wires.lock().loses_calls = true;
    }

    pub fn heal(&self) {
        let mut wires = self.wires.lock();
        wires.blocked.clear();
        wires.barred.clear();
        wires.loses_calls = false;
    }

    /// Breaks the connections of `key`. Some of what is under way is lost, and the other ends find
    /// out only after `silence`.
    pub fn sever(&self, key: Fingerprint, silence: Duration) {
        let key = self.address(key);
        let wires = &mut *self.wires.lock();
        for (number, pipe) in &mut wires.pipes {
            if pipe.route.0 == key || pipe.route.1 == key {
                let kept = wires.random.random_range(0..=pipe.flying.len());
                pipe.flying.truncate(kept);
                pipe.flying.push_back((wires.now + silence, None));
                wires.busy.insert(*number);
            }
        }
    }

    /// Delivers what is due by `now`.
    pub fn deliver(&self, now: Duration) {
        let wires = &mut *self.wires.lock();
        wires.now = now;
        wires.busy.retain(|number| {
            let Some(pipe) = wires.pipes.get_mut(number) else {
                return false;
            };
            let (from, to) = pipe.route;
            let call = if number % 2 == 0 {
                (from, to)
            } else {
                (to, from)
            };
            let is_held = wires.blocked.contains(&pipe.route) || wires.barred.contains(&call);
            if !is_held && pipe.deliver(now) {
                (now, number).hash(&mut wires.trace);
            }
            !pipe.flying.is_empty()
        });
    }

    /// A digest of when anything arrived where, which two runs share only if they are the same run.
    pub fn trace(&self) -> u64 {
        self.wires.lock().trace.finish()
    }
}

impl Pipe {
    /// Returns whether anything arrived.
    fn deliver(&mut self, now: Duration) -> bool {
        let before = self.flying.len();
        while let Some((_, bytes)) = self.flying.pop_front_if(|(due, _)| *due <= now) {
            match bytes {
                Some(bytes) if !self.has_ended => self.arrived.extend(bytes),
                _ => self.has_ended = true,
            }
        }
        let has_news = self.flying.len() < before;
        if has_news && let Some(reader) = self.reader.take() {
            reader.wake();
        }
        has_news
    }
}

impl Wires {
    fn is_open(&self, (from, to): Route) -> bool {
        let is_dark = self.dark.contains(&to) && !self.listeners.contains_key(&to);
        !is_dark
            && !self.barred.contains(&(from, to))
            && !self.blocked.contains(&(from, to))
            && !self.blocked.contains(&(to, from))
    }

    fn send(&mut self, number: u64, bytes: Option<Vec<u8>>) {
        if let Some(pipe) = self.pipes.get_mut(&number) {
            let is_lost_and_resent = pipe.random.random_ratio(1, 1000);
            let longest = self.latency * if is_lost_and_resent { 50 } else { 1 };
            let distance = self.distances.get(&pipe.route).copied().unwrap_or_default();
            let due = self.now + distance + pipe.random.random_range(Duration::ZERO..=longest);
            pipe.flying.push_back((due, bytes));
            self.busy.insert(number);
        }
    }

    /// Returns the number of the pipe that runs along `route`.
    fn lay(&mut self, (from, to): Route) -> u64 {
        self.connections += 1;
        let number = 2 * self.connections;
        for (number, route) in [(number, (from, to)), (number + 1, (to, from))] {
            let (flying, arrived, has_ended, reader) = Default::default();
            let pipe = Pipe {
                route,
                random: SmallRng::from_rng(&mut self.random),
                flying,
                arrived,
                has_ended,
                reader,
            };
            self.pipes.insert(number, pipe);
        }
        number
    }
}

struct Port {
    net: Net,
    key: Fingerprint,
}

impl Port {
    fn route_to(&self, peer: &Member) -> Route {
        (self.net.address(self.key), self.net.address(peer.key))
    }
}

#[async_trait]
impl Network for Port {
    async fn connect(&self, peer: &Member) -> io::Result<Stream> {
        let (route, mut wait) = (self.route_to(peer), self.net.wires.lock().latency);
        tokio::time::sleep(wait).await;
        while !self.net.wires.lock().is_open(route) {
            wait = Duration::from_millis(500).min(wait * 2);
            tokio::time::sleep(wait).await;
        }
        let (accept, number) = {
            let mut wires = self.net.wires.lock();
            let listener = wires.listeners.get(&self.net.address(peer.key));
            let accept = listener
                .ok_or(io::ErrorKind::ConnectionRefused)?
                .accept
                .clone();
            (accept, wires.lay(route))
        };
        let end = |writes| {
            let net = self.net.clone();
            Box::new(End { net, writes })
        };
        let _ = accept.send((self.key, end(number + 1)));
        Ok(end(number))
    }

    async fn connect_to_anyone_at(&self, peer: &Member) -> io::Result<Stream> {
        let key = *self
            .net
            .wires
            .lock()
            .hosts
            .get(&peer.url)
            .unwrap_or(&peer.key);
        self.connect(&Member {
            key,
            ..peer.clone()
        })
        .await
    }

    fn call_in_place(
        &self,
        peer: &Member,
        call: &dyn Fn() -> Vec<u8>,
    ) -> Option<io::Result<Vec<u8>>> {
        let call = call();
        let files = {
            let wires = self.net.wires.lock();
            // Calls come from several threads, so the dice may not depend on their order.
            let mut dice = DefaultHasher::new();
            (wires.now, self.key, peer.key, &call).hash(&mut dice);
            let is_lost = wires.loses_calls && dice.finish().is_multiple_of(50);
            let arrives = wires.is_open(self.route_to(peer)) && !is_lost;
            let listener = wires
                .listeners
                .get(&self.net.address(peer.key))
                .filter(|_| arrives);
            listener.and_then(|listener| listener.files.clone())
        };
        let Ok(Call::Files(call)) = postcard::from_bytes(&call) else {
            panic!("only files are read in place");
        };
        let reply = files.map(|files| files(self.key, call));
        let reply = reply.map(|reply| postcard::to_stdvec(&reply).unwrap());
        Some(reply.ok_or(io::ErrorKind::HostUnreachable.into()))
    }
}

/// One end of a connection.
struct End {
    net: Net,
    writes: u64,
}

impl End {
    fn reads(&self) -> u64 {
        self.writes ^ 1
    }
}

impl kedge_peer::Duplex for End {
    fn version(&self) -> kedge_peer::Version {
        kedge_peer::Version::NEWEST
    }
}

impl AsyncRead for End {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut wires = self.net.wires.lock();
        let pipe = wires
            .pipes
            .get_mut(&self.reads())
            .expect("its reader lives");
        if pipe.arrived.is_empty() && !pipe.has_ended {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let count = into.remaining().min(pipe.arrived.len());
        into.put_slice(&pipe.arrived.make_contiguous()[..count]);
        pipe.arrived.drain(..count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for End {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.net
            .wires
            .lock()
            .send(self.writes, Some(bytes.to_vec()));
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let mut wires = self.net.wires.lock();
        wires.pipes.remove(&self.reads());
        wires.send(self.writes, None);
    }
}
