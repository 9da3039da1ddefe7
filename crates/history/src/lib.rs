//! Reads of old transactions ([`History`]), and the upkeep of their files ([`Maintenance`]).
//!
//! All calls block.

mod copy;
mod error;
mod maintenance;
mod view;

pub use error::Error;
pub use maintenance::{Maintenance, MaintenanceOutcome, MaintenanceStatus, Share};
pub use view::{History, Page, Vetted};
