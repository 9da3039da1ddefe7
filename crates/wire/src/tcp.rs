//! Reaching a host by its name, whichever of its addresses is alive.

mod names;

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::timeout;

pub use self::names::look_up;

/// How long an address has before the next is tried beside it: the least that RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(100);
/// How long a request's body may stand still, or lag behind the slowest link.
pub const BODY_PATIENCE: Duration = Duration::from_secs(30);

/// How long so many bytes may take. What is slower counts as silent, so a trickle holds nobody for ever.
pub fn time_to_cross(bytes: usize) -> Duration {
    const LEAST_BYTES_A_SECOND: f64 = 4096.0;
    Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_A_SECOND)
}

/// How much longer to wait for more of a body, of which so many `bytes` have come in `elapsed`.
pub fn body_time_left(elapsed: Duration, bytes: usize) -> Duration {
    BODY_PATIENCE.saturating_sub(elapsed.saturating_sub(time_to_cross(bytes)))
}

/// Connects to the first address of `host` that answers. A dark one says nothing for minutes, so
/// trying them strictly in turn would never reach the next.
pub async fn connect(host: &str, port: u16) -> io::Result<TcpStream> {
    let addresses = names::addresses(host).await?.into_iter();
    connect_to_any(addresses.map(|address| (address, port).into())).await
}

async fn connect_to_any(mut addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let mut attempts = FuturesUnordered::new();
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        match timeout(HEAD_START, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_still_trying) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_dark_or_closed_address_hides_no_live_one() {
        // Once its queue is full, a listener that accepts nothing ignores every caller.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let stuck = socket.listen(1).unwrap();
        let (dark, mut queued) = (stuck.local_addr().unwrap(), Vec::new());
        while let Ok(stream) = timeout(Duration::from_millis(300), TcpStream::connect(dark)).await {
            queued.push(stream.unwrap());
        }
        let unused = TcpSocket::new_v4().unwrap();
        unused.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (closed, live) = (unused.local_addr().unwrap(), listener.local_addr().unwrap());

        let connecting = connect_to_any([dark, closed, live].into_iter());
        let stream = timeout(Duration::from_secs(30), connecting).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), live);
        assert!(connect_to_any([closed].into_iter()).await.is_err());
    }
}
