//! A bank's part of the service's JSON API, at the service's own paths.
//!
//! Invariant: a payment or a decision that the service did not answer gets a 504, and only the same
//! request again can tell. The gateway stores no request, so it cannot know that nobody sent it before.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use kedge_client::wire::{
    Acknowledged, Applied, DecisionsRequest, LookupRequest, MAX_BODY_BYTES, MAX_WAIT_SECONDS,
    PageParameters, PaymentResults, PaymentsRequest, Problem, ProblemBody, SearchRequest,
    from_json,
};
use kedge_client::{Error, PaymentId};
use kedge_trust::{Code, Epoch};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::SemaphorePermit;

use crate::Gateway;
use crate::body::{self, Unreceived};

const JSON: &str = "application/json";
/// A request is checked before it shares another's, and its bank's name plays no part in that.
const ANY_BANK: &str = "bank";

/// These are passed on as they come, and so are their replies.
const READS: [&str; 15] = [
    "/v1/accounts",
    "/v1/accounts/{id}",
    "/v1/channels",
    "/v1/channels/{channel}",
    "/v1/checkpoint",
    "/v1/controls",
    "/v1/day",
    "/v1/day/positions",
    "/v1/days/{date}",
    "/v1/days/{date}/receipts",
    "/v1/openapi.json",
    "/v1/payments/{id}",
    "/v1/recoveries",
    "/v1/status",
    "/v1/transactions/{seqno}",
];

type Shared = State<Arc<Gateway>>;
type Reply = Result<Response, Refusal>;

pub(crate) fn router() -> Router<Arc<Gateway>> {
    let relay = |kind| move |gateway, uri| read(gateway, uri, kind, Duration::ZERO);
    let reads = READS.iter().fold(Router::new(), |router, path| {
        router.route(path, get(relay(JSON)))
    });
    reads
        .route("/v1/payments", post(pay))
        .route("/v1/payments/lookup", post(look_up).get(relay(JSON)))
        .route("/v1/payments/search", post(search).get(relay(JSON)))
        .route("/v1/payments/{id}/cancel", post(cancel))
        .route("/v1/decisions", post(decide))
        .route("/v1/controls/stop", post(stop))
        .route("/v1/recoveries/{epoch}/acknowledge", post(acknowledge))
        .route("/v1/transactions", get(page))
        .route(
            "/v1/transactions/{seqno}/receipt",
            get(relay("application/cose")),
        )
        .route("/v1/identity/chain", get(relay("application/octet-stream")))
}

async fn read(State(gateway): Shared, uri: Uri, kind: &'static str, hold: Duration) -> Reply {
    let path = uri.path_and_query().expect("a route has matched it");
    let reply = gateway.client.read(path, hold).await?;
    Ok(([(CONTENT_TYPE, kind)], reply).into_response())
}

/// The service says what is wrong with a query that cannot be read.
async fn page(gateway: Shared, uri: Uri) -> Reply {
    let which = serde_urlencoded::from_str::<PageParameters>(uri.query().unwrap_or_default());
    let wait = which.ok().and_then(|it| it.wait).unwrap_or_default();
    let hold = Duration::try_from_secs_f64(wait.min(MAX_WAIT_SECONDS)).unwrap_or_default();
    read(gateway, uri, JSON, hold).await
}

async fn pay(State(gateway): Shared, uri: Uri, body: Body) -> Reply {
    let (request, _room): (PaymentsRequest, _) = receive(&uri, body).await?;
    if request.channel.is_some() != request.sequence.is_some() {
        return Err(malformed("give both `channel` and `sequence`, or neither"));
    }
    request.by(ANY_BANK).map_err(malformed)?;
    let paid = gateway.client.pay_telling_doubt(&request).await;
    let (results, _) = paid.map_err(Error::in_doubt)?;
    json(&PaymentResults {
        channel: request.channel.map(Into::into),
        sequence: request.sequence,
        results,
    })
}

async fn decide(State(gateway): Shared, uri: Uri, body: Body) -> Reply {
    let (request, _room): (DecisionsRequest, _) = receive(&uri, body).await?;
    request.by(ANY_BANK).map_err(malformed)?;
    let results = match request.atomic {
        true => gateway.client.decide_atomically(&request.decisions).await?,
        false => gateway.client.decide(&request.decisions).await?,
    };
    json(&PaymentResults {
        channel: None,
        sequence: None,
        results,
    })
}

