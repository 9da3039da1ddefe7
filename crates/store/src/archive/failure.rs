//! What is kept of a failed request to S3.
//!
//! Failures end up in alarms and refusals that any bank can read, and a server's reply may quote
//! the request, its session token included. So only the status and the code are kept.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::iter::successors;
use std::time::Duration;

use object_store::RetryError;
use object_store::client::HttpError;

/// The kind of error for a file that is there, but in a storage class that cannot be read.
pub const IN_COLD_STORAGE: ErrorKind = ErrorKind::Unsupported;
/// The kind for a server that is overloaded or restarting.
pub(super) const BUSY: ErrorKind = ErrorKind::ResourceBusy;
/// The kind for a call that the server does not have.
pub(super) const NOT_OFFERED: ErrorKind = ErrorKind::AddrNotAvailable;
const LONGEST_CODE: usize = 64;

pub(super) fn to_io(error: object_store::Error) -> io::Error {
    let causes = || successors(Some(&error as &dyn Error), |&cause| cause.source());
    let request = causes().find_map(|cause| cause.downcast_ref::<RetryError>());
    if let Some((request, status)) = request.zip(request.and_then(RetryError::status)) {
        return refusal(status.as_u16(), request.body().unwrap_or_default());
    }
    match &error {
        // This is the credentials file's own failure.
        object_store::Error::Unauthenticated { source, .. } => {
            io::Error::new(ErrorKind::PermissionDenied, source.to_string())
        }
        _ if causes().any(|cause| cause.is::<HttpError>()) => broken(&error),
        _ => io::Error::other("its reply is not what S3 would give; check the endpoint and region"),
    }
}

/// A connection that failed, by its first cause.
pub(super) fn broken(error: &(dyn Error + 'static)) -> io::Error {
    let first = successors(Some(error), |&cause| cause.source()).last();
    let mut message = first.unwrap_or(error).to_string();
    if message.contains("UnknownIssuer") {
        message += ": name the authority of its certificate in AWS_CA_BUNDLE";
    }
    io::Error::other(message)
}

pub(super) async fn within<T>(limit: Duration, request: impl Future<Output = T>) -> io::Result<T> {
    let silent = |_| io::Error::new(ErrorKind::TimedOut, format!("it was silent for {limit:?}"));
    tokio::time::timeout(limit, request).await.map_err(silent)
}

/// The code says more than the status: S3 throttles with a 400 too, and a 404 may be about the
/// bucket, or come from a proxy that has lost its way to it.
pub(super) fn refusal(status: u16, body: &str) -> io::Error {
    use ErrorKind::{InvalidInput, NotFound, Other, PermissionDenied};
    let code = code_in(body);
    let (kind, meaning) = match (status, code.unwrap_or_default()) {
        (404, "NoSuchKey" | "NoSuchVersion") => (NotFound, ""),
        (404, _) if body.is_empty() => (NotFound, ""),
        (_, "NoSuchBucket" | "InvalidBucketName") => (InvalidInput, ": check the bucket's name"),
        (404, _) => (
            Other,
            ", but not as S3 does for a missing file: check the endpoint",
        ),
        (_, "InvalidObjectState") => (IN_COLD_STORAGE, ": the file is in cold storage"),
        (_, "SlowDown" | "RequestTimeout" | "RequestLimitExceeded" | "InternalError") => (BUSY, ""),
        (_, code) if code.contains("Throttl") || code == "KMS.KMSInternalException" => (BUSY, ""),
        (_, code) if code.starts_with("KMS.") => (PermissionDenied, ": check the encryption key"),
        (_, "RequestTimeTooSkewed") => (PermissionDenied, ": check this machine's clock"),
        (301 | 307, _)
        | (_, "AuthorizationHeaderMalformed" | "IllegalLocationConstraintException") => {
            (InvalidInput, ": check the endpoint and region")
        }
        (_, "AccessDenied") => (
            PermissionDenied,
            ": check the credentials, and the bucket's policy. If that demands encryption, set \
             AWS_SERVER_SIDE_ENCRYPTION",
        ),
        (401 | 403, _) | (_, "ExpiredToken" | "InvalidToken" | "TokenRefreshRequired") => {
            (PermissionDenied, ": check the credentials")
        }
        (405 | 501, _) | (_, "NotImplemented") => (NOT_OFFERED, ": the server lacks that call"),
        (507, _) => (ErrorKind::StorageFull, ": the server is full"),
        (408 | 409 | 429 | 500.., _) => (BUSY, ""),
        _ => (Other, ""),
    };
    let code = code.map(|code| format!(" {code}")).unwrap_or_default();
    io::Error::new(kind, format!("it answered {status}{code}{meaning}"))
}

/// Whether the gateway gave an answer that asking it again would not change.
pub(super) fn is_final(error: &io::Error) -> bool {
    use ErrorKind::{InvalidInput, NotFound, PermissionDenied};
    [
        NotFound,
        PermissionDenied,
        InvalidInput,
        IN_COLD_STORAGE,
        NOT_OFFERED,
    ]
    .contains(&error.kind())
}

fn code_in(body: &str) -> Option<&str> {
    let (code, _) = body.split_once("<Code>")?.1.split_once("</Code>")?;
    let is_a_word =
        code.len() <= LONGEST_CODE && code.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'.');
    is_a_word.then_some(code)
}
