//! The steps of a disaster recovery, in the order in which the command sends them.

use std::path::PathBuf;

use bytes::Bytes;
use kedge_books::{Change, Member, Policy, Proposal};
use kedge_restore::{FirstSegment, Options, Report, Warning};
use kedge_rules::disks::LogSummary;
use kedge_rules::fence::{Ballot, Fence};
use kedge_store::{Entry, EntryId};
use kedge_trust::{Code, Completeness, Hash, Lineage, Signature, Signed, Term};
use kedge_wire::Progress;
use serde::{Deserialize, Serialize};

use super::Start;
use super::request::requests;
pub use super::statements::LogEnd;
use super::statements::{FencedDisk, Grounds, Installation};
use crate::Refusal;

/// How many recoveries back a new replica can answer for before it has restored its state. They are
/// written again with each of its votes.
pub const NOTED_STEPS: usize = 4;

requests! {
    /// One step for the identity that is being recovered.
    #[derive(Clone)]
    pub enum RecoveryStep {
        Look(Look) -> DiskReport,
        Search(Search) -> Found,
        Rehearse(Rehearse) -> Report,
        Fence(RaiseFence) -> DiskReport,
        Prepare(Prepare) -> Prepared,
        Watch(Watch) -> Vitals,
        Mint(Mint) -> Minted,
        Install(Install) -> Option<Signature>,
        Record(Record) -> Verdict,
        Deliver(Deliver) -> (),
        Open(Open) -> (),
        AwaitOpen(AwaitOpen) -> (),
        AwaitArchive(AwaitArchive) -> (),
    }
}

/// Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Look {
    pub anchor: String,
}

/// Looks for the furthest history that the anchor signed, on the disk and in the archive. Changes
/// nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Search {
    pub anchor: String,
}

/// A log that a recovery could restore.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Found {
    pub log: LogSummary,
    pub end: LogEnd,
    pub members: Vec<Member>,
    /// As in a [`DiskReport`].
    pub replicas: Vec<Member>,
    pub warnings: Vec<Warning>,
}

/// Restores the replica's own log beside whatever it is doing. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Rehearse {
    pub anchor: String,
    pub choices: Choices,
    /// Where the log ended when it was looked at.
    pub log: LogEnd,
}

/// Answered once the fence is durable and the replica has stopped.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RaiseFence {
    pub anchor: String,
    pub ballot: Ballot,
    pub everyone: Vec<Member>,
    /// A log on disk counts only once all its signatures are checked, which takes a while.
    pub verify: bool,
    pub approval: Option<Proposal>,
}

/// Asks how far the restore has come. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Watch;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Vitals {
    pub start: Start,
    pub progress: Option<Progress>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Mint {
    pub ballot: Ballot,
    pub completeness: Completeness,
    pub replicas: Vec<Member>,
    pub changes: Vec<Change>,
    /// The opening block revokes every older operator and bank key.
    pub replace_keys: bool,
    /// What the fenced replicas have noted, which the ledger may lack.
    pub lineages: Vec<Lineage>,
}

/// Answered once the new epoch is durable on this disk, and still closed. The answer signs the
/// [`Installation`], if its minter has.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Install {
    pub ballot: Ballot,
    pub minted: Minted,
    pub minter: Member,
}

/// Answered once the successor is durable, on a replica that has not restarted since its fence.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    pub ballot: Ballot,
    pub start: Start,
    pub successor: Successor,
    /// Those of this attempt's fences.
    pub reports: Vec<Signed<FencedDisk>>,
}

/// A replica's signature on the succession, or why it gives none.
pub type Verdict = Result<Signature, String>;

/// Hands over the lineage of a successor that is final. Answered once it is durable.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Deliver(pub Lineage);

/// The operator has published this certificate, and supplies it as the replica's anchor.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Open {
    pub certificate: String,
    /// This replica calls the roll without waiting for stragglers.
    pub first: bool,
    /// For a replica that was too slow for the delivery.
    pub lineage: Option<Lineage>,
}

/// Answered once the replica has applied a committed entry of this identity. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AwaitOpen;

/// Answered once the archive alone could recover this identity. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AwaitArchive;

/// The operator's say in how the state is restored.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Choices {
    /// The only snapshot to try, as a path on the replicas' machines.
    pub snapshot: Option<PathBuf>,
    pub full_replay: bool,
    /// Receipts that the ledger must hold, each with a name for messages.
    pub receipts: Vec<(String, Bytes)>,
    /// Restore from files, although a replica holds the state in memory.
    pub from_files: bool,
}

impl Choices {
    pub fn into_options(self) -> Options {
        let Self {
            snapshot,
            full_replay,
            receipts,
            ..
        } = self;
        Options {
            snapshot,
            full_replay,
            receipts,
            ..Options::default()
        }
    }

