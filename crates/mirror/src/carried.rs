//! Keeping a mirror's books across a recovery, so that a whole fleet need not fetch a snapshot.
//!
//! Invariant: books are carried only if the new identity has proved that its history holds their
//! very size and root. The same history executes to the same state, whoever signed it.

use std::sync::Arc;
use std::time::Duration;

use kedge_books::Executor;
use kedge_follow::Successor;
use kedge_trust::Seqno;
use parking_lot::RwLock;
use tokio::time::sleep;

use super::Mirror;

/// How far before a recovery's end a mirror may have stopped: half a second of a full load.
const MARGIN: u64 = 1 << 14;
/// How long mirrors keep that much of the feed, for those that rejoin a little later.
pub(super) const MARGIN_LIFETIME: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const POLLS: usize = 100;

pub(super) struct Carried {
    pub executor: Executor,
    /// Where its feed begins.
    pub from: Seqno,
}

/// Where every mirror's feed begins after a recovery that kept `last`. Mirrors stopped at different
/// seqnos, and with a common start each can feed any other.
pub(super) fn rejoin_from(last: Seqno) -> Seqno {
    Seqno(last.0.saturating_sub(MARGIN))
}

impl Mirror {
    /// Stops the mirror, and gives its books if they can go on under `successor`.
    pub(super) async fn hand_on(&self, successor: &Successor) -> Option<Carried> {
        let executor = self.books.applied().map(|applied| applied.executor);
        self.stop();
        let from = rejoin_from(successor.lineage.links.last()?.claims().last);
        let executor = self.once_unshared(executor?).await?;
        let own = executor.committed().checkpoint()?;
        (Some(own) == successor.seen && own.seqno >= from).then_some(Carried { executor, from })
    }

    /// Waits for the last block and the last read under the old identity.
    async fn once_unshared(&self, mut executor: Arc<RwLock<Executor>>) -> Option<Executor> {
        for _ in 0..POLLS {
            self.books.close();
            match Arc::try_unwrap(executor) {
                Ok(executor) => return Some(executor.into_inner()),
                Err(shared) => executor = shared,
            }
            sleep(POLL_INTERVAL).await;
        }
        None
    }
}
