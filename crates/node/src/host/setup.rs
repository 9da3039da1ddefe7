//! All that a replica is given, and so all that a test must fake.

use std::sync::Arc;

use kedge_api::feed::Subscriber;
use kedge_books::Member;
use kedge_peer::Network;
use kedge_protocol::{AnchorFile, Refusal};
use kedge_store::{Archive, Disk, FileSource};
use kedge_trust::{Fingerprint, OwnKey, Time};

use super::Vault;
use crate::config::LeaderTimeout;

pub struct Setup {
    pub name: String,
    /// The fingerprint of the node's own key.
    pub key: Fingerprint,
    /// That key, for statements that only this replica can make.
    pub own_key: OwnKey,
    /// That key's SubjectPublicKeyInfo, and the hosts that its HTTPS certificate names.
    pub spki: Vec<u8>,
    pub hosts: Vec<String>,
    /// A secret that follows from that key, with which the replica knows the files that it wrote.
    pub secret: [u8; 32],
    /// The operator's key, which is trusted until a ledger says who the operator is.
    pub operator: Fingerprint,
    /// The other operators' keys, which are trusted likewise, but cannot replace a ledger's.
    pub other_operators: Vec<Fingerprint>,
    /// The other replicas, likewise.
    pub peers: Vec<Member>,
    pub disk: Arc<dyn Disk>,
    pub archive: Option<Arc<Archive>>,
    /// Archived segments are dropped from the disk beyond this many bytes.
    pub disk_budget: Option<u64>,
    pub leader_timeout: LeaderTimeout,
    /// A one-member history to offer to a recovery. It is never changed.
    pub import: Option<Arc<dyn FileSource>>,
    /// Do and write nothing until a recovery fences this replica.
    pub hold: bool,
    pub drill: DrillRole,
    pub anchor: Arc<dyn AnchorFile>,
    pub vault: Arc<dyn Vault>,
    pub network: Arc<dyn Network>,
    /// Gives each engine the follower of its commits.
    pub subscribe: fn() -> Arc<dyn Subscriber>,
    /// The machine's own idea of the time. It is recorded, and decides nothing.
    pub clock: Box<dyn Fn() -> Time + Send + Sync>,
    /// Gives secret random bytes.
    pub entropy: Box<dyn Fn() -> [u8; 32] + Send + Sync>,
    /// A random number, new at every start.
    pub start: u64,
}

/// What a replica has to do with drills.
pub enum DrillRole {
    None,
    /// It can run one beside itself, in this folder.
    Host(Arc<dyn DrillFolder>),
    /// It is one.
    Guest,
}

/// The place for all of a drill's files and keys. Its calls block.
pub trait DrillFolder: Send + Sync {
    /// The drill that an earlier run of the process left, if there is one.
    fn open(&self) -> Result<Option<Setup>, Refusal>;

    /// Makes a drill, on hold, whose disk is a copy of the host's ledger as it is now.
    fn create(&self) -> Result<Setup, Refusal>;

    fn remove(&self) -> Result<(), Refusal>;
}

impl Setup {
    pub(crate) fn is_drill(&self) -> bool {
        matches!(self.drill, DrillRole::Guest)
    }
}
