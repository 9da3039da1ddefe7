//! `GET /v1/transactions`: a page of the ledger, and the feed that waits for one.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use kedge_trust::{Checkpoint, Code, Seqno};
use kedge_wire::{MAX_WAIT_SECONDS, Page, PageParameters, PassedLoss, SignedCheckpoint, from_json};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::Api;
use super::caller::Caller;
use super::error::ApiError;
use super::feeds::Feed;
use super::query::{
    Answer, Cursor, Filter, HistoryQuery, IdQuery, Interest, Loss, PageQuery, Place, Query, Start,
    json, only_bank,
};
use super::reads::{JSON, Parameters, Reply, ask, page_size, reply};

/// A node that has been cut off hears of no commit. It finds that out by reading again.
const CONFIRM_EVERY: Duration = Duration::from_secs(1);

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
    let place = parameters.cursor.as_deref().map(str::parse::<Place>);
    let mut place = place.transpose().map_err(ApiError::malformed)?;
    let id = parameters.id;
    let (deadline, mut page) = (Instant::now() + wait, page_query(parameters, place)?);
    let bank = only_bank(&caller.principal)?;
    let interest = Interest::of(bank, &page, reference.as_deref(), id.is_some());
    let feed = match wait.is_zero() {
        true => None,
        false => Some(Feed::begin(&api, interest, page.filter.kinds).await),
    };
    let (mut passed, mut is_given) = (Vec::new(), true);
    loop {
        let query = match (id, reference.clone()) {
            (Some(id), text) => HistoryQuery::ById(IdQuery::Page(page.clone(), id, text).into()),
            (None, Some(text)) => HistoryQuery::Referenced(page.clone(), text),
            (None, None) => HistoryQuery::Page(page.clone()),
        };
        let answer = ask(&api, &mut caller, Query::History(query)).await?;
        if let (Answer::HistoryLost(loss), Start::From(_)) = (&answer, page.start) {
            return Err(ApiError::unacknowledged(*loss));
        }
        match (&answer, place.take(), std::mem::take(&mut is_given)) {
            (Answer::HistoryLost(loss), Some(place), _) => {
                page.start = Start::Cursor(past_loss(&api, &mut caller, place, *loss).await?);
                continue;
            }
            // Every disk is rolled back, and the ledger grows past the reader's place again. It would
            // keep payments that no longer exist, and miss those that took their seqnos.
            (
                Answer::Checkpointed {
                    checkpoint,
                    holds_seen: false,
                    ..
                },
                Some(place),
                true,
            ) if place
                .checkpoint()
                .is_some_and(|seen| Some(seen) != *checkpoint)
                && !is_kept(&api, &mut caller, place).await? =>
            {
                return Err(place.cursor.diverged().into());
            }
            _ => {}
        }
        let (
            Answer::Checkpointed {
                body,
                nothing_yet: Some(cursor),
                checkpoint,
                ..
            },
            Some(feed),
        ) = (&answer, &feed)
        else {
            return reply(JSON, with_losses(answer, passed)?);
        };
        if Instant::now() >= deadline {
            return reply(JSON, with_losses(answer, passed)?);
        }
        let empty: Page = read(body)?;
        passed.extend(empty.losses);
        place = empty.cursor.parse().ok();
        let more = async {
            match checkpoint.is_some_and(|end| cursor.position() >= end.seqno) {
                true => feed.woken().await,
                // The page stopped short of the ledger's end, or cannot say where that is.
                false => api.service.committed_beyond(cursor.position()).await,
            }
        };
        // At the deadline it reads once more, so that the cursor it gives is current.
        let due = deadline.min(Instant::now() + CONFIRM_EVERY);
        let _ = caller.unless_gone(timeout_at(due, more)).await?;
        api.service.admit(&caller.key, &caller.principal).await?;
        page.start = Start::Cursor(*cursor);
    }
}

/// The cursor by which a reader goes on although it has passed `loss`, or else what it must be told.
pub(super) async fn past_loss(
    api: &Api,
    caller: &mut Caller,
    place: Place,
    loss: Loss,
) -> Result<Cursor, ApiError> {
    if is_kept(api, caller, place).await? {
        return Ok(place.proved());
    }
    let (cursor, identity) = (place.cursor, api.service.status().fingerprint);
    if cursor.was_read_under(identity) || parted_before(api, caller, place, loss.after).await? {
        return Err(cursor.diverged().into());
    }
    Err(loss.into())
}