async fn cancel(
    State(gateway): Shared,
    uri: Uri,
    id: Result<Path<String>, PathRejection>,
) -> Reply {
    has_no_query(&uri)?;
    let id = PaymentId::new(&id.map_err(malformed)?).map_err(malformed)?;
    Ok(whole(gateway.client.cancel_for_json(id).await?))
}

async fn look_up(State(gateway): Shared, uri: Uri, body: Body) -> Reply {
    let (request, _room): (LookupRequest, _) = receive(&uri, body).await?;
    Ok(whole(gateway.client.look_up_for_json(&request).await?))
}

async fn search(State(gateway): Shared, uri: Uri, body: Body) -> Reply {
    let (request, _room): (SearchRequest, _) = receive(&uri, body).await?;
    json(&gateway.client.search(&request).await?)
}

async fn stop(State(gateway): Shared, uri: Uri) -> Reply {
    has_no_query(&uri)?;
    gateway.client.stop_payments().await?;
    json(&Applied { applied: 1 })
}

async fn acknowledge(
    State(gateway): Shared,
    uri: Uri,
    epoch: Result<Path<u64>, PathRejection>,
) -> Reply {
    has_no_query(&uri)?;
    let acknowledged = Epoch(epoch.map_err(malformed)?.0);
    gateway.client.acknowledge(acknowledged).await?;
    json(&Acknowledged { acknowledged })
}

async fn receive<T: DeserializeOwned>(
    uri: &Uri,
    body: Body,
) -> Result<(T, SemaphorePermit<'static>), Refusal> {
    let (bytes, room) = body::receive(body, MAX_BODY_BYTES).await?;
    has_no_query(uri)?;
    Ok((from_json(&bytes).map_err(malformed)?, room))
}

/// `?atomic=true`, if it were ignored, would let half of a group settle.
fn has_no_query(uri: &Uri) -> Result<(), Refusal> {
    match uri.query().unwrap_or_default() {
        "" => Ok(()),
        _ => Err(malformed(format!("POST {} takes no query", uri.path()))),
    }
}

fn json(reply: &impl Serialize) -> Reply {
    let bytes = serde_json::to_vec(reply).expect("replies are plain data");
    Ok(whole(bytes.into()))
}

fn whole(json: Bytes) -> Response {
    ([(CONTENT_TYPE, JSON)], json).into_response()
}

pub(crate) struct Refusal(StatusCode, Box<Problem>);

impl Refusal {
    pub(crate) fn new(status: StatusCode, code: Code, message: impl ToString) -> Self {
        let problem = Problem {
            code: code.name().into(),
            message: message.to_string(),
            ..Problem::default()
        };
        Self(status, problem.into())
    }

    fn of(error: &Error) -> Self {
        let status = match error {
            Error::Refused { status, problem } => {
                let status = StatusCode::from_u16(*status).expect("it came as one");
                return Self(status, problem.clone().into());
            }
            Error::Settings(why) => return malformed(why),
            Error::Unavailable { .. } => StatusCode::SERVICE_UNAVAILABLE,
            Error::Halted(halted) if !halted.in_doubt => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::GATEWAY_TIMEOUT,
        };
        let mut refusal = Self::new(status, error.code(), error);
        if let Error::Halted(halted) = error {
            refusal.1.after = halted.after;
        }
        refusal
    }
}

fn malformed(why: impl ToString) -> Refusal {
    Refusal::new(StatusCode::BAD_REQUEST, Code::BadRequest, why)
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        if !matches!(error, Error::Refused { .. } | Error::Settings(_)) {
            tracing::warn!("{error}");
        }
        Self::of(&error)
    }
}

impl From<Unreceived> for Refusal {
    fn from(why: Unreceived) -> Self {
        Self::new(why.status, why.code, why.text)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let (Self(status, error), again) = (self, [(RETRY_AFTER, "1")]);
        let again = (status == StatusCode::SERVICE_UNAVAILABLE).then_some(again);
        (status, again, json(&ProblemBody { error: *error })).into_response()
    }
}
