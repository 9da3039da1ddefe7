//! What replicas say to each other, and what the recovery command says to them.
//!
//! Each [`Request`] has the type of its reply. Every reply can also be a [`Refusal`].

mod anchor_file;
mod connection;
mod consensus;
pub mod files;
pub mod keeper;
mod packing;
mod refusal;
mod request;
mod service;
mod source;
pub mod statements;
pub mod steps;

use std::time::Duration;

use bytes::Bytes;
use kedge_books::Member;
use kedge_rules::admission::{OperatorsView, Revoked};
use kedge_rules::discard::Loss;
use kedge_rules::marks::Pledge;
use kedge_rules::roll_call::Presence;
use kedge_store::packed::Sent;
use kedge_store::{EntryId, FilePart};
use kedge_trust::{Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

pub use anchor_file::{AnchorFile, AnchorPath};
pub use connection::{Connection, Connections, ask_in_bulk};
pub use consensus::{Append, Appended, Occasional, Reading, Vote, VoteAsked, VoteGiven};
pub use packing::{Entries, pack};
pub use refusal::Refusal;
pub use request::{Request, TypedCall};
pub use service::*;
pub use source::{AskSource, SourceReport};
pub use steps::{Choices, DiskReport, FetchEntries, Minted, Prepare, RecoveryStep, Successor};

use self::request::requests;

/// A postcard value of the type that the call names.
pub type Reply = Result<Bytes, Refusal>;

/// Holds the place of a variant that has gone, since postcard goes by position. It has no value, so it is
/// never sent, and a message that names it is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retired {}

/// Tells one run of a replica's process from every other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// For the replica's running service, which must be under this identity.
    Service(Fingerprint, ServiceCall),
    /// For the replica's process, about this identity.
    Replica(Fingerprint, ReplicaCall),
    Files(FileCall),
    /// From an operator, or from a listed node that recovers the service unattended.
    Recovery(Fingerprint, Box<RecoveryStep>),
    /// For a keeper, from a node under this identity.
    Keeper(Fingerprint, keeper::KeeperCall),
}

impl From<(Fingerprint, keeper::KeeperCall)> for Call {
    fn from((identity, call): (Fingerprint, keeper::KeeperCall)) -> Self {
        Self::Keeper(identity, call)
    }
}

impl From<(Fingerprint, ServiceCall)> for Call {
    fn from((identity, call): (Fingerprint, ServiceCall)) -> Self {
        Self::Service(identity, call)
    }
}

impl From<(Fingerprint, ReplicaCall)> for Call {
    fn from((identity, call): (Fingerprint, ReplicaCall)) -> Self {
        Self::Replica(identity, call)
    }
}

impl From<(Fingerprint, RecoveryStep)> for Call {
    fn from((identity, step): (Fingerprint, RecoveryStep)) -> Self {
        Self::Recovery(identity, Box::new(step))
    }
}

requests! {
    pub enum ReplicaCall {
        Roll(CallRoll) -> Roll,
        Key(FetchKey) -> String,
        Entries(FetchEntries) -> Option<Vec<kedge_store::Entry>>,
        Operators(AskOperators) -> (Option<OperatorsView>, Option<Revoked>),
        Loss(ReportLoss) -> (),
        Holdings(AskHoldings) -> kedge_history::Holdings,
        Checked(AskChecked) -> kedge_history::Seqnos,
        Found(steps::FetchFound) -> Option<(kedge_store::Head, Vec<kedge_store::Entry>)>,
        NoNotice,
        LeanedOn(AskLeanedOn) -> kedge_history::Seqnos,
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CallRoll;

/// Asks which sealed history the replica has verified, on its disk and in the archive.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskHoldings;

/// Asks what the replica has itself verified in the archive since it started.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskChecked;

/// Asks for which history the archive stands in for the replica's disk.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskLeanedOn;

/// Asks for the identity's private key, in PEM. For its replicas only.
#[derive(Debug, Serialize, Deserialize)]
pub struct FetchKey;

/// Asks who the identity's operators are, by the replica's note and log.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskOperators;

/// Tells a replica to stop under this identity.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportLoss(pub Loss);

requests! {
    pub enum FileCall {
        List(ListFiles) -> Vec<(String, u64)>,
        Read(ReadFile) -> Option<Bytes>,
        Page(ListPage) -> Vec<String>,
        Unsealed(ListUnsealed) -> Vec<String>,
        End(ReadEnd) -> Option<(Bytes, u64)>,
        Replay(AskReplay) -> Option<kedge_restore::ReplayStatus>,
        Archived(ReadArchive) -> Option<()>,
        Source(AskSource) -> SourceReport,
        Tally(ReadTally) -> Option<Bytes>,
        Packed(ReadPacked) -> Option<Sent>,
        Relayed(ReadRelayed) -> Option<Sent>,
    }
}

/// Asks for the names and sizes of the files in a folder.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListFiles(pub String);

/// Asks for the first `limit` names in a folder that sort after `after`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListPage {
    pub folder: String,
    pub after: String,
    pub limit: usize,
}

/// Asks for the names in `ledger/` that are not those of sealed segments.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListUnsealed;

/// Asks for a file's last `count` bytes and its length, unless there is no such file.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadEnd {
    pub name: String,
    pub count: u64,
}

/// Asks how far a replica's last divided replay has come.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskReplay;

/// Asks for a chunk of the tally that a replica shares in a divided replay, from this byte on.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTally(pub u64);

/// Version 3's [`ReadRelayed`]. Whatever it asks, the answer is none, and the caller reads the archive itself.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadArchive;

/// [`ReadFile`], with the bytes packed. From version 4 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPacked(pub FilePart);

/// Asks a machine in a recovery for what its sources give. From version 4 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadRelayed(pub FilePart);

impl FileCall {
    /// Whether it is one of a restore's thousands of reads, which give way to payments. A read to the
    /// end is of a log.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Packed(ReadPacked(part)) if part.range.end < u64::MAX)
    }
}

/// Asks for part of a file, unless there is no such file.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadFile {
    pub name: String,
    pub start: u64,
    pub end: u64,
}

/// A replica's answer to the roll.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Roll {
    pub start: Start,
    pub presence: Presence,
    /// It leads, and a majority has answered it lately.
    pub leading: bool,
    /// It leads, with or without a majority.
    pub elected: bool,
    /// Since it started, or was given this identity.
    pub serving_for: Duration,
    /// Since it last gave a roll call its vote.
    pub promised_ago: Option<Duration>,
    pub loss: Option<Loss>,
    /// A signed [`kedge_trust::Grant`] of its own identity.
    pub grant: Option<Bytes>,
    /// The end of its last sealed segment, which is committed.
    pub sealed: Option<(EntryId, Seqno)>,
    /// Where it would look for the replicas that it knows of.
    pub members: Vec<Member>,
    /// An entry that it has known to be committed, whatever its disk holds now.
    pub reached: Option<EntryId>,
    pub pledge: Option<Pledge>,
    /// The operators that it last noted under this identity, whatever its disk holds now.
    pub operators_noted: Option<kedge_rules::admission::OperatorsAt>,
}

impl Roll {
    pub fn is_cleared(&self) -> bool {
        self.presence.is_cleared()
    }
}