    /// Whether the operator has asked for something that only a restore from files does.
    pub fn needs_files(&self) -> bool {
        self.full_replay || self.snapshot.is_some() || !self.receipts.is_empty()
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DiskReport {
    pub start: Start,
    pub log_summary: Option<LogSummary>,
    /// The tree's root at the log's end.
    pub root: Option<Hash>,
    /// The log's newest membership.
    pub members: Vec<Member>,
    /// The replicas that the directory lists at the log's end, as far as shows without a restore.
    pub replicas: Vec<Member>,
    /// The term of the replica's durable vote.
    pub voted: Term,
    pub fence: Option<Fence<Successor>>,
    /// Whether the replica itself saw a later identity open.
    pub saw_replaced: bool,
    /// How many operators it knows to be needed.
    pub policy: Policy,
    /// What is wrong with this disk, or with this identity.
    pub trouble: Option<Refusal>,
    /// Behind a fence only: the replica's word on all this, and what it has noted of the lineage.
    pub signed: Option<Signed<FencedDisk>>,
    pub lineage: Option<Lineage>,
}

impl DiskReport {
    pub fn has_trouble(&self, code: Code) -> bool {
        self.trouble
            .as_ref()
            .is_some_and(|trouble| trouble.is(code))
    }
}

/// Restores the chosen log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Prepare {
    pub anchor: String,
    pub ballot: Ballot,
    pub holder: Member,
    pub log: LogEnd,
    /// Where the best log among the other fenced disks ends.
    pub shared: Option<EntryId>,
    /// The replicas that answered, and so can supply files. Those with the log come first.
    pub sources: Vec<Member>,
    pub choices: Choices,
}

/// Asks a replica that a recovery has stopped for the entries of its log that the caller lacks.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchEntries {
    pub previous: Option<EntryId>,
    /// How many entries the caller has after `previous`, and their [`outline`].
    known: (usize, Hash),
}

impl FetchEntries {
    pub fn beyond(previous: Option<EntryId>, known: &[Entry]) -> Self {
        let known = (known.len(), outline(known));
        Self { previous, known }
    }

    /// Those of the `entries` after `previous` that the caller lacks, if it has the others alike.
    pub fn lacking<'a>(&self, entries: &'a [Entry]) -> Option<&'a [Entry]> {
        let (known, lacking) = entries.split_at_checked(self.known.0)?;
        (outline(known) == self.known.1).then_some(lacking)
    }
}

/// A digest of the entries' ids and lengths. Ids alone would do between true logs, but a planted
/// one can have a blank entry in a block's place.
fn outline(entries: &[Entry]) -> Hash {
    let shapes = Vec::from_iter(entries.iter().map(|entry| (entry.id, entry.encoded_len())));
    Hash::sha256(&postcard::to_stdvec(&shapes).expect("they have a postcard form"))
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Prepared {
    pub report: Report,
    /// The replicas that the recovered directory lists.
    pub replicas: Vec<Member>,
    /// The hash of the last cut's manifest, which also covers the log's unsigned entries.
    pub manifest: Option<Hash>,
    pub has_archive: bool,
}

impl Prepared {
    /// What replicas must agree on to open together.
    pub fn digests(&self) -> (Hash, Option<Hash>) {
        (self.report.state_digest, self.manifest)
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Minted {
    pub certificate: String,
    pub opening: FirstSegment,
    /// The last steps that lead to it, but for its own succession.
    pub lineage: Lineage,
    /// Signed by the minter.
    pub installation: Signed<Installation>,
}

/// The identity that follows a fenced one, and where its disks are.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    pub certificate: String,
    pub replicas: Vec<Member>,
    /// As minted. No signature on its own succession is ever stored with a record.
    #[serde(default)]
    pub lineage: Option<Lineage>,
    #[serde(default)]
    pub grounds: Option<Grounds>,
}

impl RecoveryStep {
    /// The attempt that the step belongs to, if it is one that a later attempt overrules.
    pub fn ballot(&self) -> Option<Ballot> {
        match self {
            Self::Fence(RaiseFence { ballot, .. })
            | Self::Prepare(Prepare { ballot, .. })
            | Self::Mint(Mint { ballot, .. })
            | Self::Install(Install { ballot, .. })
            | Self::Record(Record { ballot, .. }) => Some(*ballot),
            Self::Look(_)
            | Self::Search(_)
            | Self::Rehearse(_)
            | Self::Watch(_)
            | Self::Deliver(_)
            | Self::Open(_)
            | Self::AwaitOpen(_)
            | Self::AwaitArchive(_) => None,
        }
    }

    /// Whether the step includes a restore, or may be queued behind one.
    pub fn may_restore(&self) -> bool {
        use RecoveryStep::{Install, Open, Prepare, Rehearse};
        matches!(self, Rehearse(_) | Prepare(_) | Install(_) | Open(_))
    }
}
