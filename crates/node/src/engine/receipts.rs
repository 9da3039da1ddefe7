//! Gives each snapshot the receipt for its evidence. The ledger has no key to sign one with.

use std::sync::Arc;
use std::time::Duration;

use kedge_api::feed::{Snapshot, SnapshotState};
use kedge_protocol::Inclusion;
use kedge_trust::Receipt;
use tokio::time::sleep;

use super::Engine;

const RETRY: Duration = Duration::from_millis(100);

pub async fn run(engine: Arc<Engine>) -> Option<()> {
    let (core, mut progress) = (&engine.core, engine.seal_progress.clone());
    loop {
        let waiting = progress.wait_for(|progress| progress.unpublished.is_some());
        let inclusion = waiting.await.ok()?.unpublished.clone()?;
        let Some(receipt) = sign(&engine, inclusion).await else {
            sleep(RETRY).await;
            continue;
        };
        if let Some(past) = core.ledger.publish(receipt.clone()).await {
            let state = SnapshotState::Past(past);
            core.subscriber.published(Snapshot { receipt, state });
        }
    }
}

async fn sign(engine: &Engine, inclusion: Inclusion) -> Option<Receipt> {
    if let Some(signer) = engine.core.signer() {
        let Inclusion { tree, leaf, path } = inclusion;
        return Some(signer.receipt(tree.seqno, tree.root, &leaf, path));
    }
    let receipt = Receipt::from_bytes(&engine.ask_replicas(inclusion.clone()).await?).ok()?;
    let is_proved = receipt.verify_with_chain(&engine.core.chain, &[]).is_ok();
    (is_proved && receipt.leaf() == inclusion.leaf).then_some(receipt)
}
