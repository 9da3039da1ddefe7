//! Fills a hole in the replica's own log from another's, so that its disk goes on counting.
//!
//! Without this: the power fails under three replicas, and one log has a hole. A roll call needs all
//! three disks, so the service stays closed although the other two hold every entry in that hole.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_protocol::Refusal;
use kedge_store::{Hole, Tail};
use kedge_tasks::offload;
use kedge_trust::Anchor;
use tokio::time::timeout;

use crate::replica::job::SupervisorJob;
use crate::replica::{Replica, serving::files};

/// Silent replicas are asked again at the next try.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

pub enum Mending {
    Filled,
    /// No replica that answers has the entries.
    Waiting,
    NoHole,
}

pub async fn fill_hole(
    replica: &Replica,
    anchor: &Anchor,
    job: &SupervisorJob,
) -> Result<Mending, Refusal> {
    let (host, identity) = (&replica.host, anchor.fingerprint());
    let disk = host.setup.disk.clone();
    let find = move || {
        let own = Tail::read(&*disk, &identity).ok()??;
        let damage = own.damage.clone()?;
        Some(Arc::new((Hole::at(&*disk, &damage)?, own, damage)))
    };
    let counts = host.durable_state.get().counts_for.contains(&identity);
    let Some(found) = offload(find).await.filter(|_| counts) else {
        return Ok(Mending::NoHole);
    };
    host.alarm(format!("this replica's log is damaged: {}", found.2));
    let ended = job.cancelled.child_token();
    let _stop_reading = ended.clone().drop_guard();
    let read = |peer| {
        let peer = files::of_peer(host, &peer, &ended);
        timeout(READ_TIMEOUT, offload(move || Tail::read(&*peer, &identity)))
    };
    let mut logs = FuturesUnordered::from_iter(replica.contacts().into_iter().map(read));
    while let Some(log) = logs.next().await {
        let Ok(Ok(Some(other))) = log else { continue };
        let (disk, found) = (host.setup.disk.clone(), found.clone());
        if offload(move || found.0.fill(&*disk, &found.1, &other)).await? {
            tracing::info!("filled the hole in this replica's log from another's");
            return Ok(Mending::Filled);
        }
    }
    Ok(Mending::Waiting)
}
