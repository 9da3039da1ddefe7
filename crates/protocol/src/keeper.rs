//! Calls to a keeper: from the leader, from replicas and spares, and from the other keepers.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use kedge_rules::keepers::unattended::Lull;
use kedge_rules::keepers::{self, Answer, End, Past, Start};
use kedge_rules::quorum::Quorum;
use kedge_store::{Entry, Index, ReplicaId, outline};
use kedge_trust::{
    Checkpoint, Committed, Fingerprint, KeeperList, Lineage, PublicKey, Seqno, ServiceKey,
    Signature, Signed, Silence, Time,
};
use serde::{Deserialize, Serialize};

use super::request::requests;
use super::steps::{Authority, KeeperReport, KeptSuccessor, SignedWithdraw};
use crate::{Entries, Reading};

/// A keeper's fence, with its record of a successor.
pub type Ending = keepers::Ending<KeptSuccessor, Authority>;
pub type Standing = keepers::Standing<KeptSuccessor, Authority>;

impl keepers::Authority for Authority {
    fn is_automatic(&self) -> bool {
        !matches!(self, Self::Operator { .. })
    }
}

requests! {
    pub enum KeeperCall {
        Keep(Keep) -> Answer,
        SignList(SignList) -> Signature,
        Probe(Probe) -> Answer,
        HasHistory(HasHistory) -> bool,
        Greet(Greet) -> Greeted,
        Entries(AskEntries) -> Vec<Entry>,
        Lineage(AskLineage) -> Lineage,
        Introduce(Introduce) -> Fingerprint,
        AwaitSilence(AwaitSilence) -> Awaited,
        Plead(Plea) -> (),
        VouchForPolicy(VouchForPolicy) -> Signature,
        FindIds(FindIds) -> IdMatches,
        KeepTimed(KeepTimed) -> (Answer, Reading),
        AgreeToChange(AgreeToChange) -> Awaited,
        VouchFor(VouchFor) -> Signature,
        Past(AskPast) -> (Answer, Past),
        Withdrawal(AskWithdrawal) -> Option<SignedWithdraw>,
        Witnessed(AskWitnessed) -> Option<Checkpoint>,
        GreetTimed(GreetTimed) -> (Greeted, Time),
    }
}

/// The leader's one message. It is answered once all that came before it is synced. Without entries
/// it is a heartbeat, or a read's question.
#[derive(Debug, Serialize, Deserialize)]
pub struct Keep {
    /// A signed [`Checkpoint`]. While payments flow, the blocks' headers say what is released.
    pub released: Option<Bytes>,
    pub delivery: Option<Delivery>,
    pub pulse: Option<Pulse>,
}

/// The same from version 4 on. The keeper adds the latest time that a block may have, and its newest format.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepTimed(pub Keep);

/// A leader's sign of life. It gives one only while it can commit, and release.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Pulse {
    /// How long ago a majority last answered it. Silence runs from then, and not from the later moment
    /// at which the leader gives that majority up.
    pub age: Duration,
    pub voters: Quorum,
    /// Those of them that answer it.
    pub present: BTreeSet<ReplicaId>,
}

/// What a replica or spare says of itself, by which keepers tell a pause from a disaster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plea {
    /// It runs, and takes back whatever it said before.
    Running,
    /// It hears enough replicas for an election or a roll call. This holds while it is repeated.
    Reopening,
    /// A person has started it on hold, for a recovery by hand. This too holds while it is repeated.
    Held,
    /// It is being stopped on purpose.
    Stopping,
    /// Its disk is full or hangs, so it helps no leader. This holds while it is repeated. From
    /// [`kedge_peer::Version::V4`] on.
    Unwritable,
}

/// A listed replica or spare waits for the keeper's report of silence, for [`Self::LONGEST`] at most.
/// It is refused with `stale_identity` as soon as the keeper goes on under a successor.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AwaitSilence {
    /// The latest from each keeper. Without a fresh one of its own, the keeper answers at once.
    pub challenges: Vec<u64>,
    /// The caller hears a leader, and a majority of the replicas. A keeper that hears no leader then
    /// answers early, to learn whether that is still so.
    pub is_led: bool,
}

