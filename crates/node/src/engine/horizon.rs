//! Makes a time final before a read is answered for it.
//!
//! Without this: a block is dated 17:59:59.990 and commits at 18:00:00.030; a statement up to 18:00
//! is made in between; and its payments are on neither that statement nor the next.
//!
//! A committed transaction of that time or later settles it, since times never decrease. For want of
//! one, the leader records a leaf that changes nothing. So a final time is kept wherever the log is:
//! by keepers and the archive, and in the checkpoint of the bank that was told.

use std::time::Duration;

use kedge_books::{Change, Request};
use kedge_protocol::{Confirm, Confirmed, Horizon, Refusal, Removals};
use kedge_trust::Time;
use tokio::time::{Instant, sleep};

use super::Engine;
use crate::host::Host;

/// A time that is no further ahead is waited for, since the caller's clock is not the ledger's.
const SOON: Duration = Duration::from_secs(1);
/// How long a payment is given to settle the time, which costs nothing.
const PAYMENT_TIMEOUT: Duration = Duration::from_millis(20);
/// How long the clocks are given to reach a time that may have passed.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(3);
/// An order that is dated so much earlier still has nearly all its life.
const NEAR_MILLIS: u64 = 60_000;
const LEADER_TIMEOUT: Duration = Duration::from_secs(10);

impl Engine {
    /// [`Engine::catch_up`], for a read of what came before `time`.
    pub async fn catch_up_to(&self, time: Time) -> Result<Horizon, Refusal> {
        let point = if self.is_leading() {
            self.confirm_to(Some(time)).await?
        } else {
            let call = Confirm(Some(time));
            let asked = self.ask_leader(call, Host::forwarding_connection, LEADER_TIMEOUT);
            asked.await.map_err(|_| Refusal::no_leader())?
        };
        self.reach(point).await?;
        point.horizon.ok_or_else(Refusal::no_leader)
    }

    /// [`Engine::confirm`], with a horizon that has reached `time` unless that is still to come.
    pub async fn confirm_to(&self, time: Option<Time>) -> Result<Confirmed, Refusal> {
        let horizon = match time {
            Some(time) => Some(Box::pin(self.settle(time)).await?),
            None => None,
        };
        let entry = self.confirm().await?;
        let end = self.core.log.window.read().end_at(entry);
        Ok(Confirmed {
            entry,
            horizon,
            seqno: end.map(|end| end.seqno),
        })
    }

    /// Gives a horizon short of `time` only if that is more than [`SOON`] ahead of the clocks.
    ///
    /// Without this: the followers' answers come late, so their clocks seem not to have reached 18:00;
    /// a page until 18:00 is taken for a feed's, and holds what there is so far; and the bank, which
    /// asked after 18:00, takes it for final.
    async fn settle(&self, time: Time) -> Result<Horizon, Refusal> {
        if self.core.clocks().is_none() {
            // The answers carry readings.
            self.confirm().await?;
        }
        let unknown = || {
            Refusal::catching_up(format!(
                "the leader has heard too few clocks that agree to tell whether {time} has passed; \
                 try again"
            ))
        };
        let ahead_of =
            |now: Time| Duration::from_millis(time.millis().saturating_sub(now.millis()));
        let is_to_come = ahead_of(self.core.latest_time().ok_or_else(unknown)?) > SOON;
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        loop {
            let horizon = self.horizon().await.ok_or_else(unknown)?;
            if time <= horizon.settled || is_to_come {
                return Ok(horizon);
            }
            if ahead_of(horizon.now) >= deadline.saturating_duration_since(Instant::now()) {
                return Err(unknown());
            }
            sleep(ahead_of(horizon.now) + PAYMENT_TIMEOUT).await;
            let horizon = self.horizon().await.ok_or_else(unknown)?;
            if horizon.settled < time && time <= horizon.now {
                self.record_passing(time).await?;
            }
        }
    }

    /// Has the keepers hold a block near `now`, by which an order has just expired. Its author signs by a
    /// time ahead of his clock only once they do.
    pub(super) async fn settle_expiry(&self, now: Time) {
        let near = now.millis().saturating_sub(NEAR_MILLIS);
        let _the_refusal_stands = self.record_passing(Time::from_millis(near)).await;
    }

    /// Records that `time` has passed. A late answer may yet have the leaf dated before it.
    async fn record_passing(&self, time: Time) -> Result<(), Refusal> {
        let leaf = Request::Changes(vec![Change::TimePassed]);
        let _turn = self.core.stamps.settling.lock().await;
        if self.view(|view| view.time()).await < time {
            let recorded = self
                .propose(self.core.host.setup.key, leaf, None, Removals::Forced)
                .await;
            recorded.map_err(|_| Refusal::no_leader())?;
        }
        Ok(())
    }

    /// `None` until a majority of the clocks have been heard.
    ///
    /// Without this: a new leader has heard no clock; it takes the last payment's time for now; and
    /// a bank is told, as a final answer, that half an hour ago is still to come.
    async fn horizon(&self) -> Option<Horizon> {
        let last = self.view(|view| view.time()).await;
        Some(Horizon {
            now: (self.core.clocks()?.choose(last)).min(self.core.latest_for_keepers()?.max(last)),
            settled: last,
        })
    }
}
