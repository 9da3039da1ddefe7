//! Segments, snapshots and the archive of the Kedge ledger.
//!
//! This crate knows where bytes go and in which order they become durable. It checks checksums and
//! hashes, but believes nothing: what is authentic is for `kedge-trust` to say.
//!
//! ```text
//! Entry ──► Log ──► open segments ──► Tail           (the Raft log)
//!   └─ once committed ──► Sealer ──► Cut ──► sealed segments ──► Sealed
//!                            └─────► Staged ──► snapshots ──► snapshot::load
//! ```
//!
//! All calls block. Files are written through [`Disk`], in program order on the calling thread, and
//! read through [`FileSource`]. The formats are in `docs/formats/`.

mod ancestry;
mod archive;
mod cut;
mod disk;
mod draft;
mod entry;
mod error;
mod format;
mod frame;
mod hole;
mod image;
mod log;
mod note;
pub mod packed;
mod ranges;
mod sealer;
mod segment;
mod set_aside;
pub mod snapshot;
mod source;
mod tail;
mod unsealed;
mod watchdog;
mod zeros;

pub use ancestry::{Ancestry, block_ends};
pub use archive::{
    Archive, Changed, Conflict, Credentials, Disowned, Dispute, Marker, Move, Moved, S3Settings,
    Version,
};
pub use cut::Cut;
#[cfg(feature = "faults")]
pub use disk::MemoryDisk;
pub use disk::{
    Disk, DiskFile, InterruptibleDisk, LocalDisk, ThrottledDisk, check_writable,
    remove_partial_files, try_a_sync, write_all_atomic, write_atomic,
};
pub use draft::Draft;
pub use entry::{
    EncodedMembership, Entry, EntryId, Index, Membership, Payload, ReplicaId, Terms, outline,
};
pub use error::{Error, InFile, Miss, Result, if_present, if_sound};
pub use frame::FrameError;
pub use hole::Hole;
pub use image::{Extent, Fetched, Image};
pub use log::Log;
pub use note::{
    HighWaterMark, LONGEST_NOTE, Noted, check_note, encode_note, read_doubled_note, read_note,
    read_note_and_more, write_doubled_note, write_note,
};
pub use ranges::{RANGES, Ranges};
pub use sealer::Sealer;
pub use segment::{
    EvidenceLeaf, Head, Manifest, Offsets, OpenPart, Parts, Prefix, Sealed, SegmentBuilder,
    SegmentFile, SegmentIndex, SegmentName, Stripe, Stripes, Summary, TILE, bounds, ids,
};
pub use set_aside::{
    LostBranch, LostLogs, MovedLog, has_forked, keep_copy, move_aside, remove_log,
};
pub use snapshot::{Packing, Retention, Staged};
pub use source::{COMMIT, Done, Fetch, FilePart, FileSource, LEDGER, PIECES, SET_ASIDE, SNAPSHOTS};
pub use tail::{Damage, Entries, OpenSegment, Tail};
pub use unsealed::{
    LONGEST_RUN, Remains, UNCONFIRMED, UNSEALED, Unsealed, UnsealedName, idle_since,
};
pub use watchdog::Watchdog;
pub use zeros::{SYNCED, Synced, end_of_zeros};
