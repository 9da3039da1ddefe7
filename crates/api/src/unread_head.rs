//! Puts the API's own refusal in the place of the bare one that hyper gives a head which it cannot read.
//!
//! hyper has no hook for that, so its reply is caught on the way out. Were it ever worded otherwise,
//! it would only pass as it is.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use axum::http::{Response, StatusCode};
use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf, copy, sink};
use tokio::time::timeout;

use super::connection::{long_head, malformed_head};

/// To close with some of a request unread resets the connection, and the reply may be lost with it.
const LINGER: Duration = Duration::from_secs(5);
const MOST_DISCARDED: u64 = 32 << 20;

pub(super) struct Rewording<S> {
    stream: S,
    withheld: Option<StatusCode>,
}

/// The status of `bytes`, if they are hyper's own refusal. None of the API's has an empty body.
fn bare_refusal(bytes: &[u8]) -> Option<StatusCode> {
    let rest = bytes.strip_prefix(b"HTTP/1.1 ")?;
    let status = StatusCode::from_bytes(rest.get(..3)?).ok();
    let status = status.filter(StatusCode::is_client_error)?;
    let head = str::from_utf8(rest.strip_suffix(b"\r\n\r\n")?).ok()?;
    let has = |header| head.lines().any(|line| line == header);
    (has("content-length: 0") && has("connection: close") && !has("")).then_some(status)
}

impl<S: AsyncRead + AsyncWrite + Unpin> Rewording<S> {
    pub(super) fn new(stream: S) -> Self {
        let withheld = None;
        Self { stream, withheld }
    }

    /// Sends the reply that is owed, if one is, once hyper has let go.
    pub(super) async fn finish(self) -> io::Result<()> {
        let reply = match self.withheld {
            None => return Ok(()),
            Some(StatusCode::BAD_REQUEST) => malformed_head().await,
            Some(_) => long_head().await,
        };
        timeout(LINGER, send_last(self.stream, reply)).await?
    }
}

async fn send_last(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    reply: Response<Bytes>,
) -> io::Result<()> {
    let head = format!(
        "HTTP/1.1 {}\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\
         connection: close\r\ndate: {}\r\n\r\n",
        reply.status(),
        reply.body().len(),
        httpdate::fmt_http_date(SystemTime::now()),
    );
    (stream.write_all(&[head.as_bytes(), reply.body()].concat())).await?;
    stream.shutdown().await?;
    (copy(&mut stream.take(MOST_DISCARDED), &mut sink()).await).map(drop)
}

impl<S: AsyncRead + Unpin> AsyncRead for Rewording<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Rewording<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [only] = parts
            && let Some(status) = bare_refusal(only)
        {
            self.withheld = Some(status);
            return Poll::Ready(Ok(only.len()));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.withheld {
            Some(_) => Poll::Ready(Ok(())),
            None => Pin::new(&mut self.stream).poll_shutdown(context),
        }
    }
}
