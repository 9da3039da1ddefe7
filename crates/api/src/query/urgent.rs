//! Answers what a bank must know before it can pay, without waiting for a silent archive.
//!
//! Without this: S3 stops answering; one desk asks for a proof from a segment that only S3 has; that
//! read holds its bank's turn for a minute; and none of the bank's new connections can be checked.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Principal;
use kedge_protocol::Refusal;
use kedge_tasks::offload;
use kedge_trust::Code;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Answer, HistoryQuery, Ledger, only_bank};

const LEAST_PATIENCE: Duration = Duration::from_secs(1);
const MOST_PATIENCE: Duration = Duration::from_secs(10);
/// While this many reads are overdue, no further one is begun.
const MOST_OVERDUE: usize = 2;

/// How a node's urgent reads from beyond its own disk have fared.
#[derive(Default)]
pub struct FarReads(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// Each overdue read holds a clone.
    overdue: Arc<()>,
    /// How long the last read took that came to an end, or zero if it failed. A source that is only
    /// slow is thus waited for the next time.
    last: Duration,
}

/// An answer, and whether all that it needed could be read.
type Attempt = (Result<Answer, Refusal>, bool);

impl Ledger {
    /// The node's own disk is waited for however long it takes, since a client goes on without a
    /// proof that cannot be read.
    pub(super) async fn answer_urgently(
        self,
        caller: Principal,
        query: HistoryQuery,
    ) -> Result<Answer, Refusal> {
        let attempt = |ledger: Ledger| {
            let (caller, query) = (caller.clone(), query.clone());
            offload(move || ledger.attempt(&caller, &query))
        };
        let history = self.history.on_own_disk();
        let (near, is_whole) = attempt(Self {
            history,
            ..self.clone()
        })
        .await;
        if is_whole {
            return near;
        }
        let far_reads = self.far_reads.clone();
        far_reads.wait_for(attempt(self)).await.unwrap_or(near)
    }

    fn attempt(&self, caller: &Principal, query: &HistoryQuery) -> Attempt {
        let HistoryQuery::Checkpoint(from) = query else {
            return match self.recoveries(only_bank(caller).unwrap_or_default()) {
                Ok((answer, is_whole)) => (Ok(answer), is_whole),
                Err(refusal) => (Err(refusal), false),
            };
        };
        let answer = self.checkpoint(*from);
        let is_unread = answer.as_ref().is_err_and(|it| it.is(Code::HistoryUnread));
        (answer, !is_unread)
    }
}

impl FarReads {
    /// `None` if `read` is overdue. It then goes on alone.
    async fn wait_for(
        self: Arc<Self>,
        read: impl Future<Output = Attempt> + Send + 'static,
    ) -> Option<Result<Answer, Refusal>> {
        let patience = {
            let record = self.0.lock();
            let has_room = Arc::strong_count(&record.overdue) <= MOST_OVERDUE;
            has_room.then(|| (2 * record.last).clamp(LEAST_PATIENCE, MOST_PATIENCE))?
        };
        let watched = tokio::spawn(async move {
            let (began, mut read) = (Instant::now(), Box::pin(read));
            let (answer, is_whole) = match timeout(patience, &mut read).await {
                Ok(attempt) => attempt,
                Err(_) => {
                    let _overdue = self.0.lock().overdue.clone();
                    read.await
                }
            };
            self.0.lock().last = began.elapsed() * u32::from(is_whole);
            answer
        });
        timeout(patience, watched).await.ok()?.ok()
    }
}
