//! Accounts, payment rules, blocks and the state digest of the Kedge ledger.
//!
//! Nothing here does I/O or reads a clock, so a state is a function of its ledger alone.
//!
//! - A [`Request`] is what a caller asks for. The [`Executor`] turns requests into a signed
//!   [`Block`] of leaves, or checks a block by executing it again.
//! - A [`State`] is what the ledger adds up to. It is made of canonical [`Piece`]s, which its
//!   [`Outline`] lists; the hash of the outline is the state digest.
//! - A [`Shadow`] follows committed blocks off the write path, and at each cut gives the
//!   segment's [`Delta`] and the evidence for both.

mod account;
mod approvals;
mod batch;
mod bits;
mod block;
mod cache;
mod directory;
mod effects;
mod executor;
pub mod limits;
mod payment;
mod placement;
mod precondition;
mod record;
mod request;
mod shadow;
mod stamp;
mod state;
mod transaction;
mod wire;

pub use account::{
    Account, AccountChange, AccountChangeOutcome, AccountOutcome, NewAccount, Origin,
};
pub use approvals::{Plan, Proposal, Threshold, outdated};
pub use batch::Batch;
pub use block::{Block, HashedBlock, Records, TILE};
pub use directory::{Change, Directory, Member, Principal};
pub use effects::Effects;
pub use executor::{AccountIds, BORDER, Committed, Divergence, Executor, Signer, Tally, View};
pub use limits::Invalid;
pub use payment::{Outcome, Payment, PaymentRef, Reason};
pub use placement::check_sites_needed;
pub use precondition::{Answered, Precondition, TurnedBack};
pub use record::{
    Mention, Parties, RecordedAccountChange, changes_bank, mention, parties, revokes_mirror,
};
pub use request::{AccountChanges, NewAccounts, Reply, Request};
pub use shadow::Shadow;
pub use stamp::Stamp;
pub use state::limits::Limit;
pub use state::{
    Delta, FullTerms, List, Outline, Part, Piece, PieceEntry, PieceId, Slice, State, StateError,
    Trace, Unverified,
};
pub use transaction::{Detail, RecordedEndorsement, RecordedPayment, Transaction};
pub use wire::Malformed;
