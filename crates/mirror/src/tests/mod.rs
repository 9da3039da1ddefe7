//! Whole fleets in memory, on virtual time.

mod fleet;
mod ledger;
mod liars;
mod network;
mod reads;
mod storms;
mod witness;

use std::time::Duration;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}
