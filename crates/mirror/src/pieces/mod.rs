//! Spreading a snapshot through the fleet, as a swarm.
//!
//! A piece is checked against a verified outline before it is used, stored or passed on. A mirror
//! serves what it has from its first piece on.

mod cache;
mod fetch;
mod held_snapshot;
mod link;
mod picker;
mod serve;
mod stock;

pub use cache::Cache;
pub use fetch::{Fetched, Swarm, Unavailable};
pub use held_snapshot::{HeldSnapshot, Verified, proven_evidence};
pub use picker::PieceNumber;
pub use serve::{Gate, Ungated, serve};
pub use stock::Stock;
