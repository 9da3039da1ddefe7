//! A stream whose small writes leave together.
//!
//! The HTTP/2 library flushes after nearly every request and reply, which at tens of thousands a
//! second costs more in system calls and packets than all the rest. Here a flush only hands the
//! bytes to a task, which first lets the thread finish whatever else is ready. No timer is involved.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, ReadBuf, ReadHalf, WriteHalf,
};
use tokio_util::task::AbortOnDropHandle;

/// Writes wait once this many bytes have yet to leave.
const UNSENT_BYTES: usize = 64 << 10;

/// What was written is certain to have left only after a shutdown. Dropping it closes the stream.
pub struct Gathered<S> {
    incoming: ReadHalf<S>,
    outgoing: DuplexStream,
    sender: Option<AbortOnDropHandle<io::Result<()>>>,
}

impl<S: AsyncRead + AsyncWrite + Send + 'static> Gathered<S> {
    pub fn new(stream: S) -> Self {
        let (incoming, to) = tokio::io::split(stream);
        let (outgoing, unsent) = tokio::io::duplex(UNSENT_BYTES);
        Self {
            incoming,
            outgoing,
            sender: Some(AbortOnDropHandle::new(tokio::spawn(send(unsent, to)))),
        }
    }
}

async fn send<S: AsyncWrite>(mut unsent: DuplexStream, mut to: WriteHalf<S>) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(UNSENT_BYTES);
    while unsent.read_buf(&mut bytes).await? > 0 {
        if bytes.len() < UNSENT_BYTES / 2 {
            tokio::task::yield_now().await;
            unsent.read_buf(&mut bytes).now_or_never().transpose()?;
        }
        to.write_all(&bytes).await?;
        to.flush().await?;
        bytes.clear();
    }
    to.shutdown().await
}

impl<S: AsyncRead> AsyncRead for Gathered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.incoming).poll_read(context, buffer)
    }
}

impl<S> AsyncWrite for Gathered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.outgoing).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.outgoing).poll_shutdown(context))?;
        let Some(sender) = &mut self.sender else {
            return Poll::Ready(Ok(()));
        };
        let sent = ready!(sender.poll_unpin(context));
        self.sender = None;
        Poll::Ready(sent?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn flushed_writes_that_are_ready_together_arrive_together() {
        let (near, mut far) = tokio::io::duplex(UNSENT_BYTES);
        let mut near = Gathered::new(near);
        for word in ["one ", "two"] {
            near.write_all(word.as_bytes()).await.unwrap();
            near.flush().await.unwrap();
        }
        let mut first_read = Vec::new();
        far.read_buf(&mut first_read).await.unwrap();
        assert_eq!(first_read, b"one two");
    }

    #[tokio::test]
    async fn a_shutdown_delivers_everything_to_a_slow_reader() {
        let (near, mut far) = tokio::io::duplex(100);
        let sent = Vec::from_iter((0..3 * UNSENT_BYTES).map(|at| (at % 251) as u8));
        let writing = async {
            let mut near = Gathered::new(near);
            near.write_all(&sent).await?;
            near.shutdown().await
        };
        let mut received = Vec::new();
        tokio::try_join!(writing, far.read_to_end(&mut received)).unwrap();
        assert_eq!(received, sent);
    }
}
