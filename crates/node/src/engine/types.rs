//! The Raft library's types, and their translation to and from ours.

use std::fmt;

use kedge_books::{Block, Member};
use kedge_protocol::Vote;
use kedge_rules::clearance::Candidacy;
use kedge_store::{Entry, EntryId, Index, Membership, Payload, ReplicaId};
use kedge_trust::Term;
use openraft::EntryPayload;
use openraft::impls::TokioRuntime;
use openraft::rt::deterministic_rng::DeterministicRng;
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::vote::leader_id_std::{CommittedLeaderId, LeaderId};

openraft::declare_raft_types!(
    pub Types:
        D = RaftBlock,
        R = (),
        Node = Member,
        // The default allows several leaders in one term, and a signed block names only its term.
        LeaderId = LeaderId<u64, u64>,
        AsyncRuntime = Seeded,
);

/// Tokio, with election timeouts that follow from the replica's own random number, so that a
/// simulation replays. Whatever makes Raft spawn a task must run inside [`Seeded::scope`].
pub type Seeded = DeterministicRng<TokioRuntime>;

pub type LogId = LogIdOf<Types>;
pub type RaftEntry = EntryOf<Types>;
pub type RaftVote = VoteOf<Types>;
pub type RaftMembership = openraft::Membership<u64, Member>;

pub struct RaftBlock(pub Block);

impl fmt::Display for RaftBlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "block up to seqno {}", self.0.last())
    }
}

impl fmt::Debug for RaftBlock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

pub fn log_id(id: EntryId) -> LogId {
    LogId::new(CommittedLeaderId::new(id.term.0), id.index.0)
}

pub fn entry_id(id: LogId) -> EntryId {
    EntryId {
        term: Term(id.leader_id.term),
        index: Index(id.index),
    }
}

pub fn raft_vote(vote: Vote) -> RaftVote {
    let leader_id = LeaderId {
        term: vote.candidacy.term.0,
        voted_for: vote.candidacy.replica.0,
    };
    RaftVote {
        leader_id,
        committed: vote.won,
    }
}

pub fn vote(vote: RaftVote) -> Vote {
    let LeaderId { term, voted_for } = vote.leader_id;
    Vote {
        candidacy: Candidacy {
            term: Term(term),
            replica: ReplicaId(voted_for),
        },
        won: vote.committed,
    }
}

pub fn raft_membership(membership: &Membership) -> RaftMembership {
    let voters = membership
        .voters
        .iter()
        .map(|set| set.iter().map(|id| id.0).collect());
    let members = membership
        .members
        .iter()
        .map(|(id, member)| (id.0, member.clone()));
    RaftMembership::new(
        voters.collect(),
        members.collect::<std::collections::BTreeMap<_, _>>(),
    )
    .expect("a verified membership names each of its voters")
}

fn membership(raft: &RaftMembership) -> Membership {
    let voters = raft
        .get_joint_config()
        .iter()
        .map(|set| set.iter().copied().map(ReplicaId).collect());
    let members = raft
        .nodes()
        .map(|(id, member)| (ReplicaId(*id), member.clone()));
    Membership {
        voters: voters.collect(),
        members: members.collect(),
    }
}

pub fn raft_entry(entry: &Entry) -> RaftEntry {
    let payload = match &entry.payload {
        Payload::Blank => EntryPayload::Blank,
        Payload::Members(members) => EntryPayload::Membership(raft_membership(&members.decode())),
        Payload::Block(block) => EntryPayload::Normal(RaftBlock(Block::clone(block))),
    };
    RaftEntry {
        log_id: log_id(entry.id),
        payload,
    }
}

/// Stands in for an entry that cannot be read. It is unsigned, so no follower would take it either.
pub fn stand_in(id: EntryId) -> RaftEntry {
    let block = Block {
        signature: Default::default(),
        first: Default::default(),
        count: 0,
        stamp: None,
        records: Default::default(),
        closes: None,
    };
    let payload = Payload::Block(block.into());
    raft_entry(&Entry { id, payload })
}

pub fn is_stand_in(entry: &Entry) -> bool {
    entry
        .block()
        .is_some_and(|block| block.signature.is_empty())
}

pub fn entry(entry: RaftEntry) -> Entry {
    let payload = match entry.payload {
        EntryPayload::Blank => Payload::Blank,
        EntryPayload::Membership(members) => Payload::Members(membership(&members).into()),
        EntryPayload::Normal(block) => Payload::Block(block.0.into()),
    };
    Entry {
        id: entry_id(entry.log_id),
        payload,
    }
}
