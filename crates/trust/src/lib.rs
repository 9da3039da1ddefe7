//! Identities, Merkle proofs, receipts and the chain of endorsements for the Kedge ledger.
//!
//! This crate decides what may be believed, and does no I/O. All belief starts at one public key,
//! the [`Anchor`], which the operator supplies, and flows only backwards in time:
//!
//! ```text
//! Anchor ──signs──► Receipt ─────────────────────────────────► ProvenLeaf ──► ProvenEvidence
//!    ├────signs──► BlockHeader ──► TrustedRoot ──► TrustedSpan ───┘
//!    └────signs──► Link ──hashes──► Link … = Chain ──► TrustedRoot
//! ```
//!
//! [`Chain`], [`TrustedRoot`], [`TrustedSpan`], [`ProvenLeaf`] and [`ProvenEvidence`] have no
//! public constructors, so holding one shows that its check ran. A retired key's signature alone
//! yields none of them, and no check reads a clock.
//!
//! A caller gets the next anchor from the operator, or from the signatures of keepers, replicas
//! and operators: see `follow`.
//!
//! Suggested reading order: `merkle`, `envelope`, `link`, `chain`, `proven`, `receipt`. The byte
//! formats are in `docs/formats/signed.md`.

mod admission;
mod approval;
mod banks_follow;
mod block;
mod certificate;
mod chain;
mod checkpoint;
mod code;
mod derived;
mod dispatch;
mod drill_pass;
mod envelope;
mod error;
mod evidence;
mod follow;
mod format;
mod grant;
mod halt;
mod ids;
mod keepers;
mod kept;
mod keys;
pub mod leaf;
mod lineage;
mod link;
mod listing;
pub mod merkle;
mod notice;
mod order;
mod plan;
mod policy;
mod proven;
mod receipt;
mod records;
mod roster;
mod sidecar;
mod signed;
mod succession;
mod time;

pub use admission::Admission;
pub use approval::Approval;
pub use banks_follow::BanksFollow;
pub use block::BlockHeader;
pub use certificate::{
    Anchor, Credentials, certificate_fingerprint, certificate_from_pem, certificate_names_replica,
    certificate_spki, generate_credentials, read_pem, without_byte_order_mark,
};
pub use chain::Chain;
pub use checkpoint::Checkpoint;
pub use code::Code;
pub use derived::Derived;
pub use dispatch::Dispatch;
pub use drill_pass::DrillPass;
pub use error::{Error, Result};
pub use evidence::Evidence;
pub use follow::{Followed, Parent, Pins, Provisional, Route, Unfollowed};
pub use format::{Format, UnknownFormat};
pub use grant::Grant;
pub use halt::Halt;
pub use ids::{Epoch, Fingerprint, Hash, LedgerId, Seqno, Term};
pub use keepers::{KeeperList, KeeperSuccession, Silence};
pub use kept::Committed;
pub use keys::{PublicKey, ServiceKey};
pub use lineage::Lineage;
pub use link::{Completeness, Endorsement, Link};
pub use notice::Notice;
pub use order::{Authored, Authorship, Order, OrderFault, OrderRecord, Scope, Seed, SignedOrder};
pub use plan::{ApprovedPlan, Opened, RecoveryPlan, supersedes_more};
pub use policy::Policy;
pub use proven::{ProvenEvidence, ProvenLeaf, TrustedRoot, TrustedSpan};
pub use receipt::Receipt;
pub use records::{ApprovalRecords, LineageRecords, Record, links_between};
pub use roster::{Roster, RosterEntry, majority, spare_majority};
pub use sidecar::Sidecar;
pub use signed::{KeyKind, OwnKey, Signature, Signed, Statement};
pub use succession::Succession;
pub use time::Time;
