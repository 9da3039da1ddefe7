//! Answering calls, many at once over one stream.
//!
//! Calls reach the handler in the order in which they were sent; replies leave in any order.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Stream;
use super::frames::{self, LARGEST_FRAME, OPEN_CALLS, STILL_RECEIVING, decode, encode, pump};

/// How often a caller is told that a long call is still arriving. Its own writes say nothing of
/// that, since buffers on the way take megabytes.
const SIGN_OF_PROGRESS: Duration = Duration::from_millis(250);
/// No further call is read while this many bytes of replies wait to be sent, so a peer that asks
/// and does not read cannot fill the node's memory.
const UNSENT_BYTES: usize = LARGEST_FRAME;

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
    let (signs, mut signed) = (replies.clone(), Instant::now());
    let mut frames = frames::read(from, limits.call_bytes, move || {
        if signed.elapsed() >= SIGN_OF_PROGRESS {
            signed = Instant::now();
            let _ = signs.try_send(encode(STILL_RECEIVING, &()));
        }
    });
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

        let mut peer = frames::read(near, LARGEST_FRAME, || ());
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
