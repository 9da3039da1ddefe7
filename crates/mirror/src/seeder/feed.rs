//! Turning a replica's committed blocks into signed runs.

use std::time::Duration;

use kedge_books::Block;
use kedge_tasks::offload;
use kedge_trust::Seqno;

use super::Visit;
use crate::relay::{Gone, RUN_BYTES, Run, Span, Supply, runs_of};

/// Blocks are gathered for this long. Every mirror pays a signature check and a few packets for
/// each run, whatever its size.
const GATHER: Duration = Duration::from_millis(4);
/// How far before a recovery's end a mirror may go on from its books: 17 s of a full load.
const BEFORE_A_RECOVERY: u64 = 1 << 19;

impl Visit {
    /// A mirror that was let in at a hole in the history would be dropped, and come back for ever.
    pub(super) async fn can_feed(&self, after: Seqno) -> bool {
        let in_memory = self.seeder.relay.borrow().read(after, 0).is_ok();
        in_memory || self.blocks_after(after).await.is_ok()
    }

    /// Whether a mirror may follow on from `seqno`. From further back, a snapshot is cheaper.
    fn reaches_back_to(&self, seqno: Seqno) -> bool {
        let recovered_at = self
            .source
            .replica_status()
            .and_then(|now| now.recovered_at);
        let reach = recovered_at
            .filter(|last| last.0 <= seqno.0.saturating_add(BEFORE_A_RECOVERY))
            .map_or(seqno, |last| last.max(seqno));
        // A recovery empties the backlog, and short segments soon take the floor past its start.
        let in_memory = self.seeder.relay.borrow().read(reach, 0).is_ok();
        in_memory || self.seeder.stock.floor().is_none_or(|floor| floor <= reach)
    }

    async fn blocks_after(&self, seqno: Seqno) -> Result<Vec<Block>, Gone> {
        let recent = self.seeder.relay.borrow().read(seqno, RUN_BYTES);
        if recent.is_ok() || !self.reaches_back_to(seqno) {
            return recent;
        }
        let source = self.source.clone();
        let Some(blocks) = offload(move || source.blocks_from(seqno.next())).await else {
            // A replica that has only just started has yet to commit its open segment again.
            return if self.seeder.relay.borrow().backlog.is_none() {
                Ok(Vec::new())
            } else {
                Err(Gone)
            };
        };
        Ok(blocks)
    }
}

impl Supply for Visit {
    async fn runs_after(&self, seqno: Seqno) -> Result<Vec<Run>, Gone> {
        let mut blocks = self.blocks_after(seqno).await?;
        if (1..RUN_BYTES).contains(&blocks.iter().map(Span::bytes).sum()) {
            tokio::time::sleep(GATHER).await;
            blocks = self.blocks_after(seqno).await?;
        }
        if blocks.is_empty() {
            return Ok(Vec::new());
        }
        let replica = self.while_admitted().ok_or(Gone)?;
        Ok(offload(move || runs_of(&blocks, &replica.signer)).await)
    }
}
