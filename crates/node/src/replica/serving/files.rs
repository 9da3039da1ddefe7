//! Replicas read each other's segments and snapshots as just another source.

use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::files::PeerFiles;
pub use kedge_protocol::files::{answer, is_shared};
use kedge_protocol::{Connection, FileCall, Reply};
use kedge_rules::rights::FileReader;
use kedge_store::FileSource;
use kedge_tasks::{offload, pool::Pool};
use tokio_util::sync::CancellationToken;

use crate::host::Host;

/// A peer's files, over a connection of their own. Reads fail once `cancelled`.
pub fn of_peer(host: &Host, peer: &Member, cancelled: &CancellationToken) -> Arc<dyn FileSource> {
    files_over(
        Connection::new(host.setup.network.clone(), peer.clone()),
        cancelled,
    )
}

/// Answers another node's call for the files of `source`.
pub async fn serve(reader: FileReader, source: Arc<dyn FileSource>, call: FileCall) -> Reply {
    let is_bulk = call.is_bulk();
    let work = move || answer(reader, &*source, call);
    match is_bulk {
        true => Pool::Serving.run(work).await,
        false => offload(work).await,
    }
}

/// The files of the node at the other end of `connection`.
pub fn files_over(connection: Connection, cancelled: &CancellationToken) -> Arc<dyn FileSource> {
    Arc::new(PeerFiles::new(connection, cancelled))
}
