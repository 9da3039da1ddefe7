//! The TCP connection under TLS.

use std::io;

use tokio::io::BufReader;
use tokio::net::TcpStream;

/// rustls asks for a few KiB at a time, which would be dozens of system calls for one block.
const READ_BYTES: usize = 64 << 10;

pub(crate) type Socket = BufReader<TcpStream>;

pub(super) fn prepare(socket: TcpStream) -> io::Result<Socket> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BYTES, socket))
}
