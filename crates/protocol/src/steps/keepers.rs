//! The steps of a recovery that only keepers take.

use std::collections::BTreeSet;

use ciborium::Value;
use kedge_books::{Member, Proposal};
use kedge_restore::FirstSegment;
use kedge_rules::fence::{Ballot, Fence};
use kedge_rules::keepers::{Answer, End, Report};
use kedge_rules::quorum::Quorum;
use kedge_store::ReplicaId;
use kedge_trust::{
    Checkpoint, Fingerprint, Hash, KeeperList, KeeperSuccession, Lineage, OwnKey, Signature,
    Signed, Silence, Statement, Term,
};
use serde::{Deserialize, Serialize};

use super::{Outlook, Settings, Successor};
use crate::statements::{Installation, packed};

/// Who raised a fence on a keeper. Every copy of the fence carries it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authority {
    Operator {
        key: Fingerprint,
        /// The plan with its signatures, where more than one operator is needed.
        approval: Option<Box<Proposal>>,
    },
    /// A listed replica or spare, on the reports of a majority of the keepers.
    Silence {
        key: Fingerprint,
        reports: Vec<Signed<Silence>>,
    },
}

impl Authority {
    /// The replica or spare that raised the fence.
    pub fn runner(&self) -> Option<Fingerprint> {
        match self {
            Self::Operator { .. } => None,
            Self::Silence { key, .. } => Some(*key),
        }
    }
}

/// A successor as a keeper records it: all that a later run needs to go on without its key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptSuccessor {
    pub opening: FirstSegment,
    /// The last steps that lead to its certificate, as minted. No signature on its own succession
    /// is ever stored with a record.
    pub lineage: Lineage,
    /// The word of its replicas that they hold its key.
    pub installation: Signed<Installation>,
    /// Whether the run that made it started by itself, whoever finishes it.
    pub is_automatic: bool,
    /// Those of the attempt that made it, by which any keeper can judge it again.
    pub grounds: Box<KeeperGrounds>,
}

impl KeptSuccessor {
    /// Stands for all of it in a keeper's signed report.
    pub fn hash(&self) -> Hash {
        Hash::sha256(&postcard::to_stdvec(self).expect("it has a postcard form"))
    }

    pub fn replicas(&self) -> Vec<Member> {
        let membership = self.opening.tail().membership().into_iter();
        (membership.flat_map(|(_, all)| all.members.into_values())).collect()
    }

    /// Oldest first.
    pub fn lists_of_parent(&self) -> Vec<&KeeperList> {
        let parent =
            (self.opening.head.link.as_ref()).map(|link| link.claims().previous.fingerprint());
        let lists = self.lineage.keeper_lists.iter().map(|list| &list.statement);
        lists.filter(|list| Some(list.identity) == parent).collect()
    }

    /// What keepers sign in the attempt `ballot`, whose record needs the lists `in_force`.
    pub fn succession(&self, ballot: Ballot, in_force: &Quorum) -> Option<KeeperSuccession> {
        let mut lists = self.lists_of_parent();
        let last = lists.pop()?;
        let is_in_force = |list: &KeeperList| {
            in_force.before_change()
                == Quorum::new([list.keys().iter().map(ReplicaId::of).collect()])
        };
        Some(KeeperSuccession {
            parent: last.identity,
            keepers: last.hash(),
            mid_change: lists.pop().is_some_and(is_in_force),
            ballot: (ballot.round, ballot.attempt),
            automatic: self.is_automatic,
            certificate: self.lineage.certificate.clone(),
            link: self.opening.head.link.clone()?,
        })
    }
}

impl From<&KeptSuccessor> for Successor {
    fn from(kept: &KeptSuccessor) -> Self {
        Self {
            certificate: kept.lineage.certificate.clone(),
            replicas: kept.replicas(),
            lineage: Some(kept.lineage.clone()),
            grounds: None,
        }
    }
}

/// Changes nothing, but that a keeper which missed the identity's succession follows it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperLook {
    pub succession: Option<Lineage>,
    /// The machines that may read the keeper's ledger for an hour, while the operator may.
    pub visitors: Vec<Fingerprint>,
    /// The other keepers' ends, of which it is to say whether it holds them.
    pub points: BTreeSet<Checkpoint>,
}

/// Answered once the fence is durable, and all that the keeper took before it is executed. It may be
/// repeated with more `points`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperFence {
    pub ballot: Ballot,
    pub approval: Option<Proposal>,
    /// The authority of a replica or spare. An operator shows none.
    pub silences: Vec<Signed<Silence>>,
    /// The machines that may read the keeper's ledger from now on, if an operator names them.
    pub readers: Vec<Fingerprint>,
    pub points: BTreeSet<Checkpoint>,
}

