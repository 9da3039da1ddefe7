//! The handlers that find a payment, or cancel it, by its id.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{self, Path, State};
use axum::http::Uri;
use kedge_books::{Fate, PaymentId, Principal, Request, Transaction};
use kedge_protocol::Submission;
use kedge_tasks::offload;
use kedge_wire::{LookedUp, LookupRequest, PaymentResult, from_json};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::caller::Caller;
use super::error::ApiError;
use super::query::{HistoryQuery, IdQuery, Query};
use super::reads::{JSON, Parameters, Reply, ask, reply, with_checkpoint};
use super::writes::{Writer, offered_order, receive, respond};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PaymentParameters {
    /// The bank that sent it. The default is the caller.
    bank: Option<String>,
}

/// The payment with this id as it now stands, or the id's cancellation. A 404 is not final: the payment may yet arrive.
#[utoipa::path(get, path = "/v1/payments/{id}", tag = "bank", params(("id" = String, Path), PaymentParameters),
    responses((status = 200, description = "The payment or the cancellation", body = Transaction)))]
pub(super) async fn payment(
    State(api): State<Arc<Api>>,
    mut caller: Caller,
    id: Result<Path<String>, PathRejection>,
    parameters: Parameters<PaymentParameters>,
) -> Reply {
    find(
        &api,
        &mut caller,
        IdQuery::One(parameters?.0.bank, parsed(&id?)?),
    )
    .await
}

/// [`payment`] for an id that is spelt like the last word of another route.
pub(super) async fn payment_named_as_route(
    State(api): State<Arc<Api>>,
    mut caller: Caller,
    uri: Uri,
    parameters: Parameters<PaymentParameters>,
) -> Reply {
    let id = parsed(uri.path().rsplit('/').next().unwrap_or_default())?;
    find(&api, &mut caller, IdQuery::One(parameters?.0.bank, id)).await
}

/// The bank's own payments with these ids. It changes nothing.
#[utoipa::path(post, path = "/v1/payments/lookup", tag = "bank", request_body = LookupRequest,
    responses((status = 200, description = "What became of each id", body = LookedUp)))]
pub(super) async fn lookup(State(api): State<Arc<Api>>, http: extract::Request) -> Reply {
    let (mut caller, json) = receive(&api, http, Writer::ReadingBank).await?;
    let ids = offload(move || from_json(&json).map(|LookupRequest { ids }| ids.into_owned()));
    let ids = ids.await.map_err(ApiError::malformed)?;
    find(&api, &mut caller, IdQuery::Many(ids)).await
}

/// Makes sure that no payment will ever use this id, unless one has. `status` says which it was. If it is `refused`, nothing is sure.
#[utoipa::path(post, path = "/v1/payments/{id}/cancel", tag = "bank", params(("id" = String, Path)),
    responses((status = 200, description = "The cancellation, or the payment that came first", body = Transaction)))]
pub(super) async fn cancel(
    State(api): State<Arc<Api>>,
    id: Result<Path<String>, PathRejection>,
    http: extract::Request,
) -> Reply {
    let order = offered_order(&http);
    let (mut caller, _) = receive(&api, http, Writer::Bank).await?;
    let (Principal::Bank(bank), id) = (&caller.principal, parsed(&id?)?) else {
        unreachable!("only a bank's request is received");
    };
    let submission = Submission {
        order,
        ..Submission::new(caller.key, Request::cancel(bank, id))
    };
    let done = api.service.submit_as(submission).await?;
    match done.reply {
        kedge_books::Reply::Fates(fates) => match fates[..] {
            [refused @ Fate::Refused(_)] => {
                let result = PaymentResult::of_fate(Some(id), refused);
                Ok(with_checkpoint(Json(result), done.checkpoint))
            }
            // Any other refusal would tell the caller that nothing was done.
            _ => (find(&api, &mut caller, IdQuery::One(None, id)).await)
                .map_err(|_| kedge_protocol::Refusal::outcome_unknown().into()),
        },
        other => respond(&api, other, 1, None),
    }
}

fn parsed(id: &str) -> Result<PaymentId, ApiError> {
    PaymentId::new(id).map_err(ApiError::malformed)
}

async fn find(api: &Api, caller: &mut Caller, query: IdQuery) -> Reply {
    let query = Query::History(HistoryQuery::ById(Box::new(query)));
    reply(JSON, ask(api, caller, query).await?)
}
