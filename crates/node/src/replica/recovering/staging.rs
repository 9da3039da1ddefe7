//! The [early restore](super::prefetch) of a recovery through keepers, from a keeper's log.
//!
//! Invariant: nothing is written, and nothing that the replica is doing is stopped. The recovery
//! treats that log as it does a replica's own: it must lead to the chosen end, by root.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use kedge_books::Member;
use kedge_protocol::steps::Stage;
use kedge_protocol::{Choices, Refusal};
use kedge_restore::verify_blocks;
use kedge_store::{FileSource, LEDGER, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::prefetch::EarlyRestore;
use crate::replica::{Replica, serving::files};

/// An archive that takes longer to answer is read only where the keepers fail.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(1);

impl Replica {
    /// Returns once the state at the start of the keepers' log is in memory.
    pub(crate) async fn stage(self: Arc<Self>, step: Stage) -> Result<(), Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        if self.running().is_some() {
            return Err(busy());
        }
        let reading = self.keepers_log(&anchor, &step.keepers);
        let sources = (&step.keepers[..], &step.restorers[..]);
        let early = (self.stage_log(&anchor, reading, &step.choices, sources)).await?;
        early.until_ready().await
    }

    /// Begins the early restore for the log that is `reading`, with the key of its holder, or joins the
    /// one that is under way. It reads the files of `peers`, and shares the archive's with `relays`.
    pub(super) async fn stage_log(
        &self,
        anchor: &Anchor,
        reading: impl Future<Output = Result<(Fingerprint, Tail), Refusal>>,
        choices: &Choices,
        (peers, relays): (&[Member], &[Member]),
    ) -> Result<Arc<EarlyRestore>, Refusal> {
        let ballot = || {
            let fences = &self.host.durable_state.get().fences;
            fences.get(&anchor.fingerprint()).map(|fence| fence.ballot)
        };
        let before = ballot();
        let (read, has_archive) = join(reading, self.archive_answers()).await;
        let (holder, log) = read?;
        // What comes from the archive need not be copied to this disk before the service opens, and
        // costs the keepers of a running service nothing.
        let sources = |cancelled: &CancellationToken| {
            let peers = peers.iter().filter(|it| it.key != self.host.setup.key);
            let peers = peers.map(|peer| files::of_peer(&self.host, peer, cancelled));
            let archive = self.shared_archive(relays, cancelled);
            match has_archive {
                true => archive.into_iter().chain(peers).collect(),
                false => peers.chain(archive).collect(),
            }
        };
        if ballot() != before {
            return Err(busy());
        }
        self.early_restore.lock().take_if(|early| early.is_spent());
        let early = (self.restore_early((anchor, &log), choices, sources)).ok_or_else(busy)?;
        *early.kept_log.lock() = Some((holder, log));
        Ok(early)
    }

    /// The first of their logs that verifies, and whose it is.
    async fn keepers_log(
        &self,
        anchor: &Anchor,
        keepers: &[Member],
    ) -> Result<(Fingerprint, Tail), Refusal> {
        for keeper in keepers {
            let files = files::of_peer(&self.host, keeper, &self.stopping);
            let anchor = anchor.clone();
            if let Some(log) = offload(move || verified_log(&*files, &anchor)).await {
                return Ok((keeper.key, log));
            }
        }
        let message = "it cannot read any keeper's log";
        Err(Refusal::new(Code::LogUnavailable, message))
    }

    async fn archive_answers(&self) -> bool {
        let Some(archive) = self.host.archive_source() else {
            return false;
        };
        let listing = offload(move || archive.list_after(LEDGER, "", 1));
        matches!(timeout(ARCHIVE_TIMEOUT, listing).await, Ok(Ok(_)))
    }
}

fn busy() -> Refusal {
    Refusal::new(Code::Interrupted, "it has begun to recover or to serve")
}

/// Blocks.
pub(super) fn verified_log(files: &dyn FileSource, anchor: &Anchor) -> Option<Tail> {
    let mut log = Tail::read(files, &anchor.fingerprint()).ok()??;
    // A running keeper may be half-way through an append.
    log.damage = None;
    verify_blocks(anchor, &log).is_ok().then_some(log)
}
