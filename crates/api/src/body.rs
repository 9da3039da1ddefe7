//! Reads a request's body within limits of size, time and the caller's share.

use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use kedge_trust::Code;
use kedge_wire::MAX_BODY_BYTES;
use kedge_wire::tcp::{BODY_PATIENCE, body_time_left};
use tokio::time::{Instant, timeout};

use super::caller::Caller;
use super::error::ApiError;

const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DISCARDED_BYTES: usize = 4 * MAX_BODY_BYTES;

/// Marks a request whose caller sends no body until it is asked to.
#[derive(Clone)]
pub(super) struct AwaitsContinue;

pub(super) async fn read(body: &mut Body, caller: &mut Caller) -> Result<Vec<u8>, ApiError> {
    let announced = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    make_room(caller, announced)?;
    let mut bytes = Vec::with_capacity(announced);
    let began = Instant::now();
    let late = |_| {
        let message = format!("the body stood still, or only trickled, for {BODY_PATIENCE:?}");
        ApiError::new(Code::BodyTooSlow, message)
    };
    loop {
        let left = body_time_left(began.elapsed(), bytes.len());
        let piece = timeout(left, next_piece(body)).await;
        let Some(piece) = piece.map_err(late)?? else {
            return Ok(bytes);
        };
        make_room(caller, bytes.len() + piece.len())?;
        bytes.extend_from_slice(&piece);
    }
}

/// Reads and drops the body of a refused request. Many clients do not look at a reply until they
/// have sent everything, and would otherwise see a broken connection instead of the reason.
pub(super) async fn discard(request: Request<Body>) {
    if request.extensions().get::<AwaitsContinue>().is_some() {
        return;
    }
    let mut body = request.into_body();
    let drain = async {
        let mut discarded = 0;
        while discarded < MAX_DISCARDED_BYTES
            && let Ok(Some(piece)) = next_piece(&mut body).await
        {
            discarded += piece.len();
        }
    };
    let _ = timeout(DISCARD_TIMEOUT, drain).await;
}

async fn next_piece(body: &mut Body) -> Result<Option<Bytes>, ApiError> {
    let frame = body
        .frame()
        .await
        .transpose()
        .map_err(ApiError::malformed)?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

fn make_room(caller: &mut Caller, bytes: usize) -> Result<(), ApiError> {
    if bytes > MAX_BODY_BYTES {
        let message = format!("a request is at most {MAX_BODY_BYTES} bytes; split this one");
        return Err(ApiError::new(Code::TooLarge, message));
    }
    caller.reserve(bytes)
}
