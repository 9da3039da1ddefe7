//! Segment files: the Raft log while they are open, and the ledger's history once sealed.
//!
//! An open segment is a [`Head`] followed by entries. Sealing appends sections that are derived
//! from them, each in a frame of its own, and gives the file a name that states its range. Where
//! segments begin and end follows from the log alone, so every replica seals the same bytes.

pub mod bounds;
mod builder;
mod head;
pub mod ids;
mod index;
pub(crate) mod manifest;
mod name;
mod sealed;
mod shared_vec;
mod summary;

pub use builder::{OpenPart, SegmentBuilder};
pub use head::Head;
pub(crate) use head::Position;
pub use index::{SegmentIndex, Stripe, Stripes};
pub use kedge_books::TILE;
pub use manifest::Manifest;
pub use name::{Prefix, SegmentFile, SegmentName};
pub use sealed::{Parts, Sealed};
pub use summary::{EvidenceLeaf, Offsets, Summary};
