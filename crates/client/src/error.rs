//! What can go wrong with a call, sorted by what the caller may conclude from it.

use std::fmt;
use std::path::{Path, PathBuf};

use kedge_books::Reason;
use kedge_trust::{Code, Fingerprint, Halt, Seqno};
use kedge_wire::{PaymentResult, Problem};

use crate::Pending;
use crate::trust::Ticket;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The service gave a definite no. Repeating the call will not help.
    #[error("{}", problem.message)]
    Refused { status: u16, problem: Problem },
    /// No node took the call in time. No attempt at this request was applied, or ever will be.
    #[error("the service did not take the request, and nothing was applied: {last}")]
    Unavailable { last: String },
    /// An attempt to write may have been applied. Only the same request again can tell.
    #[error("the outcome is unknown, so send the same request again: {last}")]
    OutcomeUnknown { last: String },
    /// The service has changed in a way that only a person may accept.
    #[error("{0}")]
    Halted(Box<Halted>),
    /// [`Channel::pay`](crate::Channel::pay) was called while an earlier request is in doubt.
    #[error(
        "request {sequence} on this channel has no known outcome yet, so this call sent nothing. \
         `Channel::resolve` sends that request again. If these are its payments, do not pay them too"
    )]
    Unresolved { sequence: u64 },
    /// A payment that was given to a [`Batcher`](crate::Batcher) may have been made.
    #[error("{0}")]
    Pending(Pending),
    /// The same, and the batcher is gone.
    #[error(
        "the batcher's runtime has ended, and this payment may have been made. Send it again only \
         if it has an id. Otherwise it may still be on its way, so send a payment that is sure to be \
         rejected on each of the batcher's channels, and only then look for it in the ledger"
    )]
    Abandoned,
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
            Self::Refused { problem, .. } if self.code() == Code::HistoryLost => problem.after,
            _ => None,
        }
    }

    /// For a cancellation that the service has refused.
    pub(crate) fn not_cancelled(result: PaymentResult) -> Self {
        let id = result.id.map(|it| it.to_string()).unwrap_or_default();
        let why = result.reason.map_or("", Reason::as_str);
        let outlook = match result.reason {
            Some(Reason::IdTooOld) => "A payment with that id may have settled",
            _ => "It may yet be paid, so cancel it again once that date has come",
        };
        let problem = Problem {
            code: Code::PaymentRejected.name().into(),
            message: format!("{id:?} was not cancelled, because of its date ({why}). {outlook}"),
            ..Problem::default()
        };
        let status = 409;
        Self::Refused { status, problem }
    }

    /// What this means for a request, or a series of them, that may have been applied before.
    pub fn in_doubt(self) -> Self {
        match self {
            Self::Unavailable { last } => Self::OutcomeUnknown { last },
            Self::Halted(halted) => Self::Halted(Box::new(Halted {
                in_doubt: true,
                ..*halted
            })),
            other => other,
        }
    }

    /// A stable name for scripts: the service's own code, if it gave one.
    pub fn code(&self) -> Code {
        match self {
            Self::Refused { problem, .. } => Code::named(&problem.code),
            Self::Unavailable { .. } => Code::Unavailable,
            Self::OutcomeUnknown { .. }
            | Self::Unresolved { .. }
            | Self::Pending(_)
            | Self::Abandoned => Code::OutcomeUnknown,
            Self::Halted(halted) => halted.halt.code(),
            Self::BadReply(_) | Self::Unbalanced => Code::BadReply,
            Self::File { .. } | Self::Settings(_) => Code::BadSettings,
        }
    }
}

/// Why the client does not follow the service by itself.
#[derive(Debug, Clone)]
pub struct Halted {
    pub halt: Halt,
    /// What keeps this client from following, where `halt` only says what the recovery admits.
    pub why: Option<String>,
    /// The identity that the node at `url` says is the service's. Nothing shows that it is.
    pub claimed: Option<Fingerprint>,
    pub url: String,
    /// The seqno to reconcile from, if something may be lost. What this client was told up to it is kept.
    pub after: Option<Seqno>,
    /// Whether an earlier attempt at this write may have been applied.
    pub in_doubt: bool,
    /// Whether it comes from one of the service's own nodes, so that waiting will not help.
    pub(crate) is_credible: bool,
    /// Whether the certificate that is held names no roster.
    pub(crate) is_by_hand: bool,
    pub(crate) is_drill: bool,
    /// What was held, if a listed node has gone on from that to a later identity.
    pub(crate) ends: Option<Ticket>,
    pub(crate) file: PathBuf,
    /// The state's path, if it is apart from `file`.
    pub(crate) state: Option<PathBuf>,
}

impl Halted {
    /// Whether waiting will not help. A mirror or a stranger may be lying while the replicas are down.
    pub fn is_credible(&self) -> bool {
        self.is_credible
    }

    /// Whether all that is wrong is that the operator has yet to hand out a certificate.
    pub(crate) fn awaits_certificate(&self) -> bool {
        self.is_by_hand && matches!(self.halt, Halt::SuccessionInvalid(_))
    }
}

impl fmt::Display for Halted {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}: {}. ", self.url, self.halt)?;
        if let Some(why) = &self.why {
            write!(out, "It is not followed: {why}. ")?;
        }
        if let (Some(after), None) = (self.after, self.halt.lost_after()) {
            write!(out, "Transactions after seqno {after} may be lost. ")?;
        }
        if self.in_doubt {
            write!(
                out,
                "This request may have been applied, so send the same one again afterwards. "
            )?;
        }
        let (file, claimed) = (self.file.display(), self.claimed);
        let state = self.state.as_ref();
        let state = state.map_or(String::new(), |path| format!(" --state {}", path.display()));
        match claimed {
            _ if self.is_drill => write!(
                out,
                "That machine runs a drill. Call the service's own nodes, and never put a drill's \
                 certificate in {file}"
            ),
            Some(claimed) => write!(
                out,
                "Stop paying, and have the operator confirm that the service is identity {claimed}. \
                 Then run `kedge follow --once --accept {claimed}{state}` on {file}, and reconcile before \
                 you pay again"
            ),
            None if self.is_by_hand => write!(
                out,
                "After a disaster recovery, get the new certificate from the operator, and put it in {file}"
            ),
            None => write!(
                out,
                "After a disaster recovery, get the new fingerprint from the operator, and run \
                 `kedge follow --once --accept FINGERPRINT{state}` on {file}"
            ),
        }
    }
}

pub(crate) fn unusable<E: fmt::Display>(path: &Path) -> impl FnOnce(E) -> Error {
    move |cause| Error::File {
        path: path.into(),
        cause: cause.to_string(),
    }
}
