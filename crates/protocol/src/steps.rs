//! The steps of a disaster recovery, in the order in which the command sends them.

mod founding;
mod keepers;
mod sealed;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use bytes::Bytes;
use kedge_books::{Change, Directory, Member, Principal, Proposal, Threshold};
use kedge_restore::{FirstSegment, Fork, Options, Report, Unreached, Warning};
use kedge_rules::admission::{OperatorsAt, Revoked};
use kedge_rules::disks::LogSummary;
use kedge_rules::fence::{Ballot, Fence};
use kedge_rules::histories::SignedEnd;
use kedge_rules::marks::Pledge;
use kedge_rules::notice::Served;
use kedge_store::{Disowned, Entry, EntryId, ReplicaId};
use kedge_trust::{
    Anchor, Checkpoint, Completeness, DrillPass, Fingerprint, Hash, KeeperList, Lineage, Link,
    Pins, Policy, Route, Seqno, Signature, Signed, Term, Time,
};
use kedge_wire::Progress;
use serde::{Deserialize, Serialize};

pub use self::founding::*;
pub use self::keepers::*;
pub use self::sealed::{CheckSealed, Cuts, Linked, SealedHistory};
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
        Search(Search) -> Searched,
        Compare(CompareRoots) -> Vec<Option<bool>>,
        Prefetch(Prefetch) -> (),
        Rehearse(Rehearse) -> Rehearsed,
        Fence(RaiseFence) -> DiskReport,
        Prepare(Prepare) -> Prepared,
        Watch(Watch) -> Vitals,
        Mint(Mint) -> Minted,
        Install(Install) -> Option<Signature>,
        Record(Record) -> (),
        Deliver(Deliver) -> (),
        Open(Open) -> (),
        AwaitOpen(AwaitOpen) -> (),
        AwaitArchive(AwaitArchive) -> (),
        AwaitLineage(AwaitLineage) -> Lineage,
        EndDrill(EndDrill) -> bool,
        KeepFile(KeepFile) -> (),
        Reach(Reach) -> Result<(), String>,
        KeeperLook(KeeperLook) -> KeeperReport,
        KeeperFence(KeeperFence) -> KeeperReport,
        KeeperPrepare(KeeperPrepare) -> (),
        KeeperRecord(KeeperRecord) -> KeeperRecorded,
        KeeperWithdraw(KeeperWithdraw) -> bool,
        MandatedFence(MandatedFence) -> DiskReport,
        Stage(Stage) -> Tried,
        WatchStaging(WatchStaging) -> Option<Progress>,
        TryChoices(TryChoices) -> Tried,
        AskVacancy(AskVacancy) -> Vacancy,
        Enlist(Enlist) -> Enlisted,
        AskLacking(AskLacking) -> Lacking,
        PrepareBridge(PrepareBridge) -> Prepared,
        CheckSealed(CheckSealed) -> SealedHistory,
        SignedWithdraw(SignedWithdraw) -> bool,
        KeeperAccept(KeeperAccept) -> Signed<Acceptance>,
        AcceptedRecord(AcceptedRecord) -> KeeperRecorded,
    }
}

/// What a trial has to say of the way that it took. Release 0.6.0 sends no bytes, and reads none.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Tried(pub Vec<Warning>);

impl<'de> Deserialize<'de> for Tried {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self(Vec::deserialize(from).unwrap_or_default()))
    }
}

/// Holds the place of a field that release 0.5.0 still sends and expects. Nothing reads it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Unused<T>(T);

/// Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Look {
    pub anchor: String,
}

/// Has a machine shake hands with another node, and say why if it cannot. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Reach(pub Member);

/// Looks for the furthest history that the anchor signed, in the archive and on the disk. Changes
/// nothing durable.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Search {
    pub anchor: String,
    /// Successors that the operators abandon.
    pub supersedes: Vec<Fingerprint>,
    /// The machines that may read this one's files, for a merge of their own.
    pub readers: Vec<Fingerprint>,
    /// The [`DiskReport`] gave the log from memory, so the disk need not be read.
    pub skips_disk: bool,
    /// One machine reads an archive for all that share it.
    pub reads_archive: bool,
    pub merge: Option<Merge>,
    /// The first seqno of a gap that no restore can cross. What begins beyond it is left out.
    pub gap: Option<Seqno>,
    pub terms: Option<SearchTerms>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SearchTerms {
    /// The machines whose disks have served the identity, and so can speak against the archive.
    pub servers: Vec<Fingerprint>,
    pub is_patient: Unused<bool>,
    /// The keepers vouch for the identity, so a later epoch matters only if it descends from that.
    pub only_descendants: bool,
    pub fills_gaps: Unused<bool>,
}

