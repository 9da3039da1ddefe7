//! Making calls, many at once over one stream.
//!
//! A time limit is there to tell a dead peer from a live one, so it runs only while nothing moves:
//! a slow link or a long round trip costs time, and never a call.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt};
use kedge_books::Member;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncRead;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::frames::{
    self, LARGEST_FRAME, OPEN_CALLS, STILL_RECEIVING, decode, encode, pump, split,
};
use super::{Network, Stream, Version};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The peer never saw the call.
    #[error("cannot connect: {0}")]
    NotSent(io::Error),
    /// The peer may have acted on the call.
    #[error("no reply")]
    NoReply,
}

/// What a connection's callers share with the task that reads their replies.
struct Inbox {
    /// The calls that await a reply; `None` once the connection has ended.
    waiting: Option<BTreeMap<u64, oneshot::Sender<Bytes>>>,
    /// When a long frame last moved either way, or the oldest call was answered. Replies to later
    /// calls do not count, or they would hide a call that is stuck.
    moved: Instant,
}

struct Connection {
    outbox: mpsc::Sender<Bytes>,
    inbox: Arc<Mutex<Inbox>>,
    next_number: AtomicU64,
    version: Version,
    /// How long it took to make: about two round trips, which every call is allowed on top.
    handshake: Duration,
    _driver: AbortOnDropHandle<()>,
}

impl Connection {
    fn open(stream: Stream, handshake: Duration) -> Self {
        let version = stream.version();
        let (from, to) = tokio::io::split(stream);
        let (outbox, frames) = mpsc::channel(OPEN_CALLS);
        let inbox = Arc::new(Mutex::new(Inbox {
            waiting: Some(BTreeMap::new()),
            moved: Instant::now(),
        }));
        let callers = inbox.clone();
        let driver = tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = pump(frames, to) => {}
                _ = Self::deliver(from, &callers) => {}
            }
            callers.lock().waiting = None;
        });
        Self {
            outbox,
            inbox,
            next_number: 0.into(),
            version,
            handshake,
            _driver: AbortOnDropHandle::new(driver),
        }
    }

    async fn deliver(from: impl AsyncRead + Unpin, inbox: &Mutex<Inbox>) -> io::Result<()> {
        let mut frames = frames::read(from, LARGEST_FRAME, || inbox.lock().moved = Instant::now());
        while let Some(frame) = frames.next().await {
            let frame = frame?.freeze();
            let (number, _) = split(&frame)?;
            let Inbox {
                waiting: Some(waiting),
                moved,
            } = &mut *inbox.lock()
            else {
                break;
            };
            if number == STILL_RECEIVING || waiting.keys().next() == Some(&number) {
                *moved = Instant::now();
            }
            if let Some(caller) = waiting.remove(&number) {
                let _ = caller.send(frame);
            }
        }
        Ok(())
    }

    fn is_open(&self) -> bool {
        self.inbox.lock().waiting.is_some()
    }
}

/// A connection in the making. It outlives a caller that cannot wait, so the next one gets it.
type Attempt = Shared<BoxFuture<'static, Result<Arc<Connection>, Arc<io::Error>>>>;

/// Calls one peer, over a connection that is made on first use and again after a failure.
pub struct Dialer<C, R> {
    network: Arc<dyn Network>,
    peer: Member,
    attempt: Mutex<Option<Attempt>>,
    protocol: PhantomData<fn(C) -> R>,
}

impl<C: Serialize + Sync, R: DeserializeOwned> Dialer<C, R> {
    pub fn new(network: Arc<dyn Network>, peer: Member) -> Self {
        Self {
            network,
            peer,
            attempt: Mutex::default(),
            protocol: PhantomData,
        }
    }

    pub fn peer(&self) -> &Member {
        &self.peer
    }

    /// What the peer speaks, once there is a connection.
    pub async fn version(&self) -> Result<Version, CallError> {
        Ok(self.connect().await.map_err(CallError::NotSent)?.version)
    }

    /// Sends a call and waits for its reply, until nothing has moved for `idle_timeout`.
    pub async fn call(&self, call: &C, idle_timeout: Duration) -> Result<R, CallError> {
        let sent = timeout(idle_timeout, self.send(call)).await;
        let pending = sent.map_err(|late| CallError::NotSent(late.into()))??;
        pending.reply(idle_timeout).await
    }

    /// See [`Network::call_in_place`].
    pub fn call_in_place(&self, call: &C) -> Option<Result<R, CallError>> {
        let encode = || postcard::to_stdvec(call).expect("messages have a postcard form");
        let reply = self.network.call_in_place(&self.peer, &encode)?;
        let decode = |reply: Vec<u8>| postcard::from_bytes(&reply).map_err(|_| CallError::NoReply);
        Some(reply.map_err(CallError::NotSent).and_then(decode))
    }

    /// Queues a call behind those sent before it.
    pub async fn send(&self, call: &C) -> Result<Pending<R>, CallError> {
        let connection = self.connect().await.map_err(CallError::NotSent)?;
        let number = connection.next_number.fetch_add(1, Ordering::Relaxed);
        let (deliver, frame) = oneshot::channel();
        if let Some(waiting) = &mut connection.inbox.lock().waiting {
            waiting.insert(number, deliver);
        }
        let pending = Pending {
            connection,
            number,
            frame,
            reply: PhantomData,
        };
        match pending.connection.outbox.try_send(encode(number, call)) {
            Ok(()) => Ok(pending),
            Err(error) => Err(CallError::NotSent(io::Error::other(error.to_string()))),
        }
    }

    /// Begins to connect, so that the first call need not wait.
    pub fn warm(&self) {
        let _ = self.attempt();
    }

