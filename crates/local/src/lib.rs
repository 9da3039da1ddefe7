//! The ledger that one node keeps: its log, its executor, its sealer and its chain.
//!
//! ```text
//! Supply --restore--> Loaded --open--> OpenLedger --take_back--> at rest --end_epoch--> Finished
//!                        ^                                                                 |
//!                        '------------------------- a recovery's next identity ------------'
//! ```
//!
//! A [`LocalLedger`] belongs to the process and needs no key. Consensus borrows it as an
//! [`OpenLedger`], and a fence only takes the loan back, so a recovery finds the state in memory.

mod append_only;
mod changes;
mod end;
mod ledger;
mod log_reader;
pub mod lost;
pub mod machine;
mod open;
mod own_segment;
mod sealer_task;
mod supply;
mod upkeep;
mod window;
mod writer;

use kedge_books::Directory;
use kedge_protocol::Refusal;
use kedge_store::EntryId;
use kedge_trust::{Chain, Fingerprint, Seqno};

pub use append_only::{AppendOnly, Fault, Reach};
pub use changes::changes_in;
pub use end::Goal;
pub use ledger::{LocalLedger, Summary};
pub use log_reader::LogReader;
pub use open::{Applied, Loaded, OpenLedger};
pub use own_segment::OwnSegment;
pub use sealer_task::SealProgress;
pub use supply::Supply;
pub use upkeep::Upkeep;
pub use window::{Parting, Window, end_of};
pub use writer::{Write, Writer};

/// The node that a ledger belongs to.
pub trait Owner: Send + Sync {
    /// Tells the operator of something that the node outlives.
    fn alarm(&self, what: String);

    /// Stops the node, because what its disk holds is no longer known.
    fn fail(&self, cause: Refusal);

    /// Takes a committed change of the directory before it is sealed, and so leaves the log that a
    /// restart reads unrestored. Blocks.
    fn note_directory(
        &self,
        identity: Fingerprint,
        seqno: Seqno,
        directory: &Directory,
    ) -> Result<(), Refusal>;

    /// Takes the last of the entries that have just become durable, before any is confirmed. Blocks.
    fn note_synced(&self, identity: Fingerprint, last: EntryId) -> Result<(), Refusal>;

    /// Refuses a chain that omits an identity which this node saw open.
    fn check_descent(&self, chain: &Chain) -> Result<(), Refusal>;
}
