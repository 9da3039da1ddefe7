//! The handlers that write.
//!
//! A body is parsed, checked, encoded and hashed here, on whichever thread took the request, so
//! that the one executing thread gets work that is ready to apply.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{self, FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use kedge_books::limits::MAX_CHANNELS;
use kedge_books::{Batch, Change, Precondition, Principal, Reply, Request};
use kedge_peer::tls::host_and_port;
use kedge_tasks::offload;
use kedge_trust::{Code, Epoch, Seqno};
use kedge_wire::{
    AccountChangeResult, AccountChangesRequest, AccountResult, AccountsRequest, Acknowledged,
    Applied, ChangesRequest, PaymentResult, PaymentResults, PaymentsRequest, Recoveries, Results,
    from_json,
};

use super::caller::Caller;
use super::error::ApiError;
use super::query::{HistoryQuery, Query, forbidden};
use super::reads::{ask, with_checkpoint};
use super::{Api, body};

/// A larger body takes long enough to parse that it would delay other callers' requests.
const INLINE_BYTES: usize = 32 << 10;

/// Turns a body from this caller into a request.
type Parser = fn(&Principal, &[u8]) -> Result<Request, ApiError>;

/// What a request's header said.
#[derive(Clone)]
pub(super) struct GivenPrecondition(pub(super) Result<Precondition, &'static str>);

/// Marks a request with [`kedge_wire::FORCE_HEADER`].
#[derive(Clone)]
pub(super) struct Forced;

/// Who may make a kind of write.
#[derive(Clone, Copy)]
pub(super) enum Writer {
    Bank,
    Operator,
}

/// Makes payments, in order and exactly once. A 200 is the acknowledgement.
#[utoipa::path(post, path = "/v1/payments", tag = "bank", request_body = PaymentsRequest,
    responses((status = 200, body = PaymentResults)))]
pub(super) async fn pay(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    write(&api, http, Writer::Bank, |caller, json| {
        let Principal::Bank(bank) = caller else {
            unreachable!("only a bank's body is read");
        };
        let PaymentsRequest {
            channel,
            sequence,
            payments,
        } = from_json(json).map_err(ApiError::malformed)?;
        let batch = Batch::new(bank, &channel, sequence, &payments);
        batch.map(Request::Payments).map_err(ApiError::malformed)
    })
    .await
}

/// Opens accounts.
#[utoipa::path(post, path = "/v1/accounts", tag = "operator", request_body = AccountsRequest,
    responses((status = 200, body = Results<AccountResult>)))]
pub(super) async fn open_accounts(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    write(&api, http, Writer::Operator, |_, json| {
        let AccountsRequest { accounts } = from_json(json).map_err(ApiError::malformed)?;
        Request::accounts(accounts.into_owned()).map_err(ApiError::malformed)
    })
    .await
}

/// Changes accounts' credit limits, and freezes or unfreezes them.
#[utoipa::path(post, path = "/v1/account-changes", tag = "operator", request_body = AccountChangesRequest,
    params(("Kedge-Precondition" = Option<String>, Header, nullable = false, description = "`new`, and then each `error.precondition`")),
    responses((status = 200, body = Results<AccountChangeResult>)))]
pub(super) async fn change_accounts(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    write(&api, http, Writer::Operator, |_, json| {
        let AccountChangesRequest { changes } = from_json(json).map_err(ApiError::malformed)?;
        Request::account_changes(changes.into_owned()).map_err(ApiError::malformed)
    })
    .await
}

/// Records that the bank knows what a recovery lost, so that it may page by `from` beyond it.
#[utoipa::path(post, path = "/v1/recoveries/{epoch}/acknowledge", tag = "bank", params(("epoch" = u64, Path)),
    responses((status = 200, body = Acknowledged)))]
pub(super) async fn acknowledge(
    State(api): State<Arc<Api>>,
    epoch: Result<Path<u64>, PathRejection>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    let (mut caller, _) = receive(&api, http, Writer::Bank).await?;
    let epoch = Epoch(epoch?.0);
    let listed = ask(&api, &mut caller, Query::History(HistoryQuery::Recoveries)).await?;
    let mut checkpoint = listed.checkpoint();
    let Recoveries { recoveries } = from_json(&listed.into_body()?).expect("a replica made it");
    let Some(recovery) = recoveries.iter().find(|recovery| recovery.epoch == epoch) else {
        let message = format!("no recovery began epoch {epoch}; /v1/recoveries lists them");
        return Err(ApiError::new(Code::NotFound, message));
    };
    if let (Some(false), Principal::Bank(bank)) = (recovery.acknowledged, caller.principal) {
        let change = Request::Changes(vec![Change::AcknowledgeLoss { bank, epoch }]);
        let done = api.service.submit(caller.key, change).await?;
        respond(&api, done.reply, 1, None)?;
        checkpoint = done.checkpoint;
    }
    let body = Json(Acknowledged {
        acknowledged: epoch,
    });
    Ok(with_checkpoint(body, checkpoint))
}

/// Adds and revokes keys and nodes: all of the changes, or none.
#[utoipa::path(post, path = "/v1/directory", tag = "operator", request_body = ChangesRequest,
    params(("Kedge-Precondition" = Option<String>, Header, nullable = false, description = "`new`, and then each `error.precondition`"),
        ("Kedge-Force" = Option<bool>, Header, nullable = false, description = "Remove a replica even if too few would be at work to reopen after a restart")),
    responses((status = 200, body = Applied)))]
