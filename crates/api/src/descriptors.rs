//! How a node divides its file descriptors.
//!
//! Callers together get half. The other half is for the ledger's files, the other replicas and the
//! operator's recoveries, so no number of callers can make a write to the log fail.

use rustix::process::{Resource, getrlimit};

/// Room for every mirror and bank to reconnect at once.
const MOST_HANDSHAKES: usize = 2048;
const MOST_UNLISTED: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct Budget {
    /// Sockets whose TLS handshake is not done.
    pub handshakes: usize,
    /// Connections with no key, or one that this node does not know.
    pub unlisted: usize,
    /// Connections of banks, mirrors and the operator's HTTPS.
    pub listed: usize,
    /// Each takes four descriptors of the node's own half.
    pub https_threads: usize,
}

impl Budget {
    /// By the limit that holds now, which can be changed while a node runs.
    pub fn now() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let limit = usize::try_from(limit).unwrap_or(usize::MAX);
        let handshakes = (limit / 8).clamp(2, MOST_HANDSHAKES);
        let unlisted = (limit / 16).clamp(2, MOST_UNLISTED);
        Self {
            handshakes,
            unlisted,
            listed: (limit / 2).saturating_sub(handshakes + unlisted).max(2),
            https_threads: (limit / 64).max(1),
        }
    }
}
