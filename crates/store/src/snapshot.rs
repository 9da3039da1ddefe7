//! Snapshots: small files that name shared, content-addressed pieces.
//!
//! A snapshot is a receipt for an evidence record, the pieces of a *base* state, and the deltas
//! that lead from the base to the evidence's cut. So writing one usually costs one delta.
//!
//! - Every piece is durable before a snapshot names it, and a snapshot appears whole or not at all.
//! - A piece is removed only after every snapshot that names it is durably gone.
//! - However a snapshot is packed, its state is used only if it has the evidence's digest.

mod file;
mod packer;
mod piece;
mod read;
mod retention;
mod trickle;

pub use file::{Listed, Packing, SnapshotFile, list, name, sidecar_name};
pub use packer::{Increment, Packer, Staged};
pub use piece::PieceFile;
pub use read::{assemble, copy, decode_delta, decode_piece, load, load_sharing, verify};
pub use retention::Retention;
