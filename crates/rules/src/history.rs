//! When a replica that serves may also say that it is `open`.
//!
//! Operators replace the next disks once the last ones say so. Without this rule: three disks are
//! emptied and say `open` with only a snapshot; so do three more; the seventh is emptied, and with it
//! goes the last copy of most payments. Voting and serving never wait for it.

pub use kedge_history::{Arrival, Coverage};

pub fn may_say_open(arrival: Arrival, coverage: Coverage) -> bool {
    // With all there is, no other disk has what it lacks, so none is kept for that.
    arrival == Arrival::Whole || coverage != Coverage::Partial
}
