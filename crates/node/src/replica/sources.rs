//! Where a replica gets the entries and the files that a recovery's chosen log needs.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use kedge_local::{EntrySource, Goal, Supply};
use kedge_protocol::{Connection, FetchEntries, Prepare, Refusal, Request};
use kedge_restore::{Finished, Options};
use kedge_store::{Entry, FileSource, Tail};
use kedge_trust::{Anchor, Fingerprint};

use super::job::SupervisorJob;
use super::{Replica, files};

const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Another node's log of one identity.
struct PeerLog(Arc<Connection>, Fingerprint);

#[async_trait]
impl EntrySource for PeerLog {
    async fn entries(&self, wanted: FetchEntries) -> Option<Vec<Entry>> {
        self.0
            .ask(&wanted.under(self.1), FETCH_TIMEOUT)
            .await
            .ok()?
    }
}

impl Replica {
    /// Ends the anchor's epoch where `step` says. `own` is this replica's log, if it is whole.
    pub(super) async fn end_epoch(
        self: &Arc<Self>,
        anchor: Anchor,
        own: Option<Tail>,
        step: Prepare,
        job: &SupervisorJob,
    ) -> Result<Finished, Refusal> {
        let host = &self.host;
        let peers = (step.sources.iter()).filter(|source| source.key != host.setup.key);
        let holder = (step.holder.key != host.setup.key).then(|| {
            let log = PeerLog(host.connection(&step.holder), anchor.fingerprint());
            Arc::new(log) as Arc<dyn EntrySource>
        });
        let disk: Arc<dyn FileSource> = host.setup.disk.clone();
        let import = self.import.lock().clone();
        let supply = Supply {
            own: [disk].into_iter().chain(import).collect(),
            archive: host.archive_source(),
            archive_reader: self.shared_archive(&step.sources, &job.cancelled),
            peers: (peers.map(|peer| files::of_peer(host, peer, &job.cancelled))).collect(),
            needs_peer: false,
            keep_on: host.setup.disk.clone(),
        };
        let choices = step.choices;
        let goal = Goal {
            floor: self.approved_floor(&anchor.fingerprint()),
            anchor,
            end: step.log,
            holder: step.holder.name,
            shared: step.shared,
            from_files: choices.from_files
                || choices.full_replay
                || choices.snapshot.is_some()
                || !choices.receipts.is_empty(),
            options: Options {
                progress: job.progress.clone(),
                workers: self.workers(&step.sources),
                ..choices.into_options()
            },
        };
        let sources = (holder.as_slice(), supply);
        self.ledger.end_epoch(goal, own, sources).await
    }
}
