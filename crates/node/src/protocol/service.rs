//! Calls to a replica's running service.

use kedge_store::EntryId;
use kedge_trust::{Evidence, Fingerprint, Seqno};
use serde::{Deserialize, Serialize};

use super::request::requests;
use super::{Append, Appended, Reading, Start, Vote, VoteAsked, VoteGiven};
use crate::rules::clearance::Candidacy;

requests! {
    pub enum ServiceCall {
        Append(Append) -> (Appended, Reading),
        Vote(VoteAsked) -> VoteGiven,
        PreVote(PreVote) -> VoteGiven,
        Reach(Reach) -> Vote,
        Promise(Promise) -> (),
        Permit(Permit) -> (),
        Vouch(Vouch) -> EntryId,
        Submit(Submit) -> kedge_books::Reply,
        Confirm(Confirm) -> EntryId,
        Evidence(OwnEvidence) -> Option<Evidence>,
    }
}

/// Asks how the replica would vote. The answer binds nobody.
#[derive(Debug, Serialize, Deserialize)]
pub struct PreVote(pub VoteAsked);

/// The leader's log starts after `base`. A follower that lacks it refuses, and fetches a snapshot.
#[derive(Debug, Serialize, Deserialize)]
pub struct Reach {
    pub vote: Vote,
    pub base: EntryId,
}

/// Asks the replica to give a roll call its vote durably, from a disk that counts.
#[derive(Debug, Serialize, Deserialize)]
pub struct Promise {
    pub candidacy: Candidacy,
    pub last: Option<EntryId>,
    pub start: Start,
}

/// The roll call has enough promises, so the replica may help its candidate.
#[derive(Debug, Serialize, Deserialize)]
pub struct Permit {
    pub candidacy: Candidacy,
    pub start: Start,
}

/// Asks for an entry that the leader made after this call, once it is committed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Vouch;

/// A request from the holder of this key.
#[derive(Debug, Serialize, Deserialize)]
pub struct Submit(pub Fingerprint, pub kedge_books::Request);

/// Asks for a commit point that covers everything acknowledged before this call.
#[derive(Debug, Serialize, Deserialize)]
pub struct Confirm;

/// Asks what the replica itself computed for the cut at this seqno.
#[derive(Debug, Serialize, Deserialize)]
pub struct OwnEvidence(pub Seqno);
