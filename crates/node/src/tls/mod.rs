//! TLS for a node's one port, and for its connections to other nodes.
//!
//! Callers and peers are known by their keys, which the ledger lists. A certificate is only the
//! envelope that carries a key, so nothing here reads its dates, names or issuer: a handshake
//! proves that the other side holds a key, and the caller of this module decides what that key
//! may do.

mod acceptor;
mod handshakes;
mod key;
mod network;
mod socket;
mod verify;

pub(crate) use acceptor::{Accepted, Acceptor};
pub use key::{KeyError, NodeKey};
pub use network::{TlsNetwork, host_and_port};
pub(crate) use socket::Socket;

/// The ALPN name that selects the node-to-node protocol rather than HTTPS.
const PEER_PROTOCOL: &[u8] = b"kedge-peer/1";
