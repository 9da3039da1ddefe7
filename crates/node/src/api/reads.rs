//! The handlers that read. Each only names a [`Query`]; who may see what is decided where it is
//! answered.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use kedge_trust::Seqno;
use kedge_wire::{Account, ChannelPosition, Channels, Listing, MAX_PAGE, Page, Status};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::caller::{Caller, Observer};
use super::error::ApiError;
use super::query::{HistoryQuery, Query, StateQuery, only_bank};

const DEFAULT_PAGE: usize = 1000;
/// Room for a receipt or a sidecar, and for each transaction listed, until the size is known.
const HISTORY_READ_BYTES: usize = 64 << 10;
const TRANSACTION_BYTES: usize = 1 << 10;

type Reply = Result<Response, ApiError>;
type Parameters<T> = Result<extract::Query<T>, QueryRejection>;

/// An account and its balance.
#[utoipa::path(get, path = "/v1/accounts/{id}", tag = "bank",
    params(("id" = String, Path)), responses((status = 200, body = Account)))]
pub(super) async fn account(
    State(api): State<Arc<Api>>,
    caller: Caller,
    id: Result<Path<String>, PathRejection>,
) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Account(id?.0))).await
}

/// The last request applied on one of the bank's channels.
#[utoipa::path(get, path = "/v1/channels/{channel}", tag = "bank",
    params(("channel" = String, Path)), responses((status = 200, body = ChannelPosition)))]
pub(super) async fn channel(
    State(api): State<Arc<Api>>,
    caller: Caller,
    name: Result<Path<String>, PathRejection>,
) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Channel(name?.0))).await
}

/// All of the bank's channels.
#[utoipa::path(get, path = "/v1/channels", tag = "bank", responses((status = 200, body = Channels)))]
pub(super) async fn channels(State(api): State<Arc<Api>>, caller: Caller) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Channels)).await
}

/// The keys of the operator and the banks, and the nodes.
#[utoipa::path(get, path = "/v1/directory", tag = "operator", responses((status = 200, body = Listing)))]
pub(super) async fn directory(State(api): State<Arc<Api>>, caller: Caller) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Directory)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct PageParameters {
    /// The first seqno to consider. The default is 1.
    from: Option<u64>,
    /// The most transactions to return. The default is 1,000.
    #[param(minimum = 1, maximum = 10000)]
    limit: Option<usize>,
}

/// A page of the transactions that the caller may see, in ledger order.
#[utoipa::path(get, path = "/v1/transactions", tag = "bank",
    params(PageParameters), responses((status = 200, body = Page)))]
pub(super) async fn transactions(
    State(api): State<Arc<Api>>,
    caller: Caller,
    parameters: Parameters<PageParameters>,
) -> Reply {
    let PageParameters { from, limit } = parameters?.0;
    let limit = limit.unwrap_or(DEFAULT_PAGE);
    if !(1..=MAX_PAGE).contains(&limit) {
        return Err(ApiError::malformed(format!(
            "limit is {limit}, but must be 1 to {MAX_PAGE}"
        )));
    }
    let from = Seqno(from.unwrap_or(1).max(1));
    answer(
        &api,
        caller,
        Query::History(HistoryQuery::Page { from, limit }),
    )
    .await
}

/// A transaction with its receipt, for `kedge verify`.
#[utoipa::path(get, path = "/v1/transactions/{seqno}/receipt", tag = "bank", params(("seqno" = u64, Path)),
    responses((status = 200, description = "A COSE_Sign1 receipt", content_type = "application/cose")))]
pub(super) async fn receipt(
    State(api): State<Arc<Api>>,
    caller: Caller,
    seqno: Result<Path<u64>, PathRejection>,
) -> Reply {
    answer(
        &api,
        caller,
        Query::History(HistoryQuery::Receipt(Seqno(seqno?.0))),
    )
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub(super) struct ChainParameters {
    /// The transaction that the saved receipt is for.
    seqno: u64,
}

/// The sidecar with which a receipt saved under an earlier identity verifies against today's.
#[utoipa::path(get, path = "/v1/identity/chain", tag = "bank", params(ChainParameters),
    responses((status = 200, description = "A sidecar", content_type = "application/octet-stream")))]
pub(super) async fn chain(
    State(api): State<Arc<Api>>,
    caller: Caller,
    parameters: Parameters<ChainParameters>,
) -> Reply {
    answer(
        &api,
        caller,
        Query::History(HistoryQuery::Sidecar(Seqno(parameters?.seqno))),
    )
    .await
}

/// How this node is. It answers even while it serves nothing else.
#[utoipa::path(get, path = "/v1/status", tag = "node", responses((status = 200, body = Status)))]
pub(super) async fn status(State(api): State<Arc<Api>>, _: Observer) -> Json<Status> {
    Json(api.status().await)
}

async fn answer(api: &Api, mut caller: Caller, query: Query) -> Reply {
    only_bank(&caller.principal)?;
    let (content_type, working_bytes) = match query {
        Query::State(_) => ("application/json", 0),
        Query::History(HistoryQuery::Page { limit, .. }) => (
            "application/json",
            HISTORY_READ_BYTES + limit * TRANSACTION_BYTES,
        ),
        Query::History(HistoryQuery::Receipt(_)) => ("application/cose", HISTORY_READ_BYTES),
        Query::History(HistoryQuery::Sidecar(_)) => {
            ("application/octet-stream", HISTORY_READ_BYTES)
        }
    };
    caller.reserve(working_bytes)?;
    let _turn = match query {
        Query::History(_) => Some(api.history_reads.wait(&caller.principal).await?),
        Query::State(_) => None,
    };
    let answer = api.service.query(caller.principal.clone(), query).await;
    // Even a refusal says something about the books.
    caller.confirm(api)?;
    Ok(([(CONTENT_TYPE, content_type)], answer?.0).into_response())
}
