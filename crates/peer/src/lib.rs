//! Node-to-node connections: streams to a pinned key, and calls multiplexed over them.

mod addresses;
mod ahead;
mod dial;
mod drill;
mod frames;
mod race;
mod serve;
pub mod tls;
mod version;

use std::io;

use async_trait::async_trait;
use kedge_books::Member;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, DuplexStream};

pub use addresses::AddressBook;
pub use ahead::DialAhead;
pub use dial::{CallError, Dialer, Pending};
pub use drill::{DrillNetwork, is_for_drill};
pub use frames::decode;
pub use race::Race;
pub use serve::{Limits, serve, turn_away};
pub use version::Version;

pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {
    /// What its two ends have agreed to speak.
    fn version(&self) -> Version;
}

/// Both its ends are in this program.
impl Duplex for DuplexStream {
    fn version(&self) -> Version {
        Version::NEWEST
    }
}

impl Duplex for BufReader<Stream> {
    fn version(&self) -> Version {
        self.get_ref().version()
    }
}

impl<F: FnMut(&[u8]) + Send> Duplex for tokio_util::io::InspectReader<Stream, F> {
    fn version(&self) -> Version {
        self.get_ref().version()
    }
}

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
