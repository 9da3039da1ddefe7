//! TLS for a node's one port, and for its connections to other nodes.
//!
//! Callers and peers are known by their keys, which the ledger lists. A certificate is only the
//! envelope that carries a key, so nothing here reads its dates, names or issuer: a handshake
//! proves that the other side holds a key, and the caller of this module decides what that key
//! may do.

mod acceptor;
mod key;
mod network;
mod socket;
mod usable;
mod verify;

pub use acceptor::{Accepted, Acceptor};
pub use key::{KeyError, NodeKey};
pub use network::{TlsNetwork, host_and_port, is_host};
pub use socket::{Socket, end_if_unread_for};
pub use usable::usable_key;

use crate::{Duplex, Version};

/// How the ALPN names begin that select the node-to-node protocol rather than HTTPS.
const PEER_PROTOCOL: &str = "kedge-peer/";

/// The ALPN name of each version, newest first. A handshake settles on the first that both have.
fn peer_protocols() -> Vec<Vec<u8>> {
    Version::ALL.map(protocol_name).into()
}

fn protocol_name(version: Version) -> Vec<u8> {
    format!("{PEER_PROTOCOL}{}", version as u8).into_bytes()
}

fn agreed(connection: &rustls::CommonState) -> Option<Version> {
    let name = connection.alpn_protocol()?;
    (Version::ALL.into_iter()).find(|version| protocol_name(*version) == name)
}

impl Duplex for tokio_rustls::client::TlsStream<Socket> {
    fn version(&self) -> Version {
        agreed(self.get_ref().1).expect("the dialer has checked that")
    }
}

impl Duplex for tokio_rustls::server::TlsStream<Socket> {
    fn version(&self) -> Version {
        agreed(self.get_ref().1).expect("a peer's handshake fails without one")
    }
}