/// Further sources for a [`Search`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Merge {
    /// The most trusted first: that one wins where histories conflict. The searcher may be one.
    pub disks: Vec<Member>,
    pub mirrors: Unused<Vec<Member>>,
    /// Only a history that holds this is taken.
    pub floor: Option<Checkpoint>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Searched {
    pub found: Result<Found, Refusal>,
    /// How far the searcher's own files lead.
    pub on_disk: Option<Seqno>,
    /// How far its archive leads, or why that could not be read, if it was asked to read it.
    pub archived: Option<Result<Seqno, String>>,
    pub cost: Cost,
    /// The rival in the archive that an operator has seen to, if there is one.
    pub disowned: Option<Disowned>,
    /// What the archive shows beyond what was found.
    pub unreached: Option<Unreached>,
    /// How far the open segments go that lie before the searcher's own log.
    pub leftovers: Vec<SignedEnd>,
    /// Whether its disk is a backup whose last refresh did not finish.
    pub is_half_refreshed: bool,
}

/// What a search took. Requests and bytes are those to the archive and other machines.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    pub seconds: f64,
    pub requests: u64,
    pub bytes: u64,
}

/// A history that a recovery could restore.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Found {
    pub log: LogSummary,
    pub signed: SignedEnd,
    /// The source in which it ends.
    pub place: String,
    /// Whether that is the disk of the machine that says so, and whether it is its loaded log.
    pub is_on_disk: bool,
    pub is_in_memory: bool,
    /// As in a [`DiskReport`]. In files, nothing signs these two or the log's quorum.
    pub members: Vec<Member>,
    pub replicas: Vec<Member>,
    pub forks: Vec<Fork>,
    pub warnings: Vec<Warning>,
}

/// Asks whether the history that ends at `end` holds each of `points`, by their roots. `None` says
/// that this part of it cannot be read. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CompareRoots {
    pub anchor: String,
    pub end: Checkpoint,
    pub points: Vec<Checkpoint>,
    /// The machines that may have a segment which this one lacks.
    pub sources: Vec<Member>,
}

/// Asks for a history that a [`Search`] has found: its head, and some entries from `skip` on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FetchFound {
    pub end: Checkpoint,
    pub skip: usize,
    /// Stands for what is skipped. The answer is `None` if the holder's history begins otherwise.
    pub skipped: Option<kedge_trust::Hash>,
}

/// Has a machine begin to fetch into its memory what `holder` has found, while operators approve.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Prefetch {
    pub anchor: String,
    pub holder: Member,
    pub end: Checkpoint,
    /// Those that are also to restore the state at its start, and share their reads of the archive.
    pub restorers: Vec<Member>,
}

/// Has a machine with no log read a keeper's, and restore the state at its start, while operators
/// approve. Answered once that is in its memory. Changes nothing durable.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stage {
    pub anchor: String,
    /// In the order in which they are asked.
    pub keepers: Vec<Member>,
    /// All that do so, and share their reads of the archive.
    pub restorers: Vec<Member>,
    pub choices: Choices,
}

/// Asks how far the restore of a [`Stage`] has come. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WatchStaging;

/// Restores a log beside whatever the replica is doing. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Rehearse {
    pub anchor: String,
    pub choices: Choices,
    /// Where the log ended when it was looked at.
    pub log: LogEnd,
    /// Set if it is no replica's own log, but one that this replica has found.
    pub found: Option<Checkpoint>,
    /// The machines that could supply files to the restore.
    pub sources: Option<Vec<Member>>,
    pub mirrors: Unused<Option<(Vec<Member>, Option<String>)>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Rehearsed {
    pub settings: Settings,
    /// With a gap, the settings say nothing.
    pub outlook: Option<Result<Outlook, Gap>>,
    /// What no source has of a backup or a history that was found in files, although it restores.
    pub hole: Option<Warning>,
    /// Those that the directory lists at the log's end.
    pub replicas: Vec<Member>,
    /// Every list that it has had. A machine of 0.5.0 names none.
    pub keeper_lists: Vec<Signed<KeeperList>>,
}

