//! What a node says about itself.

use std::fmt;

use kedge_trust::{Epoch, Fingerprint, Format, Hash, Seqno};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    Mirror,
    /// Holds the log, with no vote. It takes no bank's request.
    Spare,
    /// Holds each payment before it is acknowledged, with no vote. It takes no bank's request.
    Keeper,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Readiness {
    Open,
    Recovering,
    CatchingUp,
}

/// How far a long job has come.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Progress {
    pub phase: String,
    pub done: u64,
    pub total: u64,
    pub seconds_left: Option<f64>,
}

impl fmt::Display for Progress {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}: {} of {}", self.phase, self.done, self.total)?;
        (self.seconds_left).map_or(Ok(()), |left| write!(out, ", about {left:.0} s left"))
    }
}

/// What a keeper says of itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeeperStanding {
    /// Whether the signed list of keepers names it. A new one is listed once it has caught up.
    pub listed: bool,
    /// Whether it has its ledger, and has heard a majority of the others since it started.
    pub counts: bool,
    /// Whether a recovery has fenced the identity here.
    pub fenced: bool,
}

/// What a leader has heard from the keepers in the last second. Each list holds names.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct KeepersHeard {
    pub listed: Vec<String>,
    /// How many of those must hold a payment.
    pub needed: u32,
    /// Those that count, are not fenced, and take this leader's entries.
    pub working: Vec<String>,
    /// Those of them that are not known to hold all the history and its ids. They help payments,
    /// and do not count towards surviving a disaster.
    #[serde(default)]
    pub incomplete: Vec<String>,
    pub fenced: Vec<String>,
    /// Those that hold transactions which this leader's log lacks.
    pub ahead: Vec<String>,
    /// Whether nothing can be released for want of keepers.
    pub too_few: bool,
    /// The operators have named other keepers or addresses, to which the service has yet to move.
    #[serde(default)]
    pub changing: bool,
}

