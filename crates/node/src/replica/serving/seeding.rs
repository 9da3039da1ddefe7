//! A running replica, as the source of its mirrors' snapshots and blocks.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use kedge_api::feed::{ReplicaStatus, Snapshot, SnapshotState, Source};
use kedge_api::query::{Answer, Query};
use kedge_books::{Block, FullTerms, Past, Principal};
use kedge_protocol::Refusal;
use kedge_rules::clearance::Clearance;
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_trust::{Checkpoint, Seqno, leaf};

use crate::replica::Running;

/// How many bytes of old blocks are read for a mirror at a time.
const BLOCKS_BYTES: usize = 4 << 20;
/// The books of a ledger that has closed stay locked for ever.
const BOOKS_WAIT: Duration = Duration::from_secs(1);

impl Running {
    /// A snapshot from this disk, with a receipt that needs no sidecar.
    fn verified_snapshot(&self, name: &str, terms: &FullTerms) -> Option<Snapshot> {
        let core = &self.engine.core;
        let (disk, signer) = (&*core.host.setup.disk, core.signer()?);
        let (file, anchor) = (
            SnapshotFile::read(disk, name).ok()?,
            signer.key.anchor(signer.ledger, signer.epoch),
        );
        let history = self.maintenance.history();
        // The file may be forged, and mirrors would then wait for the next cut. They check all the same.
        let receipt = match history.receipt(leaf::seqno(file.receipt.leaf())?, signer) {
            Ok(own) => own?,
            Err(_) => file.receipt,
        };
        let evidence = receipt.verify(&anchor, None).ok()?.evidence()?;
        let past = self.engine.seal_progress.borrow().past.clone();
        let state = match past.filter(|past| past.outline().digest() == evidence.state) {
            Some(past) => SnapshotState::Past(past),
            None => {
                let loaded = snapshot::load_sharing(&[disk], &file.packing, &evidence, terms);
                SnapshotState::Whole(loaded.ok()?.into())
            }
        };
        Some(Snapshot { receipt, state })
    }
}

#[async_trait]
impl Source for Running {
    fn replica_status(&self) -> Option<ReplicaStatus> {
        let core = &self.engine.core;
        Some(ReplicaStatus {
            signer: core.signer()?.clone(),
            directory: core.directory.load_full(),
            recovered_at: core.chain.links().last().map(|link| link.claims().last),
            leading: self.engine.is_leading(),
            strained: matches!(core.clearance(), Clearance::Vouched(_)),
        })
    }

    async fn terms(&self) -> FullTerms {
        let machine = tokio::time::timeout(BOOKS_WAIT, self.engine.core.ledger.machine.read());
        let terms = machine.await.map(|it| it.executor.state().terms());
        terms.unwrap_or_default()
    }

    fn load_snapshot(&self, terms: &FullTerms) -> Option<Snapshot> {
        let listed = snapshot::list(&*self.engine.core.host.setup.disk).ok()?;
        listed
            .iter()
            .rev()
            .find_map(|listed| self.verified_snapshot(&listed.name, terms))
    }

    async fn balances_at(&self, past: Arc<Past>, chunk: u32) -> Option<Bytes> {
        self.engine.core.ledger.balances_at(past, chunk).await
    }

    fn blocks_from(&self, seqno: Seqno) -> Option<Vec<Block>> {
        let history = self.maintenance.history();
        let mut blocks = history.blocks_from(seqno, BLOCKS_BYTES).ok()?;
        blocks.retain(|block| block.count > 0);
        Some(blocks).filter(|blocks| !blocks.is_empty())
    }

    async fn confirm(&self) -> Result<Checkpoint, Refusal> {
        if !self.is_awake().await {
            return Err(Refusal::no_leader());
        }
        self.engine.catch_up().await?;
        let machine = self.engine.core.ledger.machine.read().await;
        Ok(Checkpoint::of(machine.executor.committed().frontier()))
    }

    async fn query(&self, caller: Principal, query: Query) -> Result<Answer, Refusal> {
        if !self.is_awake().await {
            return Err(Refusal::no_leader());
        }
        self.answer(caller, query, async { Ok(()) }).await
    }
}
