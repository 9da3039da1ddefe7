//! The TCP connection under TLS.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

/// The most that a caller may send before its handshake is done. TLS keeps all of it in memory.
pub(super) const HANDSHAKE_BYTES: usize = 32 << 10;
/// rustls asks for a few KiB at a time, which would be dozens of system calls for one block.
const READ_BYTES: usize = 64 << 10;
/// A machine that loses power closes nothing, and only the kernel's probes end its idle connections.
const PROBE_INTERVAL: Duration = Duration::from_secs(15);

pub struct Socket {
    tcp: TcpStream,
    reading: Reading,
}

enum Reading {
    Handshake { bytes_left: usize },
    Direct,
    Buffered(BytesMut),
}

impl Socket {
    /// A socket whose handshake is about to begin.
    pub(super) fn new(tcp: TcpStream) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&tcp, true)?;
        sockopt::set_tcp_keepidle(&tcp, PROBE_INTERVAL)?;
        sockopt::set_tcp_keepintvl(&tcp, PROBE_INTERVAL)?;
        let reading = Reading::Handshake {
            bytes_left: HANDSHAKE_BYTES,
        };
        Ok(Self { tcp, reading })
    }

    pub(super) fn end_handshake(&mut self) {
        self.reading = Reading::Direct;
    }

    pub fn end_if_unread_for(&self, patience: Duration) -> io::Result<()> {
        end_if_unread_for(&self.tcp, patience)
    }

    /// Spends memory to save system calls, for a connection that will carry much.
    pub fn read_ahead(&mut self) {
        self.reading = Reading::Buffered(BytesMut::new());
    }

    /// Has the current thread watch a socket that another thread accepted.
    pub fn adopt(&mut self) -> io::Result<()> {
        self.tcp = TcpStream::from_std(self.tcp.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

/// Has the kernel end the connection once the other end has taken nothing that it is sent for so
/// long. Only the kernel can tell that from a reader that is slow.
pub fn end_if_unread_for(tcp: &TcpStream, patience: Duration) -> io::Result<()> {
    Ok(sockopt::set_tcp_user_timeout(
        tcp,
        patience.as_millis() as u32,
    )?)
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { tcp, reading } = self.get_mut();
        let tcp = Pin::new(tcp);
        match reading {
            Reading::Direct => return tcp.poll_read(context, into),
            Reading::Handshake { bytes_left: 0 } => {
                return Poll::Ready(Err(io::Error::other("the handshake is too long")));
            }
            Reading::Handshake { bytes_left } => {
                let room = into.remaining();
                ready!(tcp.poll_read(context, into))?;
                *bytes_left = bytes_left.saturating_sub(room - into.remaining());
            }
            Reading::Buffered(ahead) => {
                if ahead.is_empty() {
                    ahead.reserve(READ_BYTES);
                    ready!(poll_read_buf(tcp, context, ahead))?;
                }
                let count = ahead.len().min(into.remaining());
                into.put_slice(&ahead[..count]);
                ahead.advance(count);
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.tcp).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.tcp.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}
