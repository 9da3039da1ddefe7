//! Keeps a machine that has never served from obeying an operator's key that has been revoked.
//!
//! It has no ledger, and knows only the keys that it was prepared with. So it keeps asking the service
//! about those, and notes the answer for the disaster in which nobody is left to ask.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kedge_node_follow::no_operators;
use kedge_store::{read_note, write_note};
use kedge_tasks::offload;
use tokio::time::sleep;

use super::Host;

const NOTE: &str = "revoked-operators";
const ASK_EVERY: Duration = Duration::from_secs(1);

impl Host {
    /// Root's word outranks the service's.
    fn goes_by_prepared_keys(&self) -> bool {
        let is_roots = self.setup.hold || self.setup.is_drill() || self.operators.is_overruled();
        self.operators.noted().is_none() && !is_roots
    }

    /// Damage reads as no note, as an emptied disk does. Blocks.
    pub(super) fn recall_disowned(&self) {
        if self.goes_by_prepared_keys()
            && let Ok(Some(noted)) = read_note(&*self.setup.disk, NOTE)
        {
            self.operators.disown(&noted);
        }
    }

    /// Returns once a ledger has named the operators.
    pub async fn ask_after_operators(self: &Arc<Self>) {
        let setup = &self.setup;
        let others = setup.other_operators.iter().copied();
        let prepared = BTreeSet::from_iter(others.chain([setup.operator]));
        for peer in setup.peers.iter().cycle() {
            sleep(ASK_EVERY).await;
            if !self.goes_by_prepared_keys() {
                return;
            }
            let answer = no_operators(&setup.network, peer.clone(), &prepared).await;
            if let Some(keys) = answer.filter(|keys| self.operators.disown(keys)) {
                let host = self.clone();
                offload(move || match write_note(&*host.setup.disk, NOTE, &keys) {
                    Ok(()) => {
                        tracing::info!("keys that are no operators' any more: {}", keys.len())
                    }
                    Err(why) => host.alarm(format!("cannot note the revoked operators: {why}")),
                })
                .await;
            }
        }
    }
}
