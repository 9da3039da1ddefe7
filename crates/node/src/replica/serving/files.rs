//! Replicas read each other's segments and snapshots as just another source.

mod pace;

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_protocol::Connection;
use kedge_protocol::files::PeerFiles;
pub use kedge_protocol::files::{answer, if_shared, is_shared};
use kedge_store::FileSource;
use tokio_util::sync::CancellationToken;

use self::pace::Pace;
use crate::host::Host;

/// One of several mirrors is passed over once it has stalled for this long.
const MIRROR_IDLE: Duration = Duration::from_secs(1);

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

/// A mirror's files. Unless the reader `is_patient`, it is given up on soon, for others may do.
pub fn of_mirror(
    host: &Host,
    mirror: &Member,
    cancelled: &CancellationToken,
    is_patient: bool,
) -> Arc<dyn FileSource> {
    let overdue = cancelled.child_token();
    let pace = Pace::watch(host.setup.network.clone(), overdue.clone(), is_patient);
    let mut files = PeerFiles::new(Connection::new(pace.clone(), mirror.clone()), &overdue);
    files.calls = pace.calls();
    if !is_patient {
        files.idle_timeout = MIRROR_IDLE;
    }
    Arc::new(files)
}
