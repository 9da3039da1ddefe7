//! Receives a request's body, within the room that all of them share.

use std::time::Instant;

use axum::body::{Body, HttpBody};
use axum::http::StatusCode;
use futures::StreamExt;
use kedge_client::wire::tcp::{BODY_PATIENCE, body_time_left};
use kedge_trust::Code;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// For the bytes of all the requests that are under way.
static ROOM: Semaphore = Semaphore::const_new(64 << 20);

pub(crate) struct Unreceived {
    pub status: StatusCode,
    pub code: Code,
    pub text: String,
}

pub(crate) async fn receive(
    body: Body,
    longest: usize,
) -> Result<(Vec<u8>, SemaphorePermit<'static>), Unreceived> {
    let unreceived = |status, code, text| Unreceived { status, code, text };
    let take = |bytes: usize| {
        ROOM.try_acquire_many(bytes as u32).map_err(|_| {
            let text = "the gateway is busy; send the same message again".into();
            unreceived(StatusCode::SERVICE_UNAVAILABLE, Code::Unavailable, text)
        })
    };
    let too_large = || {
        let text = format!("a request has at most {longest} bytes");
        unreceived(StatusCode::PAYLOAD_TOO_LARGE, Code::TooLarge, text)
    };
    let late = |_| {
        let text = format!("the message stood still, or only trickled, for {BODY_PATIENCE:?}");
        unreceived(StatusCode::REQUEST_TIMEOUT, Code::BodyTooSlow, text)
    };
    let cut = |_| {
        let text = "the message was cut short".into();
        unreceived(StatusCode::BAD_REQUEST, Code::BadRequest, text)
    };
    if body.size_hint().lower() > longest as u64 {
        return Err(too_large());
    }
    let (mut bytes, mut room, mut parts) = (Vec::new(), take(0)?, body.into_data_stream());
    let began = Instant::now();
    loop {
        let left = body_time_left(began.elapsed(), bytes.len());
        let Some(part) = timeout(left, parts.next()).await.map_err(late)? else {
            return Ok((bytes, room));
        };
        let part = part.map_err(cut)?;
        if bytes.len() + part.len() > longest {
            return Err(too_large());
        }
        room.merge(take(part.len())?);
        bytes.extend_from_slice(&part);
    }
}
