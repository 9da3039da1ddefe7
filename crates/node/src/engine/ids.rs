//! A leader's part in payment ids: it looks them up before it queues a request, and records the roots
//! of its runs.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::{Finding, Reply, Request};
use kedge_ids::Ids;
use kedge_protocol::{Acknowledgement, Refusal};
use kedge_trust::Seqno;
use tokio::time::sleep;

use super::Engine;
use super::sequencer::Sender;

/// Only the first look can be slow: a later one covers just what was committed meanwhile.
const MOST_LOOKS: usize = 5;
/// A leaf has room for more than this many roots.
const ROOTS_AT_ONCE: usize = 256;
const RETRY: Duration = Duration::from_millis(250);

impl Engine {
    /// [`Self::propose`] for a request that has ids.
    pub(super) async fn propose_with_ids(
        &self,
        sender: Sender,
        request: Request,
    ) -> Result<Acknowledgement, Refusal> {
        let (mut lookup, mut at_least) = (None, Seqno(0));
        for look in 0..=MOST_LOOKS {
            let mut request = request.clone();
            // An open hold is in the state, so most decisions need no look-up at all.
            if look > 0 || !matches!(request, Request::Decisions(_)) {
                let lookup = match &mut lookup {
                    Some(begun) => begun,
                    none => none.insert(Arc::new(Ids::begin(&request).await)),
                };
                (self.core.ledger.ids)
                    .extend(Arc::make_mut(lookup), at_least)
                    .await?;
                if look == 0 && self.has_judges() {
                    self.core.ledger.ids.check_judges(lookup).await?;
                }
                request = request.looked_up(lookup.clone());
            }
            let done = self.apply(sender, request).await?;
            match done.reply {
                Reply::LookAgain(through) => at_least = through,
                _ => return Ok(done),
            }
        }
        Err(Refusal::overloaded())
    }

    /// Whether its blocks wait for keepers.
    fn has_judges(&self) -> bool {
        let core = &self.core;
        !core.chain.is_drill() && core.directory.load().keeper_list(&core.identity).is_some()
    }

    /// Whether the leader may need a disk for `request`, judging by this replica's equal runs. It then
    /// shares its call with no other, since a call's answers all leave together.
    pub(super) fn may_be_slow(&self, request: &Request) -> bool {
        request.has_ids() && !self.core.ledger.ids.is_quick(&request.lookup())
    }
}

pub async fn run(engine: Arc<Engine>) {
    let core = &engine.core;
    // A drill has no keepers, though its directory names the service's.
    let named = || {
        let directory = core.directory.load();
        Vec::from_iter((directory.keepers().filter(|_| !core.chain.is_drill())).cloned())
    };
    let asking = (core.ledger.ids).consult(core.host.setup.network.clone(), core.identity, named);
    tokio::join!(biased; asking, record_roots(&engine), watch_keepers(&engine));
}

async fn watch_keepers(engine: &Engine) {
    loop {
        engine
            .until_leader(|leader| leader == Some(engine.core.host.id))
            .await;
        engine.core.ledger.ids.try_keepers().await;
        sleep(RETRY).await;
    }
}

/// Has the ledger vouch for each new run, so that a node on an empty disk can fetch it.
async fn record_roots(engine: &Engine) {
    let mut recorded = Seqno(0);
    loop {
        engine
            .until_leader(|leader| leader == Some(engine.core.host.id))
            .await;
        let applied = engine.core.applied.borrow().seqno;
        let mut roots = engine
            .core
            .ledger
            .ids
            .unvouched(recorded.max(applied))
            .await;
        roots.truncate(ROOTS_AT_ONCE);
        // Keepers sign only runs that they have, and they may have merged some of these already.
        let at_once = engine.vouchers().map_or(ROOTS_AT_ONCE, |_| 1);
        let mut is_stuck = false;
        for roots in roots.chunks(at_once) {
            match engine.record_finding(Finding::IdRuns(roots.into())).await {
                Some(end) => recorded = end,
                None => is_stuck = true,
            }
        }
        if is_stuck {
            sleep(RETRY).await;
        }
    }
}
