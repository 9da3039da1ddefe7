//! Why a node will not do what was asked: a code for programs and a message for people.

use kedge_trust::Code;
use serde::{Deserialize, Serialize};

/// A refused or failed request. The message says what was found and what to do next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    pub code: Code,
    pub message: String,
}

impl Refusal {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self {
            code,
            message: message.into(),
        }
    }

    /// The service is closed for a recovery or a roll call. The request will never be applied.
    pub fn recovering(message: impl Into<String>) -> Self {
        Self::new(Code::Recovering, message)
    }

    /// This node is not yet current. The request will never be applied.
    pub fn catching_up(message: impl Into<String>) -> Self {
        Self::new(Code::CatchingUp, message)
    }

    /// No leader could be reached. The request will never be applied.
    pub fn no_leader() -> Self {
        Self::new(
            Code::NoLeader,
            "no leader is in touch with a majority; try again shortly",
        )
    }

    /// A queue is full. The request will never be applied.
    pub fn overloaded() -> Self {
        Self::new(
            Code::Overloaded,
            "too many requests are waiting; try again shortly",
        )
    }

    /// The request may or may not have been applied.
    pub fn outcome_unknown() -> Self {
        Self::new(
            Code::OutcomeUnknown,
            "the outcome is not known; send the same request again",
        )
    }

    /// A later recovery has taken over.
    pub fn superseded() -> Self {
        let message =
            "another recovery has taken over from this one; let it finish, or run this one again";
        Self::new(Code::RecoverySuperseded, message)
    }

    pub fn is_superseded(&self) -> bool {
        self.is(Code::RecoverySuperseded)
    }

    /// Whether a peer gave no answer at all, as opposed to refusing.
    pub fn is_silence(&self) -> bool {
        self.is(Code::Unreachable) || self.is(Code::NoReply)
    }

    pub fn is(&self, code: Code) -> bool {
        self.code == code
    }
}

impl From<kedge_rules::fence::Outbid> for Refusal {
    fn from(_: kedge_rules::fence::Outbid) -> Self {
        Self::superseded()
    }
}

impl From<std::io::Error> for Refusal {
    fn from(error: std::io::Error) -> Self {
        Self::new(Code::IoError, error.to_string())
    }
}

impl From<kedge_trust::Error> for Refusal {
    fn from(error: kedge_trust::Error) -> Self {
        Self::new(error.code(), error.to_string())
    }
}

impl From<kedge_store::Error> for Refusal {
    fn from(error: kedge_store::Error) -> Self {
        let is_io = matches!(
            error,
            kedge_store::Error::Io { .. } | kedge_store::Error::Poisoned
        );
        Self::new(
            if is_io {
                Code::IoError
            } else {
                Code::LedgerDamaged
            },
            error.to_string(),
        )
    }
}

impl From<kedge_restore::Error> for Refusal {
    fn from(error: kedge_restore::Error) -> Self {
        Self::new(error.code(), error.to_string())
    }
}

impl From<kedge_history::Error> for Refusal {
    fn from(error: kedge_history::Error) -> Self {
        Self::new(error.code(), error.to_string())
    }
}
