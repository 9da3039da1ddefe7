//! What replicas sign for each other during a recovery, so that none need believe the command.
//!
//! Only replicas read these, so each is signed in the form in which it travels.

use std::collections::BTreeSet;

use ciborium::Value;
use kedge_rules::disks::LogSummary;
use kedge_rules::fence::Ballot;
use kedge_rules::keepers::End;
use kedge_store::{EntryId, Tail};
use kedge_trust::{Fingerprint, Hash, Link, Roster, Seqno, Signed, Statement, Term};
use serde::{Deserialize, Serialize};

/// One replica's word on its fenced disk. Only the [`Grounds`] of an earlier release hold any.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencedDisk {
    pub identity: Fingerprint,
    /// The keys in its log's newest membership, whether they vote or not.
    pub members: BTreeSet<Fingerprint>,
    pub report: FenceReport,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceReport {
    pub ballot: Ballot,
    pub start: u64,
    pub log: LogSummary,
    pub root: Hash,
    pub voted: Term,
    pub record: Option<Recorded>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recorded {
    pub ballot: Ballot,
    pub successor: Hash,
    pub was_checked: bool,
}

/// The new replicas' word that one of them minted this identity, and that each has stored it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Installation {
    /// The hashes of its certificate and its link.
    pub certificate: Hash,
    pub link: Hash,
    /// The log that they restored.
    pub log: LogEnd,
    pub minter: Fingerprint,
}

/// What an earlier release stored with a successor for which its replicas signed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    pub link: Link,
    /// The parent's last roster, after the one before it if the voters were still changing.
    pub rosters: Vec<Roster>,
    pub new_roster: Roster,
    pub reports: Vec<Signed<FencedDisk>>,
    pub installation: Signed<Installation>,
}

pub fn certificate_hash(certificate: &str) -> Hash {
    Hash::sha256(certificate.as_bytes())
}

impl Statement for Installation {
    const DOMAIN: &'static str = "application/kedge.installation.v1";

    fn fields(&self) -> Vec<Value> {
        packed(self)
    }
}

pub(crate) fn packed(statement: &impl Serialize) -> Vec<Value> {
    let bytes = postcard::to_stdvec(statement).expect("our types have a postcard form");
    vec![Value::Bytes(bytes)]
}

/// Names a log by where it ends. Two logs that end alike hold the same transactions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogEnd {
    /// By its last entry and last transaction.
    Entry(Option<EntryId>, Seqno),
}

impl From<End> for LogEnd {
    fn from(end: End) -> Self {
        Self::Entry(Some(end.entry), end.seqno)
    }
}

impl LogEnd {
    pub fn last(&self) -> Option<EntryId> {
        let Self::Entry(last, _) = *self;
        last
    }

    pub fn is_end_of(&self, log: &Tail) -> bool {
        *self == Self::Entry(log.last_id(), log.last_seqno())
    }
}
