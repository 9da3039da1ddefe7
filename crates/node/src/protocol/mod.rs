//! What replicas say to each other, and what the recovery command says to them.
//!
//! Each call names the type of its reply. Every reply can also be a [`Refusal`].

mod connection;
mod consensus;
mod steps;

use bytes::Bytes;
use kedge_books::{Member, Request};
use kedge_store::EntryId;
use kedge_trust::{Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

pub use connection::{Connection, Connections, reply};
pub use consensus::{Append, Appended, Vote, VoteAsked, VoteGiven};
pub use steps::{Choices, DiskReport, Minted, Prepare, RecoveryStep, Successor};

use crate::Refusal;
use crate::rules::clearance::Candidacy;
use crate::rules::roll_call::Presence;

/// A postcard value of the type that the call names.
pub type Reply = Result<Bytes, Refusal>;

/// Tells one run of a replica's process from every other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// For the replica's running service, which must be under this identity.
    Service(Fingerprint, ServiceCall),
    /// [`Roll`].
    Roll(Fingerprint),
    /// The identity's private key in PEM, as a `String`. For replicas only.
    Key(Fingerprint),
    /// `Vec<(String, u64)>`: the names and sizes of the files in a folder.
    List(String),
    /// `Option<Bytes>`: part of a file, unless there is no such file.
    Read { name: String, start: u64, end: u64 },
    /// From the operator only.
    Recovery(Fingerprint, Box<RecoveryStep>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ServiceCall {
    /// [`Appended`].
    Append(Append),
    /// [`VoteGiven`].
    Vote(VoteAsked),
    /// [`VoteGiven`], which binds nobody.
    PreVote(VoteAsked),
    /// [`Vote`]. The leader's log starts after `base`. A follower that lacks it refuses, and
    /// fetches a snapshot.
    Reach { vote: Vote, base: EntryId },
    /// `()`: the replica has durably given a roll call its vote, from a disk that counts.
    Promise {
        candidacy: Candidacy,
        last: Option<EntryId>,
        start: Start,
    },
    /// `()`: the roll call has enough promises, so the replica may help its candidate.
    Permit { candidacy: Candidacy, start: Start },
    /// `EntryId`: an entry that the leader made after this call, once it is committed.
    Vouch,
    /// `kedge_books::Reply`, to a request from the holder of this key.
    Submit(Fingerprint, Request),
    /// `EntryId`: a commit point that covers everything acknowledged before this call.
    Confirm,
    /// `Option<Evidence>`: what the replica itself computed for the cut at this seqno.
    Evidence(Seqno),
}

/// A replica's answer to the roll.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Roll {
    pub start: Start,
    pub presence: Presence,
    pub leading: bool,
    /// The end of its last sealed segment, which is committed.
    pub sealed: Option<(EntryId, Seqno)>,
    /// The replicas that it knows of.
    pub members: Vec<Member>,
}

impl Roll {
    pub fn is_cleared(&self) -> bool {
        self.presence
            .log_summary
            .as_ref()
            .is_some_and(|log_summary| log_summary.cleared)
    }
}
