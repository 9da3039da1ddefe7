//! The one reader of sealed segments: from a trusted [`Tree`] and a seqno to a [`ProvenSegment`], in
//! a logarithmic number of reads, and from there to verified transactions.
//!
//! ```text
//! Tree ──segment(seqno)──► ProvenSegment ──► blocks, excerpt, delta, file
//!   └────walk(after)─────► ProvenSegment, ProvenSegment, …
//! ```
//!
//! - No source is trusted. Names, pointers, offsets and indexes are hints, and whatever they lead
//!   to is hashed up to the tree before it is returned.
//! - Any fault in a copy leads to the next copy, and is reported as a [`Fault`]. With no good copy
//!   left, a summary or an index is rebuilt from the transactions.
//! - A source is asked only once those before it have failed, and listed only if no pointer helps.
//!
//! All calls block.

mod body;
mod bracket;
mod check;
mod copy;
mod descend;
mod description;
mod error;
mod excerpt;
mod foresee;
mod freed;
mod in_flight;
mod links;
mod meter;
mod names;
mod prefetch;
mod reader;
mod rebuild;
mod remains;
mod search;
mod segment;
mod slices;
mod spread;
mod tree;
mod walk;

pub use body::WholeFile;
pub use check::{Flaw, require};
pub use copy::{SegmentCopy, place};
pub use error::Error;
pub use excerpt::Excerpt;
pub use freed::FREED;
pub use meter::Meter;
pub use names::segment_names;
pub use prefetch::{Window, Windows, is_all_in_memory, prefetch, read_all, sources_are_in_memory};
pub use reader::{Fault, Reader};
pub use segment::ProvenSegment;
pub use spread::{LONGEST_RANGE, Patience, Spread, Together};
pub use tree::Tree;
pub use walk::{Gap, Walk};
