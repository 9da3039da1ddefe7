//! What the operator's folder keeps of each identity that a recovery publishes.
//!
//! The machines that knew it may all be gone by the time that it is needed.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use kedge_books::Member;
use kedge_protocol::steps::Prepared;
use kedge_restore::Warning;
use kedge_rules::notice::Served;
use kedge_trust::{Checkpoint, Completeness, Fingerprint, Hash, Lineage, Link, Seqno};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Publication {
    /// Where the identity left its parent's history.
    pub link: Option<Link>,
    /// The keepers' word for it. They go on under the identity only once it is published, so a rerun may
    /// have to tell them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub succession: Option<Lineage>,
    /// Kept until a command has told the operator, and brought the files up to date.
    pub unreported: Option<Unreported>,
    /// Likewise, if the run minted it.
    pub opening: Option<Opening>,
    /// Of the identities that were taken for lost on the way to this one. The next recovery hands them
    /// on, since no archive may have had them before the machines that kept them were lost too.
    #[serde(default)]
    pub notices: Vec<Served>,
}

/// What a rerun needs to open a published identity, as the run that minted it would have.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Opening {
    /// The certificate of the identity that it ended.
    pub parent: String,
    pub replicas: Vec<Member>,
    pub signed: Option<Lineage>,
    pub minting: Minting,
}

/// Kept before an identity is recorded, so that a rerun under the same plan can open it.
///
/// A run is killed after its record. The rerun would have to recover that identity in turn: with a
/// second loss in the last resort, and otherwise in a race with replicas that open it by themselves.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Draft {
    /// The hash of the approved plan, if there was one.
    pub plan: Option<Hash>,
    pub minting: Minting,
}

/// What the minter of an identity gave.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Minting {
    pub restored: Prepared,
    pub lineage: Lineage,
    /// The keepers that it brings in, and the last seqno of its opening.
    #[serde(default)]
    pub founders: Vec<Member>,
    #[serde(default)]
    pub opened_at: Seqno,
    /// The keepers that it leaves behind, and from which its replicas may have to copy the history.
    #[serde(default)]
    pub survivors: Vec<Member>,
}

/// All that a recovery has done since the identity that last served.
///
/// A run accepts a loss, publishes its certificate and is killed. The rerun loses nothing itself. If
/// it said just that, nobody would tell the banks, and the lost machines would stay listed.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Unreported {
    /// That identity's certificate, which the banks hold.
    pub origin: String,
    /// The version of its directory, as the first approved plan had it.
    #[serde(default)]
    pub version: Option<u64>,
    /// The hashes of the plans so far, and all that they superseded. A new plan supersedes these.
    #[serde(default)]
    pub plans: BTreeSet<Fingerprint>,
    /// Where the first step ended it.
    #[serde(default)]
    pub end: Option<Checkpoint>,
    pub loss: Option<Completeness>,
    /// The grounds of a step that had only a bare majority of the keepers.
    #[serde(default)]
    pub bare_majority: Option<Completeness>,
    /// Whether no keepers signed for some step, so that only its plan can lead the banks on.
    #[serde(default)]
    pub is_unsigned: bool,
    /// Whether a later plan has taken that one's place, so that nothing can.
    #[serde(default)]
    pub is_stranded: bool,
    /// Whether some step went without its keepers, and brought in new ones.
    #[serde(default)]
    pub is_last_resort: bool,
    /// The names of the nodes that were dropped.
    pub lost: Vec<String>,
    /// And of those that were seated although the ledger did not list them.
    #[serde(default)]
    pub joined: BTreeSet<String>,
    /// What its searches found amiss with the history. A rerun has no need to search.
    #[serde(default)]
    pub warnings: Vec<Warning>,
}

impl Unreported {
    /// Whether the keepers' word alone leads no bank this far.
    pub fn needs_plan(&self) -> bool {
        self.loss.is_some() || self.is_unsigned
    }
}

/// `identity`, and then its ancestors as far as `parents` has them.
pub fn ancestry(
    identity: Fingerprint,
    parents: &BTreeMap<Fingerprint, Fingerprint>,
) -> impl Iterator<Item = Fingerprint> {
    successors(Some(identity), |child| parents.get(child).copied()).take(parents.len() + 1)
}
