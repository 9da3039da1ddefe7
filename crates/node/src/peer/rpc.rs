//! Calls and replies, many at once over one stream.
//!
//! A frame is a length, then the protocol version, a call number and a postcard value. Calls reach
//! the handler in the order in which they were sent; replies come in any order.

use std::collections::BTreeMap;
use std::future::Future;
use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use kedge_books::Member;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use tokio_util::task::AbortOnDropHandle;

use super::{Network, Stream};

const VERSION: u8 = 1;
/// Above the largest block, which holds one 16 MiB request.
const LARGEST_FRAME: usize = 64 << 20;
/// Calls under way on one connection.
const OPEN_CALLS: usize = 32_768;
/// No further call is read while this many bytes of replies wait to be sent, so a peer that asks
/// and does not read cannot fill the node's memory.
const UNSENT_BYTES: usize = LARGEST_FRAME;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// How much one connection's caller may make a node hold.
#[derive(Clone, Copy)]
pub struct Limits {
    /// A longer call ends the connection.
    pub call_bytes: usize,
    /// A further call waits until one of these is answered.
    pub open_calls: usize,
}

impl Limits {
    /// For replicas and the operator.
    pub const TRUSTED: Self = Self {
        call_bytes: LARGEST_FRAME,
        open_calls: OPEN_CALLS,
    };
}

#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// The peer never saw the call.
    #[error("cannot connect: {0}")]
    NotSent(io::Error),
    /// The peer may have acted on the call.
    #[error("no reply")]
    NoReply,
}

fn codec() -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder()
        .max_frame_length(LARGEST_FRAME)
        .new_codec()
}

/// A whole frame, with its length, so that writing it takes no further copy.
fn encode(number: u64, value: &impl Serialize) -> Bytes {
    let mut frame = vec![0; size_of::<u32>()];
    postcard::to_io(&(VERSION, number, value), &mut frame).expect("messages have a postcard form");
    let (length, rest) = frame.split_at_mut(size_of::<u32>());
    length.copy_from_slice(&u32::try_from(rest.len()).unwrap_or(u32::MAX).to_be_bytes());
    frame.into()
}

fn split(frame: &[u8]) -> io::Result<(u64, &[u8])> {
    match postcard::take_from_bytes::<(u8, u64)>(frame).map_err(io::Error::other)? {
        ((VERSION, number), body) => Ok((number, body)),
        ((other, _), _) => Err(io::Error::other(format!(
            "the peer speaks protocol version {other}, and this node version {VERSION}"
        ))),
    }
}

/// Reads one frame's call number and value.
pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<(u64, T)> {
    let (number, body) = split(frame)?;
    Ok((
        number,
        postcard::from_bytes(body).map_err(io::Error::other)?,
    ))
}

/// Writes frames as they come, flushing once for all that are waiting.
async fn pump(mut frames: mpsc::Receiver<Bytes>, to: impl AsyncWrite + Unpin) -> io::Result<()> {
    let mut sink = BufWriter::new(to);
    let mut batch = Vec::new();
    while frames.recv_many(&mut batch, 256).await > 0 {
        for frame in batch.drain(..) {
            sink.write_all(&frame).await?;
        }
        sink.flush().await?;
    }
    Ok(())
}

/// Answers calls until the stream ends.
///
/// `accept` sees one call at a time, in order, and returns the rest of the work, which runs beside
/// later calls and is dropped with the connection.
pub async fn serve<C, R, Accept, Work>(
    stream: Stream,
    limits: Limits,
    accept: impl Fn(C) -> Accept,
) -> io::Result<()>
where
    C: DeserializeOwned,
    R: Serialize + Send + 'static,
    Accept: Future<Output = Work>,
    Work: Future<Output = R> + Send + 'static,
{
    let (from, to) = tokio::io::split(stream);
    let (replies, outbox) = mpsc::channel(limits.open_calls);
    let _writer = AbortOnDropHandle::new(tokio::spawn(pump(outbox, to)));
    let mut frames = FramedRead::new(from, codec());
    frames.decoder_mut().set_max_frame_length(limits.call_bytes);
    let mut running = JoinSet::new();
    let room = Arc::new(Semaphore::new(limits.open_calls));
    let unsent = Arc::new(Semaphore::new(UNSENT_BYTES));
    while let Some(frame) = frames.next().await {
        let (number, call) = decode(&frame?)?;
        // A semaphore is fair, so this waits behind every reply that has no room yet.
        drop(unsent.acquire().await);
        let place = room.clone().acquire_owned().await;
        let work = accept(call).await;
        let (replies, unsent) = (replies.clone(), unsent.clone());
        running.spawn(async move {
            let reply = encode(number, &work.await);
            let _ = replies.send(counted(reply, unsent).await).await;
            drop(place);
        });
        while running.try_join_next().is_some() {}
    }
    Ok(())
}

/// The same frame, holding its length of `room` until it is dropped.
async fn counted(frame: Bytes, room: Arc<Semaphore>) -> Bytes {
    struct Counted {
        frame: Bytes,
        _room: OwnedSemaphorePermit,
    }

    impl AsRef<[u8]> for Counted {
        fn as_ref(&self) -> &[u8] {
            &self.frame
        }
    }

    let taken = room.acquire_many_owned(frame.len().min(UNSENT_BYTES) as u32);
    let _room = taken.await.expect("the semaphore is never closed");
    Bytes::from_owner(Counted { frame, _room })
}

