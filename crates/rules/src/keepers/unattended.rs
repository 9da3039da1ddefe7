//! The decisions of a recovery that starts by itself.
//!
//! Such a recovery fences, chooses and records as an operator's does, so it loses nothing whenever it
//! starts. The rules here say only when it may start, and who gets the next service key. What its
//! opening may change is in [`Opening::check_automatic`](crate::opening::Opening::check_automatic).
//!
//! Invariants: the first automatic fence on an identity follows fresh reports of silence from a
//! majority of keepers. No two clocks are compared: each time is a [`Duration`](std::time::Duration)
//! since any instant that one process has fixed.

mod reports;
mod rivals;
mod seats;
#[cfg(test)]
mod tests;
mod vigil;

pub use reports::{
    CHALLENGE_LIFE, Challenges, Hearing, OVERLAP, Reported, Unauthorised, authorise,
};
pub use rivals::{RUN_PATIENCE, backoff, may_outbid};
pub use seats::{Candidate, FEWEST_SEATS, may_be_seated, seats};
pub use vigil::{
    CALM, Lull, REOPENING, Recurrences, UNOPENED, Vigil, is_planned_stop, refutes_planned_stop,
};

pub use super::ending::Fenced;