/// An operator gives up a recovery, so that one may start by itself and finish it. The fence stays.
/// The reply says whether there was anything to give up.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct KeeperWithdraw {
    /// Above every fence that is given up.
    pub ballot: Ballot,
    pub approval: Option<Proposal>,
}

/// The same from version 4 on. Only such a withdrawal passes from one keeper to another.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SignedWithdraw {
    pub step: KeeperWithdraw,
    pub signature: Signature,
}

impl SignedWithdraw {
    pub fn by(key: &OwnKey, identity: Fingerprint, step: KeeperWithdraw) -> Self {
        let signature = key.sign(&Withdrawn(identity, step.ballot));
        Self { step, signature }
    }

    /// Whose word it is, if it is about `identity`.
    pub fn signer(&self, identity: Fingerprint) -> Option<Fingerprint> {
        (self.signature).signer(&Withdrawn(identity, self.step.ballot))
    }
}

#[derive(Serialize)]
struct Withdrawn(Fingerprint, Ballot);

impl Statement for Withdrawn {
    const DOMAIN: &'static str = "application/kedge.withdrawal.v1";

    fn fields(&self) -> Vec<Value> {
        packed(self)
    }
}

/// What a keeper tells a recovery, all as of the end of its log.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperReport {
    /// Signed only in answer to a fence.
    pub word: Signed<KeepersWord>,
    /// The points that its log is known not to hold. Of one that it cannot read, it says nothing.
    pub lacks: BTreeSet<Checkpoint>,
    pub record: Option<KeptSuccessor>,
    /// Everyone on the lists that are in force.
    pub keepers: Vec<Member>,
    pub replicas: Vec<Member>,
    pub settings: Settings,
    pub outlook: Outlook,
    /// The steps that led to the identity, of which its ledger may lack the last.
    pub lineage: Option<Lineage>,
    /// How many replicas the operators last chose to have.
    pub strength: u32,
    /// The identities from which only unattended recoveries lead to this one. Their plans hold for it.
    pub continued: Vec<Fingerprint>,
}

impl KeeperReport {
    pub fn end(&self) -> Option<End> {
        self.word.statement.report.answer.end
    }

    /// Whether an unattended recovery since the operators' last may have done more than change the keepers.
    pub fn follows_an_outage(&self) -> bool {
        let lists = self.lineage.as_ref().map_or(&[][..], |it| &it.keeper_lists);
        !(self.continued.iter()).all(|parent| KeeperList::changed_after(lists, parent))
    }

    /// Whether the identity is fenced, or was made with no operator and has yet to open.
    pub fn is_in_mid_recovery(&self) -> bool {
        let is_unopened = self.end().is_some_and(|end| end.entry.term == Term(0));
        self.word.statement.fence.is_some() || is_unopened && !self.continued.is_empty()
    }
}

/// One keeper's word to the others, so that none need believe the command.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeepersWord {
    pub report: Report,
    /// It names a successor by [`KeptSuccessor::hash`].
    pub fence: Option<Fence<Hash>>,
    /// The replica or spare that raised that fence, unless an operator did.
    pub runner: Option<Fingerprint>,
}

impl Statement for KeepersWord {
    const DOMAIN: &'static str = "application/kedge.fenced-keeper.v1";

    fn fields(&self) -> Vec<Value> {
        packed(self)
    }
}

/// All from which a keeper makes the recovery's choice again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperGrounds {
    pub ballot: Ballot,
    pub words: Vec<Signed<KeepersWord>>,
    /// The operators attest that none of those keepers' disks was restored.
    pub is_attested: bool,
    pub approval: Option<Proposal>,
    /// The keepers that can supply the log, the best first.
    pub sources: Vec<Member>,
}

/// Has a keeper execute the chosen log to its end while the new replicas restore it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperPrepare(pub KeeperGrounds);

/// Answered once the successor, its opening and the log up to that are durable. A keeper with any
/// doubt refuses, so every record has been checked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperRecord {
    pub grounds: KeeperGrounds,
    pub successor: KeptSuccessor,
}

/// A node has a keeper accept one successor, by [`KeptSuccessor::hash`], under its ballot. From format 5 on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperAccept {
    pub ballot: Ballot,
    pub successor: Hash,
}

/// A keeper's word that it accepts no other successor under that ballot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub ballot: Ballot,
    pub successor: Hash,
    pub answer: Answer,
}

impl Statement for Acceptance {
    const DOMAIN: &'static str = "application/kedge.acceptance.v1";

    fn fields(&self) -> Vec<Value> {
        packed(self)
    }
}

/// The record of a successor that [needs acceptances](kedge_rules::keepers::needs_acceptances).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AcceptedRecord {
    pub step: KeeperRecord,
    pub acceptances: Vec<Signed<Acceptance>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeeperRecorded {
    pub answer: Answer,
    /// On the [succession](KeptSuccessor::succession).
    pub signature: Signature,
}
