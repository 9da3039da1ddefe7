//! The one form of every error reply, and the HTTP status of each code.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use kedge_books::TurnedBack;
use kedge_protocol::Refusal;
use kedge_trust::Code;
use kedge_wire::{Problem, ProblemBody};

use super::query::{Loss, TooEarly};

/// Parsers quote what they could not read, which can be most of a request.
const MAX_MESSAGE_BYTES: usize = 1024;

#[derive(Debug)]
pub(super) struct ApiError(pub(super) Problem);

impl ApiError {
    pub(super) fn new(code: Code, message: impl Into<String>) -> Self {
        Refusal::new(code, message).into()
    }

    pub(super) fn malformed(cause: impl std::fmt::Display) -> Self {
        let mut message = cause.to_string();
        if message.len() > MAX_MESSAGE_BYTES {
            // The end says where the fault is.
            let keep = MAX_MESSAGE_BYTES / 2;
            let cut =
                message.floor_char_boundary(keep)..message.ceil_char_boundary(message.len() - keep);
            message.replace_range(cut, " ... ");
        }
        Self::new(Code::BadRequest, message)
    }

    fn status(&self) -> StatusCode {
        match Code::named(&self.0.code) {
            Code::BadRequest | Code::TooManyChannels | Code::ChangeRefused => {
                StatusCode::BAD_REQUEST
            }
            Code::CertificateRequired => StatusCode::UNAUTHORIZED,
            Code::UnknownKey
            | Code::Forbidden
            | Code::SignatureRequired
            | Code::OrderInvalid
            | Code::OrderElsewhere
            | Code::OrderUntimely => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::ReadOnly | Code::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            Code::BodyTooSlow => StatusCode::REQUEST_TIMEOUT,
            Code::SequenceConflict
            | Code::PartlyApplied
            | Code::PreconditionNeeded
            | Code::Overtaken
            | Code::HistoryLost
            | Code::HistoryDiverged => StatusCode::CONFLICT,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            // Whatever else a node refuses is its own trouble, which another may not share.
            _ => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl From<Refusal> for ApiError {
    fn from(Refusal { code, message }: Refusal) -> Self {
        Self(Problem {
            code: code.to_string(),
            message,
            expected: None,
            after: None,
            epoch: None,
            precondition: None,
            previous: None,
            now: None,
        })
    }
}

impl ApiError {
    /// For a page that starts at a seqno beyond `loss`. That reader may have lost nothing.
    pub(super) fn unacknowledged(loss: Loss) -> Self {
        let (Loss { after, epoch }, mut error) = (loss, Self::from(loss));
        error.0.message = format!(
            "the recovery into epoch {epoch} accepted the loss of anything after seqno {after}, \
             and `from` cannot say whether you read any of that. If the last transaction that you \
             read is still in the ledger, with its seqno and time, you did not: undo nothing. \
             Otherwise undo what you recorded from beyond {after}, and read from {}. Once that \
             holds for all your readers, POST /v1/recoveries/{epoch}/acknowledge, or run \
             `kedge acknowledge {epoch}`. A reader with a cursor needs neither",
            after.next()
        );
        error
    }
}

impl From<Loss> for ApiError {
    fn from(Loss { after, epoch }: Loss) -> Self {
        let message = format!(
            "a recovery lost the transactions after seqno {after}, and their seqnos have been \
             used again. Undo what you recorded from beyond {after}, then read from {}",
            after.next()
        );
        let mut error = Self::new(Code::HistoryLost, message);
        (error.0.after, error.0.epoch) = (Some(after), Some(epoch));
        error
    }
}

impl From<TooEarly> for ApiError {
    fn from(early: TooEarly) -> Self {
        let mut error = Self::from(Refusal::from(early));
        error.0.now = Some(early.now.into());
        error
    }
}

impl From<TurnedBack> for ApiError {
    fn from(why: TurnedBack) -> Self {
        let (mut error, precondition) = match why {
            TurnedBack::Stale(precondition) => {
                let message = "nothing was applied, since a late attempt at this could undo a later change; \
                    send the same request again, with error.precondition as its Kedge-Precondition";
                (Self::new(Code::PreconditionNeeded, message), precondition)
            }
            TurnedBack::Overtaken(precondition) => {
                let message = "another change was made while this one was on its way. If an earlier \
                    attempt at this one got no answer, it may have been made and then undone, so \
                    look at what holds now before you ask for it again";
                (Self::new(Code::Overtaken, message), precondition)
            }
        };
        error.0.precondition = Some(precondition.to_string().into());
        error
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::malformed(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::malformed(rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.status();
        let mut response = (status, Json(ProblemBody { error: self.0 })).into_response();
        if status == StatusCode::SERVICE_UNAVAILABLE {
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}
