//! The gateway's three paths.

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use futures::StreamExt;
use kedge_client::Error;
use kedge_client::wire::tcp::{BODY_PATIENCE, body_time_left};
use kedge_client::wire::{Kinds, PageParameters};
use kedge_iso20022::{Fault, MAX_MESSAGE_BYTES, Names, Writer, status};
use kedge_trust::{Code, Seqno};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::gather::Unanswered;
use crate::{Gateway, new_header};

/// For the bytes of all the messages that are under way.
static ROOM: Semaphore = Semaphore::const_new(16 * MAX_MESSAGE_BYTES);

pub(crate) fn router(gateway: Gateway) -> Router {
    let inbox = |kinds| get(move |gateway, query| inbox(gateway, query, kinds));
    let paths = "use POST /v1/messages, GET /v1/inbox/payments or GET /v1/inbox/holds";
    let astray = move |status| async move { problem(status, Code::NotFound, paths, None) };
    Router::new()
        .route("/v1/messages", post(message))
        .route("/v1/inbox/payments", inbox(Kinds::Settled))
        .route("/v1/inbox/holds", inbox(Kinds::Holds))
        .fallback(move || astray(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(move || astray(StatusCode::METHOD_NOT_ALLOWED))
        .with_state(Arc::new(gateway))
}

async fn message(State(gateway): State<Arc<Gateway>>, body: Body) -> Response {
    let (bytes, _room) = match receive(body).await {
        Ok(received) => received,
        Err(refusal) => return *refusal,
    };
    let message = kedge_iso20022::read(&bytes);
    let answer = match &message.body {
        Ok(body) => gateway.answer(body).await,
        Err(fault) => return refusal(StatusCode::BAD_REQUEST, &message.names, fault),
    };
    let mut out = Writer::file();
    status::write(&mut out, &new_header(), &answer.told);
    match answer.is_whole {
        true => xml(StatusCode::OK, out.take()),
        false => xml(StatusCode::SERVICE_UNAVAILABLE, out.take()),
    }
}

async fn receive(body: Body) -> Result<(Vec<u8>, SemaphorePermit<'static>), Box<Response>> {
    let take = |bytes: usize| {
        let busy = |_| {
            problem(
                StatusCode::SERVICE_UNAVAILABLE,
                Code::Unavailable,
                &Unanswered::busy().0.text,
                None,
            )
        };
        ROOM.try_acquire_many(bytes as u32)
            .map_err(busy)
            .map_err(Box::new)
    };
    let too_large = || {
        refusal(
            StatusCode::PAYLOAD_TOO_LARGE,
            &Names::default(),
            &Fault::too_large(),
        )
    };
    if body.size_hint().lower() > MAX_MESSAGE_BYTES as u64 {
        return Err(too_large().into());
    }
    let (mut bytes, mut room, mut parts) = (Vec::new(), take(0)?, body.into_data_stream());
    let late = |_| {
        let text = format!("the message stood still, or only trickled, for {BODY_PATIENCE:?}");
        problem(StatusCode::REQUEST_TIMEOUT, Code::BodyTooSlow, &text, None)
    };
    let began = Instant::now();
    loop {
        let left = body_time_left(began.elapsed(), bytes.len());
        let Some(part) = timeout(left, parts.next()).await.map_err(late)? else {
            return Ok((bytes, room));
        };
        let cut = |_| {
            problem(
                StatusCode::BAD_REQUEST,
                Code::BadRequest,
                "the message was cut short",
                None,
            )
        };
        let part = part.map_err(cut)?;
        if bytes.len() + part.len() > MAX_MESSAGE_BYTES {
            return Err(too_large().into());
        }
        room.merge(take(part.len())?);
        bytes.extend_from_slice(&part);
    }
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Place {
    cursor: Option<String>,
    from: Option<Seqno>,
    limit: Option<usize>,
    wait: Option<f64>,
}

async fn inbox(
    State(gateway): State<Arc<Gateway>>,
    RawQuery(query): RawQuery,
    kinds: Kinds,
) -> Response {
    let place: Place = match serde_urlencoded::from_str(&query.unwrap_or_default()) {
        Ok(place) => place,
        Err(why) => {
            return problem(
                StatusCode::BAD_REQUEST,
                Code::BadRequest,
                &why.to_string(),
                None,
            );
        }
    };
    let which = PageParameters {
        cursor: place.cursor.filter(|it| !it.is_empty()),
        from: place.from,
        limit: place.limit,
        wait: place.wait,
        kinds: Some(kinds),
        ..PageParameters::default()
    };
    match gateway.inbox(&which).await {
        Ok(page) => xml(StatusCode::OK, page),
        Err(error) => {
            let status = match error {
                Error::Refused { status, .. } => StatusCode::from_u16(status).ok(),
                _ => None,
            };
            let status = status.unwrap_or(StatusCode::SERVICE_UNAVAILABLE);
            problem(status, error.code(), &error.to_string(), error.lost_after())
        }
    }
}

fn refusal(status: StatusCode, message: &Names, fault: &Fault) -> Response {
    let mut out = Writer::file();
    status::write_refusal(&mut out, &new_header(), message, fault);
    xml(status, out.take())
}

/// For what is no answer to a message.
pub(crate) fn problem(
    status: StatusCode,
    code: Code,
    text: &str,
    after: Option<Seqno>,
) -> Response {
    let (mut out, after) = (Writer::file(), after.map(|it| it.to_string()));
    let after = after.as_deref().map(|it| ("after", it));
    out.open(
        "Problem",
        [("code", code.name()), ("message", text)]
            .into_iter()
            .chain(after),
    );
    out.close("Problem");
    xml(status, out.take())
}

fn xml(status: StatusCode, body: String) -> Response {
    (status, [(CONTENT_TYPE, "application/xml")], body + "\n").into_response()
}
