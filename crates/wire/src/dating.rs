//! By what time an author may date an order when the ledger's is far from his clock.
//!
//! Invariants:
//! - No order is dated beyond the author's clock unless most keepers have a block of that time.
//! - An id that could be forgotten, and would then pay again, is signed only by the author's clock.

#[cfg(test)]
mod model;

use kedge_trust::{Order, Time, majority};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How many milliseconds the orders of Kedge's clients last. An intruder can leave the ledger's time ten
/// minutes ahead, and an order must outlast that.
pub const ORDER_LIFE: u64 = 30 * 60_000;

/// The ledger's time, as a node knows it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LedgerTime {
    /// On the leader, what a transaction would get now. On a keeper, what the last one has.
    #[schema(value_type = String, format = DateTime)]
    pub time: Time,
    /// Whether no id has been forgotten, and `forget_ids_after` is not set.
    pub keeps_ids: bool,
}

impl LedgerTime {
    /// What a majority of the `listed` keepers bear out, of whom these have `said` something.
    pub fn by_most(listed: usize, said: &[Self]) -> Option<Self> {
        let mut times = Vec::from_iter(said.iter().map(|it| it.time));
        times.sort_unstable();
        let needed = majority(listed);
        Some(Self {
            time: times[times.len().checked_sub(needed)?],
            keeps_ids: said.iter().filter(|it| it.keeps_ids).count() >= needed,
        })
    }

    /// Cuts the keepers' word down to the date for an order, after a replica has `told` the time.
    ///
    /// An intruder says that it is next year, and keeps the order that he gets for then.
    #[must_use]
    pub fn for_orders(self, told: Time, clock: Time) -> Self {
        let time = told.min(self.time.max(clock));
        Self { time, ..self }
    }

    /// Whether it may date an order. `has_undated_ids` says whether that pays or cancels under an id
    /// which is no UUIDv7.
    ///
    /// An intruder holds the time back for as long as ids are remembered, books a payment that is dated
    /// so, and loses the reply. He lets the time catch up. The id is forgotten, and the retry pays again.
    pub fn may_date(self, has_undated_ids: bool) -> bool {
        self.keeps_ids || !has_undated_ids
    }
}

/// Whether a ledger whose time is `now` takes a client's order of that `date`.
pub fn suits(now: Time, date: Time) -> bool {
    let good = date.millis().saturating_sub(Order::EARLIEST)..=date.millis() + ORDER_LIFE;
    good.contains(&now.millis())
}
