//! A running replica, as the source of its mirrors' snapshots and blocks.

use std::ops::RangeInclusive;

use async_trait::async_trait;
use kedge_api::feed::{ReplicaStatus, Snapshot, Source};
use kedge_api::query::{Answer, Query};
use kedge_books::Principal;
use kedge_protocol::Refusal;
use kedge_rules::clearance::Clearance;
use kedge_store::snapshot::{self, SnapshotFile};
use kedge_store::{Entry, Head, Manifest};
use kedge_trust::{Checkpoint, Evidence, Seqno, leaf};

use super::Running;

/// How many bytes of old blocks are read for a mirror at a time.
const BLOCKS_BYTES: usize = 4 << 20;

impl Running {
    /// A snapshot from this disk, with a receipt that needs no sidecar.
    fn verified_snapshot(&self, name: &str) -> Option<Snapshot> {
        let core = &self.engine.core;
        let (disk, signer) = (&*core.host.setup.disk, core.signer()?);
        let (file, anchor) = (
            SnapshotFile::read(disk, name).ok()?,
            signer.key.anchor(signer.ledger, signer.epoch),
        );
        let receipt = match file.receipt.verify(&anchor, None) {
            Ok(_) => file.receipt,
            Err(_) => self
                .maintenance
                .history()
                .receipt(leaf::seqno(file.receipt.leaf())?, signer)
                .ok()??,
        };
        let evidence = receipt.verify(&anchor, None).ok()?.evidence()?;
        Some(Snapshot {
            state: snapshot::load(&[disk], &file.packing, &evidence).ok()?,
            receipt,
        })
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

    fn load_snapshot(&self) -> Option<Snapshot> {
        let listed = snapshot::list(&*self.engine.core.host.setup.disk).ok()?;
        listed
            .iter()
            .rev()
            .find_map(|listed| self.verified_snapshot(&listed.name))
    }

    fn entries_from(&self, seqno: Seqno) -> Option<(Head, Vec<Entry>)> {
        let history = self.maintenance.history();
        history.entries_from(seqno, BLOCKS_BYTES).ok()?
    }

    fn manifest(&self, evidence: &Evidence) -> Option<Manifest> {
        self.maintenance.history().manifest(evidence).ok()?
    }

    fn archived(&self) -> Option<RangeInclusive<Seqno>> {
        self.engine.core.host.setup.archive.as_ref()?;
        let archived = self.maintenance.status().archived.unwrap_or_default();
        Some(archived.runs().last().unwrap_or(Seqno(1)..=Seqno(0)))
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
        self.answer(caller, query).await
    }
}
