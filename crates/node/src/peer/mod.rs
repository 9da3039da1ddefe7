//! Node-to-node connections: streams to a pinned key, and calls multiplexed over them.

mod addresses;
mod dial;
mod frames;
mod race;
mod serve;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use kedge_books::Member;
use kedge_store::FileSource;
use tokio::io::{AsyncRead, AsyncWrite};

pub use addresses::AddressBook;
pub use dial::{CallError, Dialer, Pending};
pub use frames::decode;
pub use race::Race;
pub use serve::{Limits, serve, turn_away};

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// An authenticated, ordered byte stream between two nodes.
pub type Stream = Box<dyn Duplex>;

/// The way to other nodes: TLS in a real node, memory in a simulation.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Connects to `peer.url`, and fails unless the other end holds `peer.key`.
    async fn connect(&self, peer: &Member) -> io::Result<Stream>;

    /// A direct way to a peer's files. Without one they are read by calls, which block a thread;
    /// a single-threaded simulation has none to spare.
    fn source(&self, _peer: &Member) -> Option<Arc<dyn FileSource>> {
        None
    }
}
