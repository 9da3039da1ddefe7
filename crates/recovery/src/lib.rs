//! Disaster recovery, as the operator's command drives it, or a node that nobody attends.
//!
//! The command holds no state and no service key. It can be killed at any point, or run twice at
//! once. [`Machine`] takes every decision, and does no I/O: replies and timers go in, and calls come
//! out. [`recover`] and [`dry_run`] drive it over the network, and the model drives it too.

mod approval;
mod detector;
mod driver;
mod grounds;
mod import;
mod machine;
mod outcome;
mod publication;
mod round;
mod seats;
mod staging;
mod survey;
mod timers;
mod withdrawal;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kedge_books::{Change, Member, Proposal};
use kedge_protocol::Refusal;
use kedge_rules::notice::Served;
use kedge_store::ReplicaId;
use kedge_trust::{Anchor, Checkpoint, Fingerprint, Lineage, Link, OwnKey, RecoveryPlan};

pub use detector::Health;
pub use driver::{dry_run, end_drill, foresee_unattended, hand_in, recover, recover_unattended};
pub use grounds::Grounds;
pub use import::check_import_has_room;
pub use kedge_protocol::Choices;
pub use kedge_rules::disks::Attestation;
pub use machine::{Action, Ending, Event, Machine, Ticket, Unattended};
pub use outcome::{Findings, Following, Outcome, Preview, Refused, ReplicaWork, StepTime};
pub use publication::{Draft, Opening, Publication, Unreported, ancestry};
pub use staging::{Staged, Staging};
pub use timers::Timer;
pub use withdrawal::{Withdrawal, withdraw};

/// Whose word a recovery takes for the ledger's end. It is settled before anything is fenced.
#[derive(Clone)]
pub enum Kind {
    /// The keepers prove the end, and sign for the successor.
    ThroughKeepers,
    /// The same, run by a listed replica or spare.
    Unattended(Unattended),
    /// Takes the furthest history on any source, records a possible loss, and opens with new keepers.
    /// With none named, those are all of the operator's file that answer and are empty.
    LastResort { new_keepers: Option<Vec<Member>> },
    /// Makes a practice copy on the plan's `replicas`, and calls no other node.
    Drill,
    /// Takes the one-member history that the replicas were given with `--from`. All its keys and nodes
    /// go, and these changes take their place.
    Import(Vec<Change>),
}

impl Kind {
    pub const LAST_RESORT: Self = Self::LastResort { new_keepers: None };
}

/// What the operator asks for.
#[derive(Clone)]
pub struct Plan {
    pub kind: Kind,
    /// The identity to recover from: the newest certificate.
    pub anchor: Anchor,
    /// The replicas in the operator's file. No other node but its spares is ever stopped or changed.
    pub contacts: Vec<Member>,
    pub spares: Vec<Member>,
    /// Told where the service has gone. The last resort also asks what they have heard.
    pub mirrors: Vec<Member>,
    /// Those of the operator's file. Any other that a list names is asked too.
    pub keepers: Vec<Member>,
    /// The nodes that the operator's file has as removed or lost.
    pub removed: Vec<Member>,
    /// The key that runs the command.
    pub operator: Option<Fingerprint>,
    /// Its private half, which signs the notice of the recovery.
    pub own_key: Option<Arc<OwnKey>>,
    /// The notices of the recoveries that led to the identity.
    pub notices: Vec<Served>,
    /// The keepers' word for the identity, if a recovery through them published it to the operator.
    pub succession: Option<Lineage>,
    /// The successors of the identity that were published to the operator, each with its link if
    /// that was kept.
    pub published: BTreeMap<Fingerprint, Option<Link>>,
    /// The branch of the operator's own certificate, oldest first, if it is another one and no command
    /// has seen it open.
    pub unfinished: Vec<Anchor>,
    /// The parent of every identity that was published to the operator.
    pub parents: BTreeMap<Fingerprint, Fingerprint>,
    /// What the run that published the identity did, if it did not live to say so.
    pub unreported: Option<Unreported>,
    /// How that run would have gone on.
    pub opening: Option<Opening>,
    /// What the last run from this folder minted, and may have recorded.
    pub draft: Option<Draft>,
    /// The operator's folder keeps the identity's opening, which may fill a hole in the history. So one
    /// is refused as damage, for that to be handed in first.
    pub has_opening: bool,
    /// The site of each node that names one.
    pub sites: BTreeMap<String, String>,
    /// The new epoch's replicas. `None` leaves the choice to the recovery.
    pub replicas: Option<Vec<Member>>,
    /// The operators' signatures, where more than one is needed.
    pub approval: Option<Proposal>,
    pub choices: Choices,
    pub attestation: Attestation,
    /// The dry run is for a plan, which names the new replicas.
    pub proposes: bool,
    /// The last resort's dry run plans for the loss of whatever follows the furthest history.
    pub proposes_loss: bool,
    /// Only a history that holds this is recovered.
    pub floor: Option<Checkpoint>,
    /// The archive that the operator's files name.
    pub archive: Option<String>,
    /// Go on although a configured archive cannot be read.
    pub without_archive: bool,
    /// Earlier successors of the identity that are abandoned.
    pub supersedes: BTreeSet<Fingerprint>,
    /// The plans that were made from the operator's folder, by their hashes. Those may be superseded too.
    pub plans_made: BTreeMap<Fingerprint, RecoveryPlan>,
    /// Unique to this run: a random number.
    pub attempt: u64,
    /// Called after each step.
    pub passed: Arc<dyn Fn(Milestone) + Send + Sync>,
    /// Keeps the note on an identity durably.
    pub keep: Arc<Keep>,
    /// Keeps the next [`Self::draft`]. Without it a rerun takes one step more.
    pub keep_draft: Arc<dyn Fn(&Draft) + Send + Sync>,
}