/// Has a new replica try the operator's way to the state, which a [`Prepare`] would take. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TryChoices {
    pub anchor: String,
    pub choices: Choices,
    /// As in a [`Rehearse`].
    pub found: Option<Checkpoint>,
    /// The machines that could supply files. The first holds the log.
    pub sources: Vec<Member>,
}

/// Transactions that no source has, and without which a history cannot be restored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub first: Seqno,
    pub last: Seqno,
}

/// What a recovery must know of a history besides its [`Settings`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Outlook {
    /// The last seqno of the identities before this one, which all its histories share.
    pub inherited: Seqno,
    pub spares: Vec<Member>,
    pub mirrors: Vec<Member>,
    /// The key of every replica that its rosters have ever named.
    pub rostered: BTreeSet<Fingerprint>,
    /// Every key that is in force.
    pub roles: BTreeMap<Fingerprint, Principal>,
}

impl Outlook {
    /// `link` is the identity's own.
    pub fn of(directory: &Directory, link: Option<&Link>) -> Self {
        Self {
            inherited: link.map_or(Seqno(0), |link| link.claims().last),
            spares: directory.spares().cloned().collect(),
            mirrors: directory.mirrors().cloned().collect(),
            roles: (directory.keys().map(|(key, role)| (*key, role.clone()))).collect(),
            rostered: (directory.lineage().rosters().iter())
                .flat_map(|it| it.statement.keys())
                .collect(),
        }
    }
}

/// What a plan must know of the directory.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Settings {
    pub threshold: Threshold,
    pub operators: BTreeSet<Fingerprint>,
    pub follows_approved: bool,
    /// The site of each replica and spare.
    pub sites: Vec<(ReplicaId, String)>,
    pub sites_needed: u32,
}

impl Settings {
    pub fn of(directory: &Directory) -> Self {
        Self {
            threshold: directory.threshold(),
            operators: directory.operators(),
            sites: (directory.log_holders())
                .map(|node| {
                    (
                        ReplicaId::of(&node.key),
                        directory.site_of(&node.name).into(),
                    )
                })
                .collect(),
            follows_approved: directory.follows_approved(),
            sites_needed: directory.sites_needed(),
        }
    }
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
    /// The identities that the recovery passes over, which are fenced with it.
    pub abandons: Option<BTreeSet<Fingerprint>>,
}

/// The same from a listed replica or spare, whose authority is that the keepers are fenced for it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MandatedFence {
    pub anchor: String,
    pub ballot: Ballot,
    pub words: Vec<Signed<KeepersWord>>,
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
    /// The site of each replica that names one.
    pub sites: BTreeMap<String, String>,
    pub sites_needed: Unused<Option<u32>>,
    pub changes: Vec<Change>,
    /// The opening block revokes every older key, and removes every older node.
    pub replace_keys: bool,
    /// What the fenced replicas have noted, which the ledger may lack.
    pub lineages: Vec<Lineage>,
    pub witnessed: Option<Witnessed>,
}

/// What the command has seen, and the ledger cannot know.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Witnessed {
    /// The mirror's lineage that has the newest policy.
    pub mirrored: Option<Lineage>,
    /// The spares that were lost together with replicas.
    pub lost_spares: Vec<Fingerprint>,
}

/// The newest policy in `lineage`, if those who sign for `anchor` did.
pub fn signed_policy(lineage: &Lineage, anchor: &Anchor) -> Option<Policy> {
    match lineage.verify(anchor, &Pins::default()) {
        Ok(Route::Signed(it)) if it.anchor() == anchor => it.policy().cloned(),
        _ => None,
    }
}

/// Answered once the new epoch is durable on this disk, and still closed. The answer signs the
/// [`Installation`], if its minter has.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Install {
    pub ballot: Ballot,
    pub minted: Minted,
    pub minter: Member,
    pub time_floor: Unused<Option<Time>>,
}

