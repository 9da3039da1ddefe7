//! Limits how many costly reads each caller has under way.
//!
//! All such reads share one budget of processor time. Without a limit, one bank that polls hard
//! would take all of it from the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Principal;
use kedge_history::budget::give_way;
use kedge_protocol::Refusal;
use kedge_tasks::in_background;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const FOR_A_BANK: usize = 2;
const FOR_THE_WHOLE_LEDGER: usize = 8;
const LONGEST_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Turns(Mutex<HashMap<Principal, Arc<Semaphore>>>);

impl Turns {
    pub(super) async fn wait(&self, caller: &Principal) -> Result<OwnedSemaphorePermit, Refusal> {
        let at_once = match caller {
            Principal::Operator | Principal::Auditor => FOR_THE_WHOLE_LEDGER,
            _ => FOR_A_BANK,
        };
        let new = || Arc::new(Semaphore::new(at_once));
        let turns = self
            .0
            .lock()
            .entry(caller.clone())
            .or_insert_with(new)
            .clone();
        let turn = tokio::time::timeout(LONGEST_WAIT, turns.acquire_owned()).await;
        // A listing never waits, so its turn would be free again before the next one asked. Thousands
        // would then run back to back, ahead of every payment on this thread.
        tokio::task::yield_now().await;
        turn.ok()
            .and_then(Result::ok)
            .ok_or_else(Refusal::overloaded)
    }
}

/// Runs blocking work at a low priority, and gives its result once the budget has paid for it.
pub(super) async fn under_budget<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    in_background(|| (work(), give_way()).0).await
}
