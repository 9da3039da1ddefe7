//! Gets the log that a recovery has chosen, from whoever has it, and restores it from files.

use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::Refusal;
use kedge_protocol::steps::LogEnd;
use kedge_protocol::{FetchEntries, Prepare};
use kedge_restore::{Finished, Options, Sources, furthest, verify_blocks};
use kedge_store::{FileSource, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code};

use super::job::SupervisorJob;
use super::supply::{Chosen, Supply};
use super::{Replica, files};

/// Starts from the replica's own log if it can, and from a peer's if that proves false.
pub async fn restore(
    replica: &Arc<Replica>,
    anchor: Anchor,
    step: Prepare,
    job: &SupervisorJob,
) -> Result<Finished, Refusal> {
    let own = from_own_log(replica, &anchor, &step).await;
    let restored = restore_from(replica, anchor.clone(), own.clone(), step.clone(), job).await;
    let Some(own) = own.filter(|_| restored.is_err()) else {
        return restored;
    };
    let signer = anchor.clone();
    let Err(falsehood) = offload(move || verify_blocks(&signer, &own)).await else {
        return restored;
    };
    replica
        .host
        .alarm(format!("{falsehood}; asking the other replicas"));
    restore_from(replica, anchor, None, step, job).await
}

async fn restore_from(
    replica: &Arc<Replica>,
    anchor: Anchor,
    own: Option<Tail>,
    step: Prepare,
    job: &SupervisorJob,
) -> Result<Finished, Refusal> {
    let (host, log) = (replica.host.clone(), step.log);
    let is_peer = |source: &&Member| source.key != host.setup.key;
    let peers = step.sources.iter().filter(is_peer);
    let import = replica.import.lock().clone();
    let mut supply = Supply {
        near: host.own_sources().into_iter().chain(import).collect(),
        peers: (peers.map(|peer| files::of_peer(&replica.host, peer, &job.cancelled))).collect(),
        archive: replica.shared_archive(&step.sources, &job.cancelled),
        needs_peer: false,
        keep_on: host.setup.disk.clone(),
    };
    let options = Options {
        progress: job.progress.clone(),
        workers: replica.workers(&step.sources),
        ..step.choices.into_options()
    };
    offload(move || {
        let find_with = |peer: Option<&Arc<dyn FileSource>>| match log {
            LogEnd::Entry(..) => read_log(&**peer?, &anchor, log),
            LogEnd::Signed(..) => {
                let sources = supply.near.iter().chain(peer).cloned().collect();
                let found = furthest(&Sources { sources }, &anchor).ok()?;
                (LogEnd::Signed(found.signed.term, found.signed.end.seqno) == log)
                    .then_some(found.tail)
            }
        };
        let near = own.or_else(|| find_with(None));
        let needs_peer = near.is_none();
        let tail = near.or_else(|| supply.peers.iter().map(Some).find_map(find_with));
        let tail = tail.ok_or_else(|| {
            let (name, holder) = (&host.setup.name, &step.holder.name);
            Refusal::new(
                Code::Interrupted,
                format!("{name} cannot read the log of {holder}"),
            )
        })?;
        supply.needs_peer = needs_peer;
        let chosen = Chosen {
            tail,
            holder: step.holder,
            shared: step.shared,
        };
        supply.finish(&host, &anchor, chosen, &options)
    })
    .await
}

/// The replica's own log, cut or extended to end where the chosen one does.
///
/// After a crash under load the logs differ by a few entries. Those are all that cross the network,
/// where the holder's open segment may be tens of megabytes.
async fn from_own_log(replica: &Arc<Replica>, anchor: &Anchor, step: &Prepare) -> Option<Tail> {
    let LogEnd::Entry(last, _) = step.log else {
        return None;
    };
    let (reader, own_anchor) = (replica.clone(), anchor.clone());
    let mut tail = offload(move || reader.read_log(&own_anchor)).await.ok()?;
    if tail.last_id() < last {
        let identity = anchor.fingerprint();
        let open = &tail.segments[tail.segments.len() - 1];
        let wanted = FetchEntries::beyond(open.head.previous, &open.entries);
        let fetching = replica.fetch_entries(&identity, &step.holder, wanted);
        tail.extend(fetching.await?);
    } else {
        tail.truncate_after(last?);
    }
    ends_in(&tail, anchor, step.log).then_some(tail)
}

fn ends_in(tail: &Tail, anchor: &Anchor, log: LogEnd) -> bool {
    tail.head().key == anchor.key() && LogEnd::Entry(tail.last_id(), tail.last_seqno()) == log
}

/// A source's copy of the chosen log, unless it has another or a false one.
fn read_log(source: &dyn FileSource, anchor: &Anchor, log: LogEnd) -> Option<Tail> {
    let mut tail = Tail::read(source, &anchor.fingerprint()).ok()??;
    tail.damage = None;
    (ends_in(&tail, anchor, log) && verify_blocks(anchor, &tail).is_ok()).then_some(tail)
}
