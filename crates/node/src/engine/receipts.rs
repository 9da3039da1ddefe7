//! Gives each snapshot the receipt for its evidence. The ledger has no key to sign one with.

use std::sync::Arc;

use kedge_api::feed::Snapshot;
use kedge_local::Inclusion;

use super::Engine;

pub async fn run(engine: Arc<Engine>) -> Option<()> {
    let (core, mut progress) = (&engine.core, engine.seal_progress.clone());
    loop {
        let waiting = progress.wait_for(|progress| progress.unpublished.is_some());
        let Inclusion { tree, leaf, path } = waiting.await.ok()?.unpublished.clone()?;
        let receipt = core.signer.receipt(tree.seqno, tree.root, &leaf, path);
        if let Some(state) = core.ledger.publish(receipt.clone()).await {
            core.subscriber.published(Snapshot { receipt, state });
        }
    }
}