pub(super) async fn change_directory(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    write(&api, http, Writer::Operator, |caller, json| {
        let ChangesRequest { changes } = from_json(json).map_err(ApiError::malformed)?;
        for change in changes.iter() {
            match change {
                Change::AddReplica(node) | Change::AddSpare(node) | Change::AddMirror(node) => {
                    host_and_port(&node.url).map_err(ApiError::malformed)?;
                }
                Change::AcknowledgeLoss { .. } => return Err(forbidden(caller, "that bank").into()),
                _ if change.is_lineage() => return Err(forbidden(caller, "the replicas").into()),
                _ => {}
            }
        }
        Ok(Request::Changes(changes.into_owned()))
    })
    .await
}

async fn write(
    api: &Arc<Api>,
    http: extract::Request,
    writer: Writer,
    parse: Parser,
) -> Result<Response, ApiError> {
    let precondition = http.extensions().get().map(|GivenPrecondition(it)| *it);
    let is_forced = http.extensions().get::<Forced>().is_some();
    let (caller, json) = receive(api, http, writer).await?;
    let precondition = precondition.transpose().map_err(ApiError::malformed)?;
    let request = if json.len() <= INLINE_BYTES {
        parse(&caller.principal, &json)?
    } else {
        let principal = caller.principal.clone();
        offload(move || parse(&principal, &json)).await?
    };
    let items = request.items();
    let place = match &request {
        Request::Payments(batch) => Some((batch.channel().to_owned(), batch.sequence())),
        _ => None,
    };
    let done = match request.removes_a_log_holder() && !is_forced {
        true => api
            .service
            .submit_checked(caller.key, request, precondition),
        false => api.service.submit_with(caller.key, request, precondition),
    };
    let done = done.await?;
    Ok(with_checkpoint(
        respond(api, done.reply, items, place)?,
        done.checkpoint,
    ))
}

/// The caller and the body, if this is a write that the caller may make.
pub(super) async fn receive(
    api: &Arc<Api>,
    http: extract::Request,
    writer: Writer,
) -> Result<(Caller, Vec<u8>), ApiError> {
    let (mut head, mut body) = http.into_parts();
    let received = admit_and_read(api, &mut head, &mut body, writer).await;
    if received.is_err() {
        Box::pin(body::discard(extract::Request::from_parts(head, body))).await;
    }
    received
}

async fn admit_and_read(
    api: &Arc<Api>,
    head: &mut Parts,
    body: &mut Body,
    writer: Writer,
) -> Result<(Caller, Vec<u8>), ApiError> {
    if api.read_only {
        return Err(ApiError::new(
            Code::ReadOnly,
            "this node is a mirror; send writes to a replica",
        ));
    }
    let mut caller = Caller::from_request_parts(head, api).await?;
    match (writer, &caller.principal) {
        (Writer::Bank, Principal::Bank(_)) | (Writer::Operator, Principal::Operator) => {}
        (Writer::Bank, other) => return Err(forbidden(other, "banks").into()),
        (Writer::Operator, other) => return Err(forbidden(other, "the operator").into()),
    }
    let json = body::read(body, &mut caller).await?;
    Ok((caller, json))
}

/// `place` is the channel and sequence of a request of payments.
fn respond(
    api: &Api,
    reply: Reply,
    items: usize,
    place: Option<(String, u64)>,
) -> Result<Response, ApiError> {
    match reply {
        Reply::Payments {
            first,
            time,
            outcomes,
        } => {
            api.metrics.payments.inc_by(outcomes.len() as u64);
            let results = (first.0..).map(Seqno).zip(outcomes);
            let results = results.map(|(seqno, outcome)| PaymentResult::new(seqno, time, outcome));
            let (channel, sequence) = place.unwrap_or_default();
            Ok(Json(PaymentResults {
                channel,
                sequence,
                results: results.collect(),
            })
            .into_response())
        }
        Reply::Accounts(outcomes) => {
            let results = outcomes.into_iter().map(AccountResult::from).collect();
            Ok(Json(Results { results }).into_response())
        }
        Reply::AccountChanges(outcomes) => {
            let results = outcomes
                .into_iter()
                .map(AccountChangeResult::from)
                .collect();
            Ok(Json(Results { results }).into_response())
        }
        Reply::Changes(Ok(())) | Reply::Recorded => {
            Ok(Json(Applied { applied: items }).into_response())
        }
        Reply::Changes(Err(why)) => Err(ApiError::new(Code::ChangeRefused, why)),
        Reply::SequenceConflict { expected } => {
            let message = format!(
                "the next request on this channel is number {expected}; only the last may be sent \
                 again, and only with the same payments"
            );
            let mut error = ApiError::new(Code::SequenceConflict, message);
            error.0.expected = Some(expected);
            Err(error)
        }
        Reply::TurnedBack(why) => Err(why.into()),
        Reply::TooManyChannels => {
            let message = format!("a bank may have {MAX_CHANNELS} channels; use one that exists");
            Err(ApiError::new(Code::TooManyChannels, message))
        }
        Reply::UnknownBank => Err(ApiError::new(
            Code::UnknownKey,
            "the directory does not list this bank",
        )),
    }
}
