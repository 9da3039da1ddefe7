//! Finds the transaction that used a payment id, or proves that none did.
//!
//! ```text
//! the open segment --> a table in memory --------------------------.
//! each sealed segment's list --> a run --8 to 1--> larger runs --> a match --> the transaction
//! ```
//!
//! Invariant: an id is called unused only if every part of the ledger that could hold it was searched
//! in bytes whose hash is known. Whatever is missing, damaged or unread makes the look-up fail.
//!
//! A node that lacks runs asks a keeper that has them.
//!
//! `journal/designs/ids.md` has the design, and `docs/formats/ids.md` the files.

mod copies;
mod cover;
mod files;
mod filter;
mod follow;
mod index;
mod jobs;
mod judges;
mod keepers;
mod merge;
mod part;
mod race;
mod run;
mod scrub;
mod search;
mod upkeep;
mod upload;

pub use copies::{Unheld, first_unheld, is_recorded_file, is_sound_file};
pub use cover::{Cover, Shelf};
pub use files::Files;
pub use index::Ids;
pub use search::{Found, Sought};
pub use upkeep::Upkeep;
