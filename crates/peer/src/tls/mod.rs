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
pub use socket::Socket;
pub use usable::usable_key;

/// How the ALPN names begin that select the node-to-node protocol rather than HTTPS.
const PEER_PROTOCOL: &str = "kedge-peer/";
/// The versions of that protocol that this program speaks. A handshake offers them all and settles
/// on the newest that both sides have, so programs whose ranges overlap can serve together.
const PEER_VERSIONS: std::ops::RangeInclusive<u8> = 2..=2;

/// The ALPN name of each version, newest first.
fn peer_protocols() -> Vec<Vec<u8>> {
    let name = |version| format!("{PEER_PROTOCOL}{version}").into_bytes();
    PEER_VERSIONS.rev().map(name).collect()
}