/// Answered once the successor is durable, on a replica that has not restarted since its fence.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Record {
    pub ballot: Ballot,
    pub start: Start,
    pub successor: Successor,
    pub signed: Unused<(Vec<Signed<FencedDisk>>, Vec<Signature>)>,
}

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
    /// This recovery's and those before it. They are for the archive, where replicas that those did not
    /// reach will find them.
    pub notices: Option<Vec<Served>>,
    pub drill_pass: Option<Signed<DrillPass>>,
}

/// Answered once the replica has applied a committed entry of this identity. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AwaitOpen;

/// Answered once the archive alone could recover this identity. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AwaitArchive;

/// Asks for the steps from an earlier identity. Answered once the new replicas have said that this
/// one opened, if they ever will. Changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AwaitLineage(pub Fingerprint);

/// Ends any drill on the machine, and says whether there was one.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct EndDrill;

/// Hands a machine that has no log of the identity a part of a segment that was kept beside its
/// certificate. The parts come in order.
/// It replaces no file, and is trusted no more than any other.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeepFile {
    pub name: String,
    pub offset: u64,
    pub bytes: Bytes,
    pub is_last: bool,
}

/// The operator's say in how the state is restored.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choices {
    /// The snapshot to try, as a path on the replicas' machines.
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

    /// Whether no state that is already in memory will do.
    pub fn needs_files(&self) -> bool {
        self.from_files || self.full_replay || self.snapshot.is_some() || !self.receipts.is_empty()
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
    pub token_holder: Unused<Option<ReplicaId>>,
    pub fence: Option<Fence<Successor>>,
    /// The later identity that the replica itself saw open.
    pub replaced_by: Option<Fingerprint>,
    /// How many operators it knows to be needed, if it has ever served.
    pub threshold: Option<Threshold>,
    /// The newest policy that it has noted as signed.
    pub signed_policy: Option<Policy>,
    /// The key that root on its machine has named as the operator's since it last served.
    pub named_by_root: Option<Fingerprint>,
    /// If the state is loaded: the settings at the log's end, and what the identity signed of the log.
    pub settings: Option<Settings>,
    pub signed_end: Option<SignedEnd>,
    /// The keys of the replicas that it knows to have been removed.
    pub departed: Vec<Fingerprint>,
    /// The archive that it is set to use.
    pub archive: Option<String>,
    /// Whether an earlier search read that archive, so that the next has less to read.
    pub has_searched: bool,
    /// The machine whose history an earlier dry run had it fetch.
    pub fetched_from: Option<ReplicaId>,
    /// The highest checkpoint that each bank has shown it.
    pub claims: Vec<(String, Checkpoint)>,
    /// What is wrong with this disk, or with this identity.
    pub trouble: Option<Refusal>,
    pub signed: Unused<Option<Signed<FencedDisk>>>,
    /// Behind a fence, what it has noted of the lineage. Before, the lists of keepers if it knows any.
    pub lineage: Option<Lineage>,
    pub details: Option<DiskDetails>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct DiskDetails {
    /// The newest signed commit point in the log, loaded or not.
    pub committed: Option<Checkpoint>,
    /// If the state is loaded.
    pub outlook: Option<Outlook>,
    /// Its note of the operators. It has the seqno 0, unless it is of this identity or a later one.
    pub operators: Option<OperatorsAt>,
    /// Whether that note is of this very identity.
    pub is_noted_here: bool,
    /// The operators' keys that it has seen revoked, unless that note is of an earlier identity or
    /// another branch.
    pub revoked: Revoked,
    /// Those of whom it needs more than one to have approved its fence.
    pub approvers: Option<(BTreeSet<Fingerprint>, Threshold)>,
    /// The ways that it has noted from this identity to later ones, opened or not.
    pub onward: Vec<Lineage>,
    /// Whether it has ever been a replica or a spare.
    pub has_served: bool,
    /// Whether its log is one that it was given with `--from`.
    pub is_import: bool,
    /// Whether it waits for a fence, and opens nothing until then.
    pub is_held: bool,
    /// Whether this data directory has served the identity, as a backup has not.
    pub is_own: bool,
    /// The commit point that it has noted beside its key, unless it has been cleared since it started.
    pub marked: Option<Checkpoint>,
    pub time_floor: Unused<Option<Time>>,
    pub late_claimants: Unused<Vec<String>>,
    pub broken_pledge: Unused<Option<Pledge>>,
    /// What it knows of its links to the listed nodes, if a service with keepers has stopped.
    pub links: BTreeMap<ReplicaId, Contact>,
    /// Where it has noted the ledger to have an archive.
    pub former_archive: Option<String>,
}

/// What became of one node's latest call to another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contact {
    Works,
    /// It failed, as it does at once if no process listens.
    Fails,
    /// Its answer is overdue.
    Silent,
}