type Keep = dyn Fn(Fingerprint, &Publication) -> Result<(), Refusal> + Send + Sync;

/// A step that a recovery has finished.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Milestone {
    Look,
    Fence,
    /// The chosen log is restored.
    Choose,
    /// The new identity is installed.
    Mint,
    Record,
    Publish,
    Open,
}

impl Plan {
    /// The plain recovery of `anchor` from `contacts`.
    pub fn new(anchor: Anchor, contacts: Vec<Member>, attempt: u64) -> Self {
        Self {
            kind: Kind::ThroughKeepers,
            anchor,
            contacts,
            spares: Vec::new(),
            mirrors: Vec::new(),
            removed: Vec::new(),
            keepers: Vec::new(),
            succession: None,
            operator: None,
            own_key: None,
            notices: Vec::new(),
            published: BTreeMap::new(),
            unfinished: Vec::new(),
            parents: BTreeMap::new(),
            unreported: None,
            opening: None,
            draft: None,
            keep_draft: Arc::new(|_| ()),
            has_opening: false,
            proposes: false,
            keep: Arc::new(|_, _| Ok(())),
            sites: BTreeMap::new(),
            replicas: None,
            approval: None,
            choices: Choices::default(),
            attestation: Attestation::default(),
            proposes_loss: false,
            floor: None,
            archive: None,
            without_archive: false,
            supersedes: BTreeSet::new(),
            plans_made: BTreeMap::new(),
            attempt,
            passed: Arc::new(drop),
        }
    }

    /// Makes it the recovery of a later identity, of which the operator's folder knows nothing.
    pub fn move_to(&mut self, successor: Anchor) {
        (self.anchor, self.succession) = (successor, None);
        (self.published, self.opening, self.has_opening) = Default::default();
        self.unfinished.clear();
    }

    pub fn is_last_resort(&self) -> bool {
        matches!(self.kind, Kind::LastResort { .. })
    }

    pub fn is_drill(&self) -> bool {
        matches!(self.kind, Kind::Drill)
    }

    pub fn is_import(&self) -> bool {
        matches!(self.kind, Kind::Import(_))
    }

    /// Whether it makes a copy of the history, and leaves the service alone that has written it.
    pub fn is_copy(&self) -> bool {
        self.is_drill() || self.is_import()
    }

    pub fn unattended(&self) -> Option<&Unattended> {
        match &self.kind {
            Kind::Unattended(unattended) => Some(unattended),
            _ => None,
        }
    }

    /// The machines that may be asked to change anything, in the order of the operator's file.
    fn machines(&self) -> impl Iterator<Item = &Member> {
        let is_named = |member: &&Member| self.replicas.iter().flatten().any(|one| one == *member);
        let listed = self.contacts.iter().chain(&self.spares);
        listed.filter(move |member| !self.is_drill() || is_named(member))
    }

    fn machine(&self, id: &ReplicaId) -> Option<&Member> {
        self.machines().find(|member| id_of(member) == *id)
    }

    /// A node from which the new replicas may read.
    fn source(&self, id: &ReplicaId) -> Option<&Member> {
        self.machine(id).or(self.keeper(id))
    }

    fn keeper(&self, id: &ReplicaId) -> Option<&Member> {
        self.keepers.iter().find(|keeper| id_of(keeper) == *id)
    }

    fn is_spare(&self, id: &ReplicaId) -> bool {
        self.spares.iter().any(|spare| id_of(spare) == *id)
    }

    fn name(&self, id: &ReplicaId) -> &str {
        let mut nodes = self.machines().chain(&self.keepers).chain(&self.mirrors);
        (nodes.find(|member| id_of(member) == *id)).map_or("an unlisted node", |one| &one.name)
    }

    /// A node that names no site is a site of its own.
    fn site<'a>(&'a self, member: &'a Member) -> &'a str {
        self.sites.get(&member.name).unwrap_or(&member.name)
    }

    /// `member` at the operator's address for it, which overrides the ledger's.
    fn corrected(&self, member: &Member) -> Member {
        self.machine(&id_of(member)).unwrap_or(member).clone()
    }
}

type Ids = BTreeSet<ReplicaId>;

fn id_of(member: &Member) -> ReplicaId {
    ReplicaId::of(&member.key)
}