/// The body of `GET /v1/status`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub name: String,
    /// The program's version. Release 0.1.0 gives none.
    #[serde(default)]
    pub version: String,
    /// The format of new transactions: 1 or 2. `None` until a ledger has verified.
    #[schema(value_type = Option<u8>)]
    pub format: Option<Format>,
    /// The format in which the ledger is stored from now on.
    pub storage_format: Option<u8>,
    pub role: Role,
    /// Its site in the directory, which is its own name unless it was given one.
    pub site: Option<String>,
    pub state: Readiness,
    /// Whether a majority confirmed, while this request waited, that the service commits.
    #[serde(default)]
    pub can_commit: bool,
    /// Only a keeper gives this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keeper: Option<KeeperStanding>,
    /// Only the leader of a service with keepers gives this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keepers: Option<KeepersHeard>,
    /// Only the leader gives this, and a keeper that counts and is not fenced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger_time: Option<crate::LedgerTime>,
    /// The directory's version as this node has applied it, which nobody has confirmed.
    #[serde(default)]
    pub directory_version: u64,
    /// When the node first opened after it started, in Unix seconds by its own clock.
    pub open_since: Option<f64>,
    /// Why the node is not open, and what the operator can do about it.
    pub message: Option<String>,
    /// `None` until a ledger has verified against the anchor.
    #[schema(value_type = Option<u64>)]
    pub epoch: Option<Epoch>,
    /// The anchor's.
    #[schema(value_type = String)]
    pub fingerprint: Fingerprint,
    #[schema(value_type = u64)]
    pub commit: Seqno,
    /// How many of those transactions the node has yet to sync. Its own disk may lag behind them.
    #[serde(default)]
    pub unsynced: u64,
    pub term: u64,
    pub leader: Option<String>,
    /// The replicas that vote. One that was added appears here once it has caught up.
    pub voters: Vec<String>,
    /// The removed replicas whose history a majority of the others is not yet known to have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaving: Vec<String>,
    /// Whether this node has verified a copy of every sealed segment: on its disk or, under a disk
    /// budget, in the archive.
    pub history_complete: bool,
    /// Whether the node votes and serves, and only its history keeps it from being `open`.
    #[serde(default)]
    pub refilling: bool,
    /// The fewest verified copies of any sealed segment that this node knows of. Left out until it
    /// has counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_copies: Option<u64>,
    /// Transactions that may have committed, and are not known to be in the archive; 0 if there is no
    /// archive. Left out until the node has counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unarchived: Option<u64>,
    /// Whether the archive has this identity's opening and the end of the history before it.
    #[serde(default)]
    pub opening_archived: bool,
    /// Whether the archive fails, refuses, or is not the known one. `alarms` says which.
    #[serde(default)]
    pub archive_failing: bool,
    /// Whether this replica has indexed the whole ledger by account, so that statements are quick.
    #[serde(default)]
    pub index_complete: bool,
    /// Absent on a mirror, and until a ledger has verified.
    #[serde(default)]
    pub ids: Option<crate::IdStatus>,
    /// The newest snapshot that this node has published or verified.
    #[schema(value_type = Option<u64>)]
    pub snapshot_seqno: Option<Seqno>,
    /// The state digest at `snapshot_seqno`.
    #[schema(value_type = Option<String>)]
    pub snapshot_digest: Option<Hash>,
    pub snapshot_bytes: u64,
    pub snapshot_bytes_served: u64,
    pub bytes_served: u64,
    /// The payments that this node has answered since it started, as its metric counts them.
    #[serde(default)]
    pub payments: u64,
    /// The restore in progress.
    pub progress: Option<Progress>,
    /// The scrub in progress.
    pub scrub: Option<Progress>,
    /// Why the service should be recovered soon, although it is healthy.
    #[serde(default)]
    pub recovery_due: Option<String>,
    /// What the service still lacks after it has recovered by itself. It is among the alarms too.
    #[serde(default)]
    pub below_strength: Option<String>,
    /// On the leader, with `recover_after`: why the service could not recover by itself if its
    /// replicas were lost now. It is among the alarms too.
    #[serde(default)]
    pub cannot_recover: Option<String>,
    /// Faults in this node's memory or disk that it has found since it started, newest last.
    pub alarms: Vec<String>,
}

impl Status {
    /// Whether the node takes requests, which it does before its history is complete.
    pub fn serves(&self) -> bool {
        self.state == Readiness::Open || self.refilling
    }

    /// Whether it is open, and yet could confirm no commit. A keeper never confirms one.
    pub fn is_stuck(&self) -> bool {
        self.state == Readiness::Open && !self.can_commit && self.role != Role::Keeper
    }

    /// Clients of release 0.2.0 refuse a status whose `format` they do not know.
    pub fn set_format(&mut self, format: Format) {
        (self.format, self.storage_format) = (Some(format.of_leaves()), Some(format.into()));
    }

    /// The status of a node that has verified nothing yet.
    pub fn starting(name: &str, role: Role, fingerprint: Fingerprint) -> Self {
        Self {
            name: name.into(),
            version: env!("CARGO_PKG_VERSION").into(),
            format: None,
            storage_format: None,
            site: None,
            role,
            state: Readiness::CatchingUp,
            can_commit: false,
            keeper: None,
            keepers: None,
            ledger_time: None,
            directory_version: 0,
            open_since: None,
            message: None,
            epoch: None,
            fingerprint,
            commit: Seqno(0),
            unsynced: 0,
            term: 0,
            leader: None,
            voters: Vec::new(),
            leaving: Vec::new(),
            history_complete: false,
            refilling: false,
            history_copies: None,
            unarchived: None,
            opening_archived: false,
            archive_failing: false,
            index_complete: false,
            ids: None,
            snapshot_seqno: None,
            snapshot_digest: None,
            snapshot_bytes: 0,
            snapshot_bytes_served: 0,
            bytes_served: 0,
            payments: 0,
            progress: None,
            scrub: None,
            recovery_due: None,
            below_strength: None,
            cannot_recover: None,
            alarms: Vec::new(),
        }
    }
}
