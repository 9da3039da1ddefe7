//! What replicas sign for each other during a recovery, so that none need believe the command.
//!
//! Only replicas read these, so each is signed in the form in which it travels.

use std::collections::BTreeSet;

use ciborium::Value;
use kedge_rules::fence::Ballot;
use kedge_rules::keepers::End;
use kedge_rules::succession::FenceReport;
use kedge_store::{EntryId, Tail};
use kedge_trust::{Fingerprint, Hash, Link, Roster, Seqno, Signed, Statement, Succession};
use serde::{Deserialize, Serialize};

/// One replica's word on its disk, once that can take nothing more.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FencedDisk {
    pub identity: Fingerprint,
    /// The keys in its log's newest membership, whether they vote or not.
    pub members: BTreeSet<Fingerprint>,
    /// It names a successor by the hash of its certificate.
    pub report: FenceReport<Hash>,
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

/// All that the parent's replicas need to judge a successor, from the attempt that minted it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    pub link: Link,
    /// The parent's last roster, after the one before it if the voters were still changing.
    pub rosters: Vec<Roster>,
    pub new_roster: Roster,
    pub reports: Vec<Signed<FencedDisk>>,
    pub installation: Signed<Installation>,
}

impl Grounds {
    /// What the replicas sign in the attempt `ballot`.
    pub fn succession(&self, certificate: &str, ballot: Ballot) -> Option<Succession> {
        Some(Succession {
            parent: self.link.claims().previous.fingerprint(),
            roster: self.rosters.last()?.hash(),
            mid_change: self.rosters.len() > 1,
            ballot: (ballot.round, ballot.attempt),
            certificate: certificate.into(),
            link: self.link.clone(),
        })
    }
}

pub fn certificate_hash(certificate: &str) -> Hash {
    Hash::sha256(certificate.as_bytes())
}

impl Statement for FencedDisk {
    const DOMAIN: &'static str = "application/kedge.fenced-disk.v1";

    fn fields(&self) -> Vec<Value> {
        packed(self)
    }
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
