//! The handlers of what limits a bank.
//!
//! Invariant: no route lets a bank lift its stop, since the thief of its key could take that route too.

use std::sync::Arc;

use axum::extract::{self, State};
use axum::response::Response;
use kedge_books::{Change, Request};
use kedge_wire::{Applied, Controls};

use super::Api;
use super::caller::Caller;
use super::error::ApiError;
use super::query::{Query, StateQuery};
use super::reads::answer;
use super::writes::{Parser, write};

/// Whether the bank's payments are stopped, and the caps on its credit.
#[utoipa::path(get, path = "/v1/controls", tag = "bank", responses((status = 200, body = Controls)))]
pub(super) async fn controls(
    State(api): State<Arc<Api>>,
    caller: Caller,
) -> Result<Response, ApiError> {
    answer(&api, caller, Query::State(StateQuery::Controls)).await
}

/// Rejects every new payment of the bank, under any of its keys, until the operators lift the stop.
#[utoipa::path(post, path = "/v1/controls/stop", tag = "bank", responses((status = 200, body = Applied)))]
pub(super) async fn stop(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    let parser = Parser::Bank(|bank, _| {
        let bank = bank.to_owned();
        Ok(Request::Changes(vec![Change::Stop { bank }]))
    });
    write(&api, http, parser).await
}
