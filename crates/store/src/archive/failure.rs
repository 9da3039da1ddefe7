//! What is kept of a failed request to S3.
//!
//! Failures end up in alarms and refusals that any bank can read, and a server's reply may quote
//! the request, its session token included. So only the status and the code are kept.

use std::error::Error;
use std::io::{self, ErrorKind};
use std::iter::successors;

use object_store::RetryError;
use object_store::client::HttpError;

/// The kind of error for a file that is there, but in a storage class that cannot be read.
pub const IN_COLD_STORAGE: ErrorKind = ErrorKind::Unsupported;
/// The kind for a server that is overloaded or restarting.
pub(super) const BUSY: ErrorKind = ErrorKind::ResourceBusy;
const LONGEST_CODE: usize = 64;

pub(super) fn to_io(error: object_store::Error) -> io::Error {
    let causes = || successors(Some(&error as &dyn Error), |&cause| cause.source());
    let request = causes().find_map(|cause| cause.downcast_ref::<RetryError>());
    if let Some((request, status)) = request.zip(request.and_then(RetryError::status)) {
        return refusal(status.as_u16(), request.body().and_then(code_in));
    }
    match &error {
        // This is the credentials file's own failure.
        object_store::Error::Unauthenticated { source, .. } => {
            io::Error::new(ErrorKind::PermissionDenied, source.to_string())
        }
        _ if causes().any(|cause| cause.is::<HttpError>()) => {
            io::Error::other(causes().last().unwrap_or(&error).to_string())
        }
        _ => io::Error::other("its reply is not what S3 would give; check the endpoint and region"),
    }
}

fn refusal(status: u16, code: Option<&str>) -> io::Error {
    let (kind, meaning) = match (status, code.unwrap_or_default()) {
        (_, "InvalidObjectState") => (IN_COLD_STORAGE, ": the file is in cold storage"),
        (_, "NoSuchBucket") => (ErrorKind::InvalidInput, ": check the bucket's name"),
        (404, _) => (ErrorKind::NotFound, ""),
        (401 | 403, _) | (_, "ExpiredToken" | "InvalidToken") => {
            (ErrorKind::PermissionDenied, ": check the credentials")
        }
        (429 | 500 | 502..=504, _) => (BUSY, ""),
        _ => (ErrorKind::Other, ""),
    };
    let code = code.map(|code| format!(" {code}")).unwrap_or_default();
    io::Error::new(kind, format!("it answered {status}{code}{meaning}"))
}

fn code_in(body: &str) -> Option<&str> {
    let (code, _) = body.split_once("<Code>")?.1.split_once("</Code>")?;
    let is_a_word = code.len() <= LONGEST_CODE && code.bytes().all(|b| b.is_ascii_alphanumeric());
    is_a_word.then_some(code)
}