/// Whether the ledger holds all that a reader has read.
async fn is_kept(api: &Api, caller: &mut Caller, place: Place) -> Result<bool, ApiError> {
    let Some(seen) = place.checkpoint() else {
        return Ok(false);
    };
    let query = Query::History(HistoryQuery::Checkpoint(Some(seen.seqno)));
    let body = match ask(api, caller, query).await {
        Ok(answer) => answer.into_body()?,
        Err(error) => match Code::named(&error.0.code) {
            Code::HistoryDiverged | Code::BadRequest => return Ok(false),
            // No proof starts in a lost segment, but the next one has the root at which that ended.
            Code::HistoryUnread => {
                let here = place_after(api, caller, place, seen.seqno).await?;
                return here.checkpoint().map(|here| here == seen).ok_or(error);
            }
            _ => return Err(error),
        },
    };
    let SignedCheckpoint {
        seqno, root, proof, ..
    } = read(&body)?;
    Ok(Checkpoint { seqno, root }.holds(&seen, &proof).is_ok())
}

/// Whether a reader that has passed `kept` was on another history there. Times never decrease
/// along one, so it was if the ledger's `kept` is later than the last that it read.
///
/// Every disk is rolled back, the ledger grows again, and a loss is accepted. Told to undo only what
/// follows that loss, the reader would keep payments that the rollback took.
async fn parted_before(
    api: &Api,
    caller: &mut Caller,
    place: Place,
    kept: Seqno,
) -> Result<bool, ApiError> {
    Ok(
        place.time().is_some()
            && place_after(api, caller, place, kept).await?.time() > place.time(),
    )
}

/// Where `reader` would stand in this ledger after `seqno`, which an empty page gives.
async fn place_after(
    api: &Api,
    caller: &mut Caller,
    reader: Place,
    seqno: Seqno,
) -> Result<Place, ApiError> {
    let empty = HistoryQuery::Page(PageQuery {
        start: Start::Cursor(reader.moved_after(seqno)),
        limit: 0,
        filter: Filter::default(),
        seen: None,
    });
    let page: Page = read(&ask(api, caller, Query::History(empty)).await?.into_body()?)?;
    page.cursor.parse().map_err(unreadable)
}

/// Puts back the losses that the first read passed, since a read by cursor names none.
///
/// After a loss an auditor's place lies beyond the ledger's end, so its first read is empty. Told
/// nothing, it would keep payments that no longer exist, and miss those that took their seqnos.
fn with_losses(mut answer: Answer, losses: Vec<PassedLoss>) -> Result<Answer, ApiError> {
    if let Answer::Checkpointed { body, .. } = &mut answer
        && !losses.is_empty()
    {
        *body = json(&Page {
            losses,
            ..read(body)?
        });
    }
    Ok(answer)
}

/// A mirror has its answers from a replica.
fn read<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    from_json(body).map_err(unreadable)
}

fn unreadable(why: impl Display) -> ApiError {
    let message = format!("this node cannot read a replica's answer; try another: {why}");
    ApiError::new(Code::CatchingUp, message)
}

fn wait(seconds: Option<f64>) -> Result<Duration, ApiError> {
    match seconds.unwrap_or(0.0) {
        seconds @ 0.0..=MAX_WAIT_SECONDS => Ok(Duration::from_secs_f64(seconds.abs())),
        seconds => Err(ApiError::malformed(format!(
            "wait is {seconds}, but must be 0 to {MAX_WAIT_SECONDS} seconds"
        ))),
    }
}

fn page_query(parameters: PageParameters, place: Option<Place>) -> Result<PageQuery, ApiError> {
    let start = match (parameters.from, place) {
        (Some(_), Some(_)) => return Err(ApiError::malformed("give from or cursor, not both")),
        (None, Some(place)) => Start::Cursor(place.cursor),
        (from, None) => Start::From(from.unwrap_or(Seqno(1)).max(Seqno(1))),
    };
    Ok(PageQuery {
        start,
        limit: page_size(parameters.limit)?,
        seen: place.and_then(|place| place.checkpoint()).map(Box::new),
        filter: Filter {
            account: parameters.account,
            since: parameters.since,
            until: parameters.until,
            kinds: parameters.kinds,
        },
    })
}
