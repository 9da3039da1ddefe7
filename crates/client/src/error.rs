//! What can go wrong with a call, sorted by what the caller may conclude from it.

use std::path::PathBuf;

use kedge_trust::{Code, Seqno};
use kedge_wire::Problem;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The service gave a definite no. Repeating the call will not help.
    #[error("{}", problem.message)]
    Refused { status: u16, problem: Problem },
    /// No node took the call in time. None of its attempts was applied, or ever will be.
    #[error("the service did not take the request, and nothing was applied: {last}")]
    Unavailable { last: String },
    /// An attempt to write may have been applied. Only the same request again can tell.
    #[error("the outcome is unknown, so send the same request again: {last}")]
    OutcomeUnknown { last: String },
    /// [`Channel::pay`](crate::Channel::pay) was called while an earlier request is in doubt.
    #[error("request {sequence} on this channel has no known outcome yet; resolve it first")]
    Unresolved { sequence: u64 },
    #[error("the service's reply is not the expected JSON: {0}")]
    BadReply(#[from] serde_json::Error),
    #[error("the statement's movements do not lead to its closing balance; ask for it again")]
    Unbalanced,
    #[error("cannot use {}: {cause}", path.display())]
    File { path: PathBuf, cause: String },
    #[error("{0}")]
    Settings(String),
}

impl Error {
    /// With `history_lost`: the last seqno that the ledger kept of what this reader had read.
    pub fn lost_after(&self) -> Option<Seqno> {
        match self {
            Self::Refused { problem, .. } => problem.after,
            _ => None,
        }
    }

    /// A stable name for scripts: the service's own code, if it gave one.
    pub fn code(&self) -> Code {
        match self {
            Self::Refused { problem, .. } => Code::named(&problem.code),
            Self::Unavailable { .. } => Code::Unavailable,
            Self::OutcomeUnknown { .. } | Self::Unresolved { .. } => Code::OutcomeUnknown,
            Self::BadReply(_) | Self::Unbalanced => Code::BadReply,
            Self::File { .. } | Self::Settings(_) => Code::BadSettings,
        }
    }
}
