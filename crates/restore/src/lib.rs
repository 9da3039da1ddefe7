//! From files and an anchor to a verified state: the one path for recovery, restart, mirrors,
//! drills and audit.
//!
//! ```text
//! own_log ──► Tail ──► restore ──► Restored ──finish──► Finished ──install──► Installed
//!                                  (tail's start)       (epoch's end)         (next epoch's start)
//! ```
//!
//! Trust starts at the anchor's signature on the tail (`tail`), and runs back through the sealed
//! segments' summaries (`anchored`). Snapshots (`candidate`), deltas and transactions are
//! used only once proved that way, and the state then moves forward (`replay`). That key may be
//! stolen, so the state must also rest on evidence for which more speaks (`backing`).
//!
//! All calls block. Reads run on many threads; writes happen in order on the caller's.

mod anchored;
mod audit;
mod backing;
mod backup;
mod branches;
mod candidate;
mod divided;
mod error;
mod finished;
mod furthest;
mod hidden;
mod history;
mod huge_pages;
mod identities;
mod inspect;
mod keep;
mod loss;
mod missing;
mod offered;
mod onward;
mod opening;
mod own_log;
mod pieces;
mod progress;
mod proven_cut;
mod receipts;
mod replay;
mod replayed;
mod report;
mod reseal;
mod restore;
mod restored;
mod sidecars;
mod signed;
mod slices;
mod sources;
mod tail;
mod timeline;
mod unendorsed;

pub use audit::{Audit, audit};
pub use backup::{Backup, RunCheck, back_up, keep_opening};
pub use candidate::{Candidate, verify_receipt};
pub use divided::{ReplayStatus, Threads, Workers};
pub use error::{Error, lacks_files};
pub use finished::{Finished, Installed, evidence_in};
pub use furthest::{
    Disputed, Expected, Fork, Furthest, ReadAhead, Refuted, Search, Unreached, Unread, drill,
    furthest, furthest_with, left_behind, signed_end,
};
pub use hidden::{IdsCheck, PutBack, put_back};
pub use history::holds;
pub use identities::{Identity, identities};
pub use inspect::{Gap, Inspection, Kinship, Reason, Reign, SnapshotVerdict, Usability, inspect};
pub use loss::Loss;
pub use missing::{gaps_among, in_words, last_gap, last_gap_after, missing_history};
#[cfg(feature = "faults")]
pub use offered::LISTS_IN_PLACE;
pub use onward::unattended_lineage;
pub use opening::{EpochPlan, FirstSegment};
pub use own_log::{intact_log, own_log};
pub use progress::{Phase, Progress, Reading};
pub use report::{ChainFrom, Path, Rejected, Report, SnapshotUsed, Warning};
pub use restore::{Options, check_unbroken, restore, restore_after};
pub use restored::Restored;
pub use sidecars::{SidecarsWritten, write_sidecars};
pub use signed::verify_blocks;
pub use sources::Sources;
