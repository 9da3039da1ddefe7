//! The gateway's paths, and those for ISO 20022 themselves.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use kedge_client::Error;
use kedge_client::wire::{Kinds, PageParameters};
use kedge_iso20022::{Fault, MAX_MESSAGE_BYTES, Names, Writer, status};
use kedge_trust::{Code, Seqno};

use crate::answer::{Answer, Failure};
use crate::unanswered::Unanswered;
use crate::{Gateway, body, json, new_header, watch};

pub(crate) fn router(gateway: Gateway) -> Router {
    let inbox = |kinds| get(move |gateway, query| inbox(gateway, query, kinds));
    let messages = match gateway.takes_messages {
        true => Router::new()
            .route("/v1/messages", post(message))
            .route("/v1/inbox/payments", inbox(Kinds::Settled))
            .route("/v1/inbox/holds", inbox(Kinds::Holds))
            .route("/v1/inbox/recalls", inbox(Kinds::Payments)),
        false => Router::new(),
    };
    let paths = "use a bank's paths of the service's API. With --agents there are also POST \
                 /v1/messages, and GET /v1/inbox/payments, /v1/inbox/holds and /v1/inbox/recalls";
    let astray = |status, code| move |uri: Uri| async move { refuse(&uri, status, code, paths) };
    watch::over(json::router().merge(messages))
        .fallback(astray(StatusCode::NOT_FOUND, Code::NotFound))
        .method_not_allowed_fallback(astray(
            StatusCode::METHOD_NOT_ALLOWED,
            Code::MethodNotAllowed,
        ))
        .with_state(Arc::new(gateway))
}

/// In the language of the path's own answers.
pub(crate) fn refuse(uri: &Uri, status: StatusCode, code: Code, text: &str) -> Response {
    match (["/v1/messages", "/v1/inbox"].iter()).any(|it| uri.path().starts_with(it)) {
        true => problem(status, code, text, None),
        false => json::Refusal::new(status, code, text).into_response(),
    }
}

async fn message(State(gateway): State<Arc<Gateway>>, body: Body) -> Response {
    let (bytes, _room) = match body::receive(body, MAX_MESSAGE_BYTES).await {
        Ok(received) => received,
        Err(why) if why.code == Code::TooLarge => {
            return refusal(why.status, &Names::default(), &Fault::too_large());
        }
        Err(why) => return problem(why.status, why.code, &why.text, None),
    };
    let message = kedge_iso20022::read(&bytes);
    let answer = match &message.body {
        Ok(body) => gateway.answer(body).await,
        Err(fault) => return refusal(StatusCode::BAD_REQUEST, &message.names, fault),
    };
    let mut out = Writer::file();
    let is_whole = match answer {
        Answer::Statuses(told, is_whole) => {
            status::write(&mut out, &new_header(), &told);
            is_whole
        }
        Answer::Delivery(Ok(seqno)) => {
            status::write_delivery(&mut out, &new_header(), &message.names, seqno.0);
            true
        }
        Answer::Delivery(Err(Failure::Fault(fault) | Failure::Unclear(fault))) => {
            return refusal(StatusCode::BAD_REQUEST, &message.names, &fault);
        }
        Answer::Delivery(Err(Failure::Unanswered(why))) => {
            let why = why.in_doubt();
            return problem(
                StatusCode::SERVICE_UNAVAILABLE,
                why.code(),
                &why.0.text,
                None,
            );
        }
    };
    match is_whole {
        true => xml(StatusCode::OK, out.take()),
        false => xml(StatusCode::SERVICE_UNAVAILABLE, out.take()),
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
    let page = match kinds {
        Kinds::Payments => gateway.recalls(&which).await,
        _ => gateway.inbox(&which).await,
    };
    match page {
        Ok(page) => xml(StatusCode::OK, page),
        Err(why @ Unanswered(_, None)) => problem(
            StatusCode::SERVICE_UNAVAILABLE,
            why.code(),
            &why.0.text,
            None,
        ),
        Err(Unanswered(_, Some(error))) => {
            let status = match *error {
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
fn problem(status: StatusCode, code: Code, text: &str, after: Option<Seqno>) -> Response {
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
