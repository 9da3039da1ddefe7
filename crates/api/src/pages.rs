//! `GET /v1/transactions`: a page of the ledger, and the feed that waits for one.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use kedge_trust::Seqno;
use kedge_wire::{MAX_WAIT_SECONDS, Page, PageParameters};
use tokio::time::{Instant, timeout_at};

use super::Api;
use super::caller::Caller;
use super::error::ApiError;
use super::feeds::Feed;
use super::query::{Answer, Filter, HistoryQuery, Interest, PageQuery, Query, Start, only_bank};
use super::reads::{JSON, Parameters, Reply, ask, page_size, reply};

/// A page of the transactions that the caller may see, in ledger order.
#[utoipa::path(get, path = "/v1/transactions", tag = "bank",
    params(PageParameters), responses((status = 200, description = "The page", body = Page)))]
pub(super) async fn transactions(
    State(api): State<Arc<Api>>,
    mut caller: Caller,
    parameters: Parameters<PageParameters>,
) -> Reply {
    let mut parameters = parameters?.0;
    let (wait, reference) = (wait(parameters.wait)?, parameters.reference.take());
    if reference.as_ref().is_some_and(String::is_empty) {
        return Err(ApiError::malformed(
            "reference is empty; give the text to look for",
        ));
    }
    let (deadline, mut page) = (Instant::now() + wait, page_query(parameters)?);
    let interest = Interest::of(only_bank(&caller.principal)?, &page, reference.as_deref());
    let feed = (!wait.is_zero()).then(|| Feed::new(&api, interest));
    if feed.is_some() {
        api.feeds.next_round().await;
    }
    loop {
        let query = match reference.clone() {
            Some(text) => HistoryQuery::Referenced(page.clone(), text),
            None => HistoryQuery::Page(page.clone()),
        };
        let answer = ask(&api, &mut caller, Query::History(query)).await?;
        if let (Answer::HistoryLost(loss), Start::From(_)) = (&answer, page.start) {
            return Err(ApiError::unacknowledged(*loss));
        }
        let (
            Answer::Checkpointed {
                nothing_yet: Some(cursor),
                checkpoint,
                ..
            },
            Some(feed),
        ) = (&answer, &feed)
        else {
            return reply(JSON, answer);
        };
        if Instant::now() >= deadline {
            return reply(JSON, answer);
        }
        let more = async {
            match checkpoint.is_some_and(|end| cursor.position() >= end.seqno) {
                true => feed.woken().await,
                // The page stopped short of the ledger's end, or cannot say where that is.
                false => api.service.committed_beyond(cursor.position()).await,
            }
        };
        // At the deadline it reads once more, so that the cursor it gives is current.
        let _ = caller.unless_gone(timeout_at(deadline, more)).await?;
        page.start = Start::Cursor(*cursor);
    }
}

fn wait(seconds: Option<f64>) -> Result<Duration, ApiError> {
    match seconds.unwrap_or(0.0) {
        seconds @ 0.0..=MAX_WAIT_SECONDS => Ok(Duration::from_secs_f64(seconds.abs())),
        seconds => Err(ApiError::malformed(format!(
            "wait is {seconds}, but must be 0 to {MAX_WAIT_SECONDS} seconds"
        ))),
    }
}

fn page_query(parameters: PageParameters) -> Result<PageQuery, ApiError> {
    let start = match (parameters.from, parameters.cursor) {
        (Some(_), Some(_)) => return Err(ApiError::malformed("give from or cursor, not both")),
        (None, Some(cursor)) => Start::Cursor(cursor.parse().map_err(ApiError::malformed)?),
        (from, None) => Start::From(from.unwrap_or(Seqno(1)).max(Seqno(1))),
    };
    Ok(PageQuery {
        start,
        limit: page_size(parameters.limit)?,
        filter: Filter {
            account: parameters.account,
            since: parameters.since,
            until: parameters.until,
            kinds: parameters.kinds,
        },
    })
}
