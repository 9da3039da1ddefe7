//! A socket that reports how a long request gets on, since the node says nothing until it has all.
//!
//! A write that goes through at once shows nothing, since buffers take that for a dead node too. One
//! that had to wait shows that the other end has taken earlier bytes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::pulse::Pulse;

pub(crate) struct Uplink {
    socket: TcpStream,
    pulse: Arc<Pulse>,
    waits_since: Option<Instant>,
}

impl Uplink {
    pub(crate) fn new(socket: TcpStream, pulse: Arc<Pulse>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        // Otherwise the kernel takes megabytes at once, and pings wait behind them.
        #[cfg(target_os = "linux")]
        let _unsupported = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(32 << 10);
        Ok(Self {
            socket,
            pulse,
            waits_since: None,
        })
    }
}

impl AsyncRead for Uplink {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl AsyncWrite for Uplink {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(context, bytes)?;
        if written.is_pending() {
            self.waits_since.get_or_insert_with(Instant::now);
        } else if let Some(since) = self.waits_since.take() {
            self.pulse.drained(since.elapsed());
        }
        written.map(Ok)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