    /// Fails only if an attempt that began after the call does: the peer may just have come back.
    async fn connect(&self) -> io::Result<Arc<Connection>> {
        loop {
            let (attempt, is_new) = self.attempt();
            match attempt.await {
                Ok(connection) if is_new || connection.is_open() => return Ok(connection),
                Err(error) if is_new => return Err(io::Error::new(error.kind(), error)),
                _ => {}
            }
        }
    }

    /// The attempt that is under way or has given an open connection, or else a new one.
    fn attempt(&self) -> (Attempt, bool) {
        let mut slot = self.attempt.lock();
        let is_alive = |attempt: &Attempt| match attempt.peek() {
            Some(made) => made.as_ref().is_ok_and(|connection| connection.is_open()),
            None => true,
        };
        if let Some(attempt) = slot.as_ref().filter(|attempt| is_alive(attempt)) {
            return (attempt.clone(), false);
        }
        let (network, peer) = (self.network.clone(), self.peer.clone());
        let connecting = AbortOnDropHandle::new(tokio::spawn(async move {
            let began = Instant::now();
            let stream = timeout(CONNECT_TIMEOUT, network.connect(&peer)).await??;
            io::Result::Ok(Arc::new(Connection::open(stream, began.elapsed())))
        }));
        let attempt = async { connecting.await? }.map(|made| made.map_err(Arc::new));
        (slot.insert(attempt.boxed().shared()).clone(), true)
    }
}

/// A call that has been sent.
pub struct Pending<R> {
    connection: Arc<Connection>,
    number: u64,
    frame: oneshot::Receiver<Bytes>,
    reply: PhantomData<fn() -> R>,
}

impl<R: DeserializeOwned> Pending<R> {
    /// Waits for the reply, until nothing has moved for `idle_timeout`. That ends the connection, since
    /// one that crossed a partition can stay silent for minutes after the network has healed.
    pub async fn reply(mut self, idle_timeout: Duration) -> Result<R, CallError> {
        let (idle_timeout, mut since) = (idle_timeout + self.connection.handshake, Instant::now());
        let frame = loop {
            if let Ok(frame) = timeout_at(since + idle_timeout, &mut self.frame).await {
                break frame.map_err(|_| CallError::NoReply)?;
            }
            let mut inbox = self.connection.inbox.lock();
            if inbox.moved <= since {
                inbox.waiting = None;
                return Err(CallError::NoReply);
            }
            since = inbox.moved;
        };
        decode(&frame)
            .map(|(_, reply)| reply)
            .map_err(|_| CallError::NoReply)
    }
}

impl<R> Drop for Pending<R> {
    fn drop(&mut self) {
        if let Some(waiting) = &mut self.connection.inbox.lock().waiting {
            waiting.remove(&self.number);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use async_trait::async_trait;
    use kedge_trust::Fingerprint;
    use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex};
    use tokio::time::sleep;

    use super::*;
    use crate::{Limits, serve};

    const IDLE_TIMEOUT: Duration = Duration::from_millis(500);

    /// An echo behind 100 kB/s and deep buffers, slower to connect to than any caller will wait.
    /// It never answers an empty call.
    struct SlowEcho;

    async fn trickle(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
        let mut packet = [0; 1000];
        while let Ok(length @ 1..) = from.read(&mut packet).await {
            sleep(Duration::from_millis(10)).await;
            let _ = to.write_all(&packet[..length]).await;
        }
    }

    #[async_trait]
    impl Network for SlowEcho {
        async fn connect(&self, _: &Member) -> io::Result<Stream> {
            sleep(IDLE_TIMEOUT + IDLE_TIMEOUT / 2).await;
            let ((near, near_wire), (far, far_wire)) = (duplex(8 << 20), duplex(8 << 20));
            let (near_wire, far_wire) = (tokio::io::split(near_wire), tokio::io::split(far_wire));
            tokio::spawn(trickle(near_wire.0, far_wire.1));
            tokio::spawn(trickle(far_wire.0, near_wire.1));
            tokio::spawn(serve(Box::new(far), Limits::TRUSTED, |call: Bytes| {
                ready(async {
                    if call.is_empty() {
                        pending().await
                    } else {
                        call
                    }
                })
            }));
            Ok(Box::new(near))
        }
    }

    fn dialer() -> Dialer<Bytes, Bytes> {
        let peer = Member {
            name: "far".into(),
            url: "https://far".into(),
            key: Fingerprint([1; 32]),
        };
        Dialer::new(Arc::new(SlowEcho), peer)
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_link_costs_time_and_no_call() {
        let (dialer, long) = (dialer(), Bytes::from(vec![7; 4 << 20]));
        let too_soon = dialer.call(&long, IDLE_TIMEOUT).await;
        assert!(matches!(too_soon, Err(CallError::NotSent(_))));
        assert_eq!(dialer.call(&long, IDLE_TIMEOUT).await.unwrap(), long);
    }

    #[tokio::test(start_paused = true)]
    async fn replies_to_later_calls_do_not_hide_one_that_is_stuck() {
        let (dialer, short) = (dialer(), Bytes::from("x"));
        let stuck = dialer
            .send(&Bytes::new())
            .await
            .unwrap()
            .reply(IDLE_TIMEOUT);
        let chatter = async {
            for _ in 0..1000 {
                let _ = dialer.call(&short, IDLE_TIMEOUT).await;
            }
        };
        tokio::select! {
            ended = stuck => assert!(matches!(ended, Err(CallError::NoReply))),
            () = chatter => panic!("the call was waited for without end"),
        }
    }
}