impl AwaitSilence {
    pub const LONGEST: Duration = Duration::from_secs(1);
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Awaited {
    pub challenge: u64,
    pub silent: Option<Silent>,
    /// The keeper leaves this identity to the listed nodes: `recover_after` is set, and no operator
    /// has a fence on it.
    pub is_unattended: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Silent {
    pub word: Signed<Silence>,
    /// The reports behind its fence, if that is automatic. With them any node can finish the run.
    pub fenced_by: Vec<Signed<Silence>>,
    /// What a recovery's first look would find.
    pub look: KeeperReport,
    /// How long ago a run last worked behind a fence here. It is zero during a step.
    pub last_step: Option<Duration>,
}

/// Committed entries, of which the last is a block with transactions. With none, it says that the
/// leader has no entries that lead from the keeper's end to its own.
#[derive(Debug, Serialize, Deserialize)]
pub struct Delivery {
    /// The tree before them.
    pub after: Checkpoint,
    /// Their signed [`Committed`].
    committed: Bytes,
    pub entries: Entries,
}

impl Delivery {
    pub fn new(after: Checkpoint, entries: Entries, key: &ServiceKey) -> Self {
        Self {
            after,
            committed: statement(&entries).sign(key),
            entries,
        }
    }

    pub fn is_signed_by(&self, key: &PublicKey) -> bool {
        statement(&self.entries).is_signed(&self.committed, key)
    }
}

fn statement(entries: &[Entry]) -> Committed {
    let entries = outline(entries);
    Committed { entries }
}

/// The leader asks for a report that lets it fence, since the operators have named other keepers. It is
/// answered at once, with none unless it quotes a fresh challenge.
#[derive(Debug, Serialize, Deserialize)]
pub struct AgreeToChange {
    pub challenges: Vec<u64>,
}

/// Only release 0.5.0 asks this, and is refused.
#[derive(Debug, Serialize, Deserialize)]
pub struct SignList(pub KeeperList);

/// Asks the keeper to sign the policy that its released directory calls for.
#[derive(Debug, Serialize, Deserialize)]
pub struct VouchForPolicy(pub kedge_trust::Policy);

/// Asks a keeper to sign this, if it has worked out the same. Only format 5 calls for it.
#[derive(Debug, Serialize, Deserialize)]
pub struct VouchFor(pub kedge_books::Finding);

/// A replica asks how the keeper stands, to learn whether it could lead.
#[derive(Debug, Serialize, Deserialize)]
pub struct Probe;

/// Asks whether the keeper has verified a copy of all the sealed history that there is.
#[derive(Debug, Serialize, Deserialize)]
pub struct HasHistory;

/// Another keeper, under any identity, has its start stored and asks how this one stands.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Greet {
    pub start: Start,
    /// A point of some history, about which it asks.
    pub point: Checkpoint,
}

/// The same from version 5 on. The other keeper adds the latest time that it allows a block.
#[derive(Debug, Serialize, Deserialize)]
pub struct GreetTimed(pub Greet);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Greeted {
    pub answer: Answer,
    pub ending: Option<Ending>,
    /// How far it knows its log to be released.
    pub released: Option<End>,
    /// Where its sealed segments end.
    pub sealed: Seqno,
    /// Whether its log held the point, after that answer. `None` if it cannot read that part.
    pub holds: Option<bool>,
    /// How the service fell silent, if it has, and this keeper has run since before that.
    pub lull: Option<Lull>,
}

/// A keeper that cannot wake beside a rival block asks what another can prove. From version 4 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskPast;

/// Asks for the proof of the withdrawal that a keeper's fence shows. From version 4 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskWithdrawal;

/// A keeper whose end another cannot read asks how far that one has seen a majority hold its own log. From
/// version 5 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskWitnessed;

/// Asks for the way from the caller's identity to the keeper's.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskLineage;

/// Shows a keeper that has been away the lists and successions that lead to the caller's list. The
/// reply is that keeper's identity, from which they must begin.
#[derive(Debug, Serialize, Deserialize)]
pub struct Introduce(pub Box<Lineage>);

/// Asks for the first of the entries from `first` to `last`. None come if they cannot be read.
#[derive(Debug, Serialize, Deserialize)]
pub struct AskEntries {
    pub first: Index,
    pub last: Index,
}

/// A node that lacks runs asks where some payment ids may have been used. From version 4 on.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindIds {
    /// Each id's key, with its date if it is a UUIDv7.
    pub ids: Vec<([u8; 16], Option<Time>)>,
    /// The keeper must search at least this far,
    pub through: Seqno,
    /// in a history that has passed this point.
    pub history: Checkpoint,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct IdMatches {
    /// Each transaction that may have used an id, after that id's position.
    pub seqnos: Vec<(usize, Seqno)>,
    /// A UUIDv7 up to this date may have been used and forgotten.
    pub forgotten: Option<Time>,
}
