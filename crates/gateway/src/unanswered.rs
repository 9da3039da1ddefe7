//! Why a message has no answer.

use std::sync::Arc;

use kedge_client::Error;
use kedge_iso20022::Fault;
use kedge_trust::Code;

/// The service did not say, so the message must be sent again. It has the client's error, if any.
#[derive(Clone)]
pub(crate) struct Unanswered(pub Fault, pub Option<Arc<Error>>);

impl Unanswered {
    pub fn new(why: impl std::fmt::Display) -> Self {
        Self(Fault::new("NARR", why.to_string()), None)
    }

    pub fn code(&self) -> Code {
        self.1.as_ref().map_or(Code::Unavailable, |it| it.code())
    }

    /// For a message that may have been applied before, or by an earlier step than the one that failed.
    pub fn in_doubt(self) -> Self {
        match self.1.as_deref() {
            Some(Error::Unavailable { last }) => {
                let text = format!("{}: send the same message again: {last}", self.code());
                Self(Fault::new("NARR", text), self.1)
            }
            _ => self,
        }
    }
}

impl From<Error> for Unanswered {
    fn from(error: Error) -> Self {
        tracing::warn!("{error}");
        let Self(fault, _) = Self::new(format_args!("{}: {error}", error.code()));
        Self(fault, Some(error.into()))
    }
}
