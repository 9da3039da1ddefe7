//! Asks the keepers what time the ledger has, once it has refused an order that this clock dated.
//!
//! [`LedgerTime`] decides what follows from their word.

use std::time::{Duration, Instant, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_trust::{KeeperList, Order, RosterEntry, Time};
use kedge_wire::{LedgerTime, Status, from_json};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::route::parse;
use crate::transport::Transport;

/// For so long their word dates orders. It does not run on meanwhile, since the ledger's time may not.
const GOOD_FOR: Duration = Duration::from_secs(5 * 60);
const LONGEST_WAIT: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct HeldDate {
    /// What came of the last question, and when that was asked.
    word: Mutex<Option<(Option<LedgerTime>, Instant)>>,
    asking: tokio::sync::Mutex<()>,
}

impl HeldDate {
    pub(super) fn get(&self) -> Option<LedgerTime> {
        let (word, asked) = (*self.word.lock())?;
        word.filter(|_| asked.elapsed() < GOOD_FOR)
    }
}

impl Transport {
    /// Has the keepers confirm the time that a replica has `told`, in answer to an attempt that `began` then.
    /// Calls that are refused together share a question.
    pub(super) async fn confirm_date(&self, told: Time, began: Instant, limit: Duration) {
        let confirming = async {
            let _turn = self.date.asking.lock().await;
            if (*self.date.word.lock()).is_some_and(|(_, asked)| asked > began) {
                return;
            }
            let (asked, mut word) = (Instant::now(), None);
            if let Some(list) = self.trust.keepers() {
                let _may_be_late = timeout(LONGEST_WAIT, self.hear(&list, told, &mut word)).await;
            }
            *self.date.word.lock() = Some((word, asked));
        };
        let _may_be_late = timeout(limit, confirming).await;
    }

    /// Returns once `word` is near the time that was `told`, or every keeper has answered.
    async fn hear(&self, list: &KeeperList, told: Time, word: &mut Option<LedgerTime>) {
        let insist = async |keeper| loop {
            match timeout(CALL_TIMEOUT, self.time_at(list, keeper)).await {
                Ok(Some(said)) => return said,
                _ => sleep(PAUSE).await,
            }
        };
        let mut asked = FuturesUnordered::from_iter(list.keepers.iter().map(insist));
        let mut said = Vec::new();
        while let Some(one) = asked.next().await {
            said.push(one);
            let by_most = LedgerTime::by_most(list.keepers.len(), &said);
            *word = by_most.map(|it| it.for_orders(told, SystemTime::now().into()));
            if word.is_some_and(|it| it.time.millis() + Order::EARLIEST >= told.millis()) {
                return;
            }
        }
    }

    async fn time_at(&self, list: &KeeperList, keeper: &RosterEntry) -> Option<LedgerTime> {
        let node = &self.link(&parse(&keeper.url).ok()?).await.ok()?.connection;
        (node.key() == Some(keeper.key)).then_some(())?;
        let status: Status = from_json(&node.ask("/v1/status", None).await.ok()?.body).ok()?;
        (status.ledger_time).filter(|_| status.fingerprint == list.identity)
    }
}
