//! Limits how many reads of history each caller has under way.
//!
//! Such a read takes a thread, and may take a disk, for milliseconds. Without a limit, one bank
//! that polls hard would take every core from the payments.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Principal;
use kedge_protocol::Refusal;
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
        turn.ok()
            .and_then(Result::ok)
            .ok_or_else(Refusal::overloaded)
    }
}
