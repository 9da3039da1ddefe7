//! `POST /v1/payments/search`: which of some payments a bank has sent.
//!
//! A bank pays on its word, so it is admitted as a payment is, and no mirror answers it.

use std::sync::Arc;

use axum::extract::{self, State};
use kedge_history::FILE_CHANNELS;
use kedge_tasks::offload;
use kedge_trust::Seqno;
use kedge_wire::{Found, SearchRequest, from_json};

use super::Api;
use super::error::ApiError;
use super::pages::past_loss;
use super::query::{Answer, Filter, HistoryQuery, PageQuery, Place, Query, Start};
use super::reads::{JSON, Reply, ask, page_size, reply};
use super::writes::{Writer, receive};

/// A page of the bank's own payments that match, in ledger order. It changes nothing.
#[utoipa::path(post, path = "/v1/payments/search", tag = "bank", request_body = SearchRequest,
    responses((status = 200, description = "The page", body = Found)))]
pub(super) async fn search(State(api): State<Arc<Api>>, http: extract::Request) -> Reply {
    let (mut caller, json) = receive(&api, http, Writer::Bank).await?;
    let parse = move || from_json::<SearchRequest>(&json).map_err(ApiError::malformed);
    let asked = offload(parse).await?;
    if asked.references.iter().any(String::is_empty) {
        return Err(ApiError::malformed(
            "a reference is empty; give the text to look for",
        ));
    }
    if (asked.request.as_ref()).is_some_and(|it| !it.channel.starts_with(FILE_CHANNELS)) {
        return Err(ApiError::malformed(format!(
            "only requests on a channel that begins with {FILE_CHANNELS} can be looked for"
        )));
    }
    let place = asked.cursor.as_deref().map(str::parse::<Place>);
    let place = place.transpose().map_err(ApiError::malformed)?;
    let mut page = PageQuery {
        seen: None,
        start: place.map_or(Start::From(Seqno(1)), |it| Start::Cursor(it.cursor)),
        limit: page_size(asked.limit)?,
        filter: Filter {
            since: asked.since,
            ..Filter::default()
        },
    };
    let query =
        |page, seen| Query::History(HistoryQuery::Sent(page, Box::new(asked.clone()), seen));
    let seen = place.and_then(|place| place.checkpoint());
    let mut answer = ask(&api, &mut caller, query(page.clone(), seen)).await?;
    if let (Answer::HistoryLost(loss), Some(place)) = (&answer, place) {
        page.start = Start::Cursor(past_loss(&api, &mut caller, place, *loss).await?);
        answer = ask(&api, &mut caller, query(page, seen)).await?;
    }
    reply(JSON, answer)
}