impl DiskReport {
    pub fn details(&self) -> Option<&DiskDetails> {
        self.details.as_ref()
    }

    /// Its loaded log, as a history to recover.
    pub fn found(&self) -> Option<Found> {
        Some(Found {
            log: self.log_summary.clone()?,
            signed: self.signed_end?,
            place: String::new(),
            is_on_disk: true,
            is_in_memory: true,
            members: self.members.clone(),
            replicas: self.replicas.clone(),
            forks: Vec::new(),
            warnings: Vec::new(),
        })
    }
}

/// Restores the chosen log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Prepare {
    pub anchor: String,
    pub ballot: Ballot,
    pub holder: Member,
    pub log: LogEnd,
    /// The tree's root at that end.
    pub root: Option<Hash>,
    /// Set if it is no replica's own log, but one that the holder has found.
    pub found: Option<Checkpoint>,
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
    pub spares: Vec<Member>,
    /// The hash of the last cut's manifest, which also covers the log's unsigned entries.
    pub manifest: Option<Hash>,
    pub has_archive: bool,
    pub sites_needed: u32,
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
    /// Only in the record of an earlier release, whose replicas signed for it.
    #[serde(default)]
    pub grounds: Option<Grounds>,
}

impl RecoveryStep {
    /// The attempt that the step belongs to, if it is one that a later attempt overrules.
    pub fn ballot(&self) -> Option<Ballot> {
        match self {
            Self::Fence(RaiseFence { ballot, .. })
            | Self::MandatedFence(MandatedFence { ballot, .. })
            | Self::Prepare(Prepare { ballot, .. })
            | Self::PrepareBridge(PrepareBridge(Prepare { ballot, .. }))
            | Self::Mint(Mint { ballot, .. })
            | Self::Install(Install { ballot, .. })
            | Self::KeeperFence(KeeperFence { ballot, .. })
            | Self::KeeperAccept(KeeperAccept { ballot, .. })
            | Self::Record(Record { ballot, .. }) => Some(*ballot),
            Self::AcceptedRecord(AcceptedRecord { step, .. }) => Some(step.grounds.ballot),
            Self::KeeperPrepare(KeeperPrepare(grounds))
            | Self::KeeperRecord(KeeperRecord { grounds, .. }) => Some(grounds.ballot),
            Self::Look(_)
            | Self::Search(_)
            | Self::Compare(_)
            | Self::Prefetch(_)
            | Self::Stage(_)
            | Self::WatchStaging(_)
            | Self::AwaitLineage(_)
            | Self::EndDrill(_)
            | Self::KeepFile(_)
            | Self::Reach(_)
            | Self::AskVacancy(_)
            | Self::Enlist(_)
            | Self::AskLacking(_)
            | Self::KeeperLook(_)
            | Self::KeeperWithdraw(_)
            | Self::SignedWithdraw(_)
            | Self::Rehearse(_)
            | Self::TryChoices(_)
            | Self::CheckSealed(_)
            | Self::Watch(_)
            | Self::Deliver(_)
            | Self::Open(_)
            | Self::AwaitOpen(_)
            | Self::AwaitArchive(_) => None,
        }
    }

    /// Whether the step includes a restore or may be queued behind one, or may fetch a whole state.
    pub fn may_take_long(&self) -> bool {
        use RecoveryStep::{Install, Open, Prepare, Rehearse};
        matches!(self, Rehearse(_) | Prepare(_) | Install(_) | Open(_))
            || matches!(self, Self::PrepareBridge(_))
            || matches!(self, Self::KeeperAccept(_) | Self::AcceptedRecord(_))
            || matches!(
                self,
                Self::KeeperPrepare(_) | Self::KeeperRecord(_) | Self::TryChoices(_)
            )
    }
}
