//! Segment files: the Raft log while they are open, and the ledger's history once sealed.
//!
//! An open segment is a [`Head`] followed by entries. Sealing appends an index, a delta, a summary
//! and a trailer, and gives the file a name that states its range. Where segments begin and end
//! follows from the log alone, so every replica seals the same bytes.

mod builder;
mod head;
mod index;
mod name;
mod sealed;
mod shared_vec;

pub use builder::{OpenPart, SegmentBuilder};
pub use head::Head;
pub(crate) use head::Position;
pub use index::{SegmentIndex, Stripe, Stripes};
pub use kedge_books::TILE;
pub use name::{Prefix, SegmentFile, SegmentName};
pub use sealed::{EvidenceLeaf, Offsets, Parts, Sealed, Summary};
