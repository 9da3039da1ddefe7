//! Keeps the host's list of peers in step with the committed directory.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_rules::clearance::Clearance;
use kedge_rules::rights::Committed;
use kedge_store::{read_note, write_note};
use kedge_tasks::offload;

use super::Engine;
use crate::host::{Host, StoredPeers};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The note of where some mirrors were.
const MIRRORS: &str = "mirrors";
const MIRRORS_NOTED: usize = 32;

impl Host {
    /// For a replica that was handed a later certificate, and so has no directory. If the service went
    /// on on new machines, only a mirror can tell it what was lost. They are hints, so damage reads as
    /// none. Blocks.
    pub fn noted_mirrors(&self) -> Vec<Member> {
        let noted = read_note(&*self.setup.disk, MIRRORS);
        noted.ok().flatten().unwrap_or_default()
    }
}

impl Engine {
    pub fn committed_replicas(&self) -> (Committed, Vec<Member>) {
        // In this order, the directory is never older than its seqno says.
        let applied = *self.core.applied.borrow();
        let members: Vec<_> = self.core.directory.load().replicas().cloned().collect();
        let replicas = members.iter().map(|member| member.key).collect();
        (
            Committed {
                entry: applied.entry,
                seqno: applied.seqno,
                replicas,
            },
            members,
        )
    }

    /// Returns what must be stored, if the replicas have changed.
    pub fn follow_directory(&self) -> Option<StoredPeers> {
        let (own, members) = self.committed_replicas();
        self.core.host.peers.lock().follow(
            &own,
            members,
            (
                self.core.ledger.head.key,
                self.core.signer().map(|signer| &*signer.key),
            ),
        )
    }
}

pub async fn run(engine: Arc<Engine>) {
    let vault = engine.core.host.setup.vault.clone();
    let reading = vault.clone();
    let mut noted = offload(move || reading.contacts()).await;
    let mut mirrors = Vec::new();
    loop {
        let directory = engine.core.directory.load_full();
        if !directory.mirrors().take(MIRRORS_NOTED).eq(&mirrors) {
            mirrors = Vec::from_iter(directory.mirrors().take(MIRRORS_NOTED).cloned());
            let (host, mirrors) = (engine.core.host.clone(), mirrors.clone());
            let storing = offload(move || {
                if let Err(why) = write_note(&*host.setup.disk, MIRRORS, &mirrors) {
                    host.alarm(format!("cannot note where the mirrors are: {why}"));
                }
            });
            let _ = engine.writing.spawn(storing).await;
        }
        let contacts = Vec::from_iter(directory.log_holders().cloned());
        if contacts != noted && engine.core.clearance() == Clearance::Cleared {
            noted.clone_from(&contacts);
            let vault = vault.clone();
            let storing = offload(move || vault.put_contacts(&contacts));
            if let Ok(Err(why)) = engine.writing.spawn(storing).await {
                engine
                    .core
                    .host
                    .alarm(format!("cannot note where the other nodes are: {why}"));
            }
        }
        if let Some(peers) = engine.follow_directory() {
            let host = engine.core.host.clone();
            let storing = offload(move || {
                let stored = host.durable_state.update(|state| state.peers = Some(peers));
                stored.unwrap_or_else(|cause| host.fail(cause));
            });
            let _ = engine.writing.spawn(storing).await;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
