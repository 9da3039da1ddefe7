//! The steps of a disaster recovery, in the order in which the command sends them.

use std::path::PathBuf;

use bytes::Bytes;
use kedge_books::{Change, Member};
use kedge_restore::FirstSegment;
use kedge_store::EntryId;
use kedge_trust::{Code, Completeness};
use serde::{Deserialize, Serialize};

use super::Start;
use crate::Refusal;
use crate::rules::disks::LogSummary;
use crate::rules::fence::{Ballot, Fence};

/// One step for the identity that is being recovered.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// [`DiskReport`]. Changes nothing.
    Look { anchor: String },
    /// `Report`: restores the replica's own log beside whatever it is doing. Changes nothing.
    Rehearse {
        anchor: String,
        choices: Choices,
        /// The log's last entry when it was looked at.
        last: Option<EntryId>,
    },
    /// [`DiskReport`], taken once the fence is durable and the replica has stopped.
    Fence {
        anchor: String,
        ballot: Ballot,
        everyone: Vec<Member>,
    },
    /// `Report`: restores the chosen log.
    Prepare(Prepare),
    /// `Option<Progress>`: how far the restore has come. Changes nothing.
    Watch,
    /// [`Minted`]. With `replace_keys`, the opening block revokes every older operator and bank key.
    Mint {
        ballot: Ballot,
        completeness: Completeness,
        replicas: Vec<Member>,
        changes: Vec<Change>,
        replace_keys: bool,
    },
    /// `()`: the new epoch is durable on this disk, and still closed.
    Install {
        ballot: Ballot,
        minted: Minted,
        minter: Member,
    },
    /// `()`: the successor is durable, on a replica that has not restarted since its fence.
    Record {
        ballot: Ballot,
        start: Start,
        successor: Successor,
    },
    /// `()`: the operator has published this certificate, and supplies it as the replica's anchor.
    /// The replica that is `first` calls the roll without waiting for stragglers.
    Open { certificate: String, first: bool },
}

/// The operator's say in how the state is restored.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Choices {
    /// The only snapshot to try, as a path on the replicas' machines.
    pub snapshot: Option<PathBuf>,
    pub full_replay: bool,
    /// Receipts that the ledger must hold, each with a name for messages.
    pub receipts: Vec<(String, Bytes)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct DiskReport {
    pub start: Start,
    pub log_summary: Option<LogSummary>,
    pub members: Vec<Member>,
    pub fence: Option<Fence<Successor>>,
    /// What is wrong with this disk, or with this identity.
    pub trouble: Option<Refusal>,
}

impl DiskReport {
    pub fn has_trouble(&self, code: Code) -> bool {
        self.trouble
            .as_ref()
            .is_some_and(|trouble| trouble.is(code))
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Prepare {
    pub anchor: String,
    pub ballot: Ballot,
    pub holder: Member,
    pub last: Option<EntryId>,
    /// Where the best log among the other fenced disks ends.
    pub shared: Option<EntryId>,
    /// The replicas that answered, and so can supply files.
    pub sources: Vec<Member>,
    pub choices: Choices,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Minted {
    pub certificate: String,
    pub opening: FirstSegment,
}

/// The identity that follows a fenced one, and where its disks are.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Successor {
    pub certificate: String,
    pub replicas: Vec<Member>,
}

impl RecoveryStep {
    /// The attempt that the step belongs to, if it is one that a later attempt overrules.
    pub fn ballot(&self) -> Option<Ballot> {
        match self {
            Self::Fence { ballot, .. }
            | Self::Prepare(Prepare { ballot, .. })
            | Self::Mint { ballot, .. }
            | Self::Install { ballot, .. }
            | Self::Record { ballot, .. } => Some(*ballot),
            Self::Look { .. } | Self::Watch | Self::Rehearse { .. } | Self::Open { .. } => None,
        }
    }
}
