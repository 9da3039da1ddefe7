//! The handlers of the business day.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use kedge_books::{ClosedDay, Date};
use kedge_wire::{BusinessDay, DaySoFar, ProvenDay};

use super::Api;
use super::caller::Caller;
use super::error::ApiError;
use super::query::{HistoryQuery, Query, StateQuery};
use super::reads::{Reply, answer};

type DateInPath = Result<Path<String>, PathRejection>;

/// The business date, and when it ends.
#[utoipa::path(get, path = "/v1/day", tag = "bank", responses((status = 200, body = BusinessDay)))]
pub(super) async fn today(State(api): State<Arc<Api>>, caller: Caller) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Day)).await
}

/// The caller's positions so far today.
#[utoipa::path(get, path = "/v1/day/positions", tag = "bank", responses((status = 200, body = DaySoFar)))]
pub(super) async fn positions(State(api): State<Arc<Api>>, caller: Caller) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Positions)).await
}

/// The closing of a business date, with the caller's positions: a bank's own, or else all. It is 404
/// until that date has closed, and for good if the service passed over it.
#[utoipa::path(get, path = "/v1/days/{date}", tag = "bank",
    params(("date" = String, Path, format = Date)), responses((status = 200, body = ClosedDay)))]
pub(super) async fn closing(
    State(api): State<Arc<Api>>,
    caller: Caller,
    date: DateInPath,
) -> Reply {
    let date = date?.0.parse::<Date>().map_err(ApiError::malformed)?;
    answer(&api, caller, Query::History(HistoryQuery::Closing(date))).await
}

/// The same with its receipts, signed by today's identity, for `kedge verify`.
#[utoipa::path(get, path = "/v1/days/{date}/receipts", tag = "bank",
    params(("date" = String, Path, format = Date)), responses((status = 200, body = ProvenDay)))]
pub(super) async fn receipts(
    State(api): State<Arc<Api>>,
    caller: Caller,
    date: DateInPath,
) -> Reply {
    let date = date?.0.parse::<Date>().map_err(ApiError::malformed)?;
    answer(
        &api,
        caller,
        Query::History(HistoryQuery::ProvenClosing(date)),
    )
    .await
}
