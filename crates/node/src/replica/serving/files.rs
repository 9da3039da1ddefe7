//! Replicas read each other's segments and snapshots as just another source.

use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::Connection;
use kedge_protocol::files::PeerFiles;
pub use kedge_protocol::files::{answer, if_shared, is_shared};
use kedge_store::FileSource;
use tokio_util::sync::CancellationToken;

use crate::host::Host;

/// A peer's files, over a connection of their own. Reads fail once `cancelled`.
pub fn of_peer(host: &Host, peer: &Member, cancelled: &CancellationToken) -> Arc<dyn FileSource> {
    files_over(
        Connection::new(host.setup.network.clone(), peer.clone()),
        cancelled,
    )
}

/// The files of the node at the other end of `connection`.
pub fn files_over(connection: Connection, cancelled: &CancellationToken) -> Arc<dyn FileSource> {
    Arc::new(PeerFiles::new(connection, cancelled))
}