/// Answers a stranger's first call with `reply`, without reading more than a few of its bytes.
pub async fn turn_away(mut stream: Stream, reply: &(impl Serialize + Sync)) {
    let refusing = async {
        stream.read_u8().await?;
        stream.write_all(&encode(0, reply)).await?;
        stream.flush().await?;
        // Closing with bytes unread would reset the connection before the reply is read.
        tokio::io::copy(&mut stream.take(64 << 10), &mut tokio::io::sink()).await
    };
    let _ = timeout(Duration::from_millis(200), refusing).await;
}

/// The calls that await a reply on one connection; `None` once it has ended.
type Waiting = Arc<Mutex<Option<BTreeMap<u64, oneshot::Sender<Bytes>>>>>;

struct Connection {
    outbox: mpsc::Sender<Bytes>,
    waiting: Waiting,
    next_number: std::sync::atomic::AtomicU64,
    _driver: AbortOnDropHandle<()>,
}

impl Connection {
    fn open(stream: Stream) -> Self {
        let (from, to) = tokio::io::split(stream);
        let (outbox, frames) = mpsc::channel(OPEN_CALLS);
        let waiting: Waiting = Arc::new(Mutex::new(Some(BTreeMap::new())));
        let callers = waiting.clone();
        let driver = tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = pump(frames, to) => {}
                _ = Self::deliver(from, &callers) => {}
            }
            callers.lock().take();
        });
        Self {
            outbox,
            waiting,
            next_number: 0.into(),
            _driver: AbortOnDropHandle::new(driver),
        }
    }

    async fn deliver(from: impl AsyncRead + Unpin, callers: &Waiting) -> io::Result<()> {
        let mut frames = FramedRead::new(from, codec());
        while let Some(frame) = frames.next().await {
            let frame = frame?.freeze();
            let (number, _) = split(&frame)?;
            if let Some(caller) = callers.lock().as_mut().and_then(|all| all.remove(&number)) {
                let _ = caller.send(frame);
            }
        }
        Ok(())
    }
}

/// Calls one peer, over a connection that is made on first use and again after a failure.
pub struct Dialer<C, R> {
    network: Arc<dyn Network>,
    peer: Member,
    connection: tokio::sync::Mutex<Option<Arc<Connection>>>,
    protocol: PhantomData<fn(C) -> R>,
}

impl<C: Serialize + Sync, R: DeserializeOwned> Dialer<C, R> {
    pub fn new(network: Arc<dyn Network>, peer: Member) -> Self {
        Self {
            network,
            peer,
            connection: None.into(),
            protocol: PhantomData,
        }
    }

    pub fn peer(&self) -> &Member {
        &self.peer
    }

    /// Sends a call and waits for its reply, for `patience` in all.
    pub async fn call(&self, call: &C, patience: Duration) -> Result<R, CallError> {
        let began = tokio::time::Instant::now();
        let sent = timeout(patience, self.send(call)).await;
        let pending = sent.map_err(|late| CallError::NotSent(late.into()))??;
        pending
            .reply(patience.saturating_sub(began.elapsed()))
            .await
    }

    /// Queues a call behind those sent before it.
    pub async fn send(&self, call: &C) -> Result<Pending<R>, CallError> {
        let connection = self.connect().await.map_err(CallError::NotSent)?;
        let number = connection
            .next_number
            .fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let (deliver, frame) = oneshot::channel();
        if let Some(waiting) = connection.waiting.lock().as_mut() {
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

    async fn connect(&self) -> io::Result<Arc<Connection>> {
        let mut slot = self.connection.lock().await;
        if let Some(connection) = slot.as_ref().filter(|open| open.waiting.lock().is_some()) {
            return Ok(connection.clone());
        }
        let stream = timeout(CONNECT_TIMEOUT, self.network.connect(&self.peer)).await??;
        Ok(slot.insert(Arc::new(Connection::open(stream))).clone())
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
    /// Waits for the reply. Running out of patience ends the connection, since one that crossed a
    /// partition can stay silent for minutes after the network has healed.
    pub async fn reply(mut self, patience: Duration) -> Result<R, CallError> {
        let Ok(frame) = timeout(patience, &mut self.frame).await else {
            self.connection.waiting.lock().take();
            return Err(CallError::NoReply);
        };
        let frame = frame.map_err(|_| CallError::NoReply)?;
        decode(&frame)
            .map(|(_, reply)| reply)
            .map_err(|_| CallError::NoReply)
    }
}

impl<R> Drop for Pending<R> {
    fn drop(&mut self) {
        if let Some(waiting) = self.connection.waiting.lock().as_mut() {
            waiting.remove(&self.number);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_does_not_read_its_replies_is_not_answered_until_it_does() {
        const CALLS: u64 = 200;
        let (near, far) = tokio::io::duplex(64 << 10);
        let (reply, answered) = (Bytes::from(vec![0; 1 << 20]), Arc::new(AtomicUsize::new(0)));
        let (most, count) = (UNSENT_BYTES / reply.len() + 2, answered.clone());
        tokio::spawn(serve(Box::new(far), Limits::TRUSTED, move |(): ()| {
            count.fetch_add(1, Ordering::Relaxed);
            ready(ready(reply.clone()))
        }));

        let mut peer = FramedRead::new(near, codec());
        for number in 0..CALLS {
            peer.get_mut()
                .write_all(&encode(number, &()))
                .await
                .unwrap();
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let unread = answered.load(Ordering::Relaxed);
        assert!(unread <= most, "{unread} replies were made");

        for _ in 0..CALLS {
            peer.next().await.unwrap().unwrap();
        }
    }
}
