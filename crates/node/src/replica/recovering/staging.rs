//! The [early restore](super::prefetch) of a recovery through keepers, from a keeper's log.
//!
//! Invariant: nothing is written, and nothing that the replica is doing is stopped. The recovery
//! treats that log as it does a replica's own: it must lead to the chosen end, by root.

use std::sync::Arc;

use kedge_books::Member;
use kedge_protocol::steps::{Stage, Tried};
use kedge_protocol::{Choices, Refusal};
use kedge_restore::verify_blocks;
use kedge_store::{FileSource, Tail};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Code, Fingerprint};

use super::prefetch::{EarlyRestore, Others};
use crate::replica::{Replica, serving::files};

impl Replica {
    /// Returns once the state at the start of the keepers' log is in memory.
    pub(crate) async fn stage(self: Arc<Self>, step: Stage) -> Result<Tried, Refusal> {
        let anchor = Anchor::from_pem(step.anchor.as_bytes())?;
        if self.running().is_some() {
            return Err(busy());
        }
        let reading = self.keepers_log(&anchor, &step.keepers);
        let sources = (&step.keepers[..], &step.restorers[..]);
        let early = (self.stage_log(&anchor, reading, &step.choices, sources)).await?;
        early.tried().await
    }

    /// Begins the early restore for the log that is `reading`, with the key of its holder, or joins the
    /// one that is under way. It shares the fetching from `peers` and the archive with `relays`.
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
        let cancelled = self.stopping.child_token();
        // The others may have their logs sooner, and ask for this machine's share.
        let relay = self.relay((peers, relays), &cancelled);
        // In one order, so that all choose the same snapshot. The archive may be silent, so it is last.
        let mut peers = Vec::from_iter(peers.iter().filter(|it| it.key != self.host.setup.key));
        peers.sort_by_key(|it| (relays.contains(it), it.key));
        let peers = peers
            .iter()
            .map(|peer| files::of_peer(&self.host, peer, &cancelled));
        let others = Others {
            sources: peers.chain(self.host.archive_source()).collect(),
            relay,
            cancelled,
        };
        let fetches = others.sources.iter().filter_map(|it| it.as_fetch());
        fetches.chain(others.relay.clone()).for_each(|it| it.warm());
        let (holder, log) = reading.await?;
        if ballot() != before {
            return Err(busy());
        }
        self.early_restore.lock().take_if(|early| early.is_spent());
        let early = (self.restore_early((anchor, &log), choices, others)).ok_or_else(busy)?;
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
