//! Node-to-node connections: streams to a pinned key, and calls multiplexed over them.

mod addresses;
mod dial;
mod drill;
mod frames;
mod race;
mod serve;
pub mod tls;

use std::io;

use async_trait::async_trait;
use kedge_books::Member;
use tokio::io::{AsyncRead, AsyncWrite};

pub use addresses::AddressBook;
pub use dial::{CallError, Dialer, Pending};
pub use drill::{DrillNetwork, is_for_drill};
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

    /// Connects to `peer.url`, whatever key is there now. It is for answers that prove themselves.
    async fn connect_to_anyone_at(&self, peer: &Member) -> io::Result<Stream> {
        self.connect(peer).await
    }

    /// Has `peer` answer an encoded call on this very thread, if the network works that way. Reading
    /// a peer's files blocks a thread, and a simulation has only one.
    fn call_in_place(
        &self,
        _peer: &Member,
        _call: &dyn Fn() -> Vec<u8>,
    ) -> Option<io::Result<Vec<u8>>> {
        None
    }
}
