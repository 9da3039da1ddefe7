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
mod attachment;
mod batch;
mod bits;
mod block;
mod block_start;
mod cache;
mod calendar;
mod closing;
mod directory;
mod effects;
mod executor;
mod hold;
mod id_check;
mod id_key;
mod intent;
mod keepers;
mod leavers;
pub mod limits;
mod objections;
mod orders;
mod outcome;
mod past;
mod payment;
mod payment_id;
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
pub use approvals::{FORCE_IS_PLANNED, Plan, Proposal, Threshold, outdated};
pub use attachment::Attachment;
pub use batch::Batch;
pub use block::{Block, BlockHashes, HashedBlock, Records, TILE};
pub use block_start::BlockStart;
pub use calendar::{Date, DayRule};
pub use closing::{ClosedDay, DayClosed, Position, Totals, closes_for, is_closing};
pub use directory::{Change, Directory, Member, Principal, Signers, Signing};
pub use effects::Effects;
pub use executor::{
    AccountIds, BORDER, Closing, Committed, DayTotals, Divergence, Executor, Signatures, Signer,
    Tally, View,
};
pub use hold::{Decision, Decisions, Hold};
pub use id_check::{Cancel, Fate, ID_SKEW_MILLIS, IdClaim, IdUse, Lookup, Placed};
pub use id_key::{IdEntry, IdKey, IdRole};
pub use intent::{Intent, Version};
pub use leavers::Leaver;
pub use limits::Invalid;
pub use orders::{Cover, Finding, Instructed, Instruction, OfferedOrder, item_of};
pub use outcome::{Outcome, Reason};
pub use past::Past;
pub use payment::{Group, Payment, PaymentName, PaymentRef};
pub use payment_id::PaymentId;
pub use precondition::{Precondition, Present, Trial, TurnedBack};
pub use record::{
    BankId, HoldParties, IdRunRoot, Mention, Parties, RecordedAccountChange, approvers,
    changes_bank, hold_parties, is_change, is_message, mention, parties, readers, revokes_mirror,
};
pub use request::{AccountChanges, NewAccounts, Reply, Request};
pub use shadow::Shadow;
pub use stamp::Stamp;
pub use state::limits::Limit;
pub use state::{
    Delta, FullTerms, List, Outline, Part, Piece, PieceEntry, PieceId, Slice, State, StateError,
    Trace, Unverified,
};
pub use transaction::{Cancelled, Detail, RecordedEndorsement, RecordedPayment, Transaction};
pub use wire::Malformed;
