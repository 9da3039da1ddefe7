//! The handlers that write.
//!
//! A body is parsed, checked, encoded and hashed here, on whichever thread took the request, so
//! that the one executing thread gets work that is ready to apply.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{self, FromRequestParts, Path, State};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use kedge_books::limits::MAX_CHANNELS;
use kedge_books::{Batch, Change, OfferedOrder, Precondition, Principal, Reply, Request};
use kedge_peer::tls::host_and_port;
use kedge_protocol::{Refusal, Removals, Submission};
use kedge_tasks::offload;
use kedge_trust::{Code, Epoch, Seqno};
use kedge_wire::{
    AccountChangeResult, AccountChangesRequest, AccountResult, AccountsRequest, Acknowledged,
    Applied, ChangesRequest, DecisionsRequest, ORDER_HEADER, PaymentResult, PaymentResults,
    PaymentsRequest, Recoveries, Results, SEED_HEADER, from_json,
};

use super::caller::Caller;
use super::error::ApiError;
use super::query::{HistoryQuery, Query, forbidden};
use super::reads::{ask, with_checkpoint};
use super::{Api, body};

/// A larger body takes long enough to parse that it would delay other callers' requests.
const INLINE_BYTES: usize = 32 << 10;

/// Who may send a body, and how it becomes a request.
#[derive(Clone, Copy)]
pub(super) enum Parser {
    /// It is also given the bank's name.
    Bank(fn(&str, &[u8]) -> Result<Request, ApiError>),
    Operator(fn(&[u8]) -> Result<Request, ApiError>),
}

impl Parser {
    fn writer(self) -> Writer {
        match self {
            Self::Bank(_) => Writer::Bank,
            Self::Operator(_) => Writer::Operator,
        }
    }

    fn parse(self, caller: &Principal, json: &[u8]) -> Result<Request, ApiError> {
        match (self, caller) {
            (Self::Bank(parse), Principal::Bank(bank)) => parse(bank, json),
            (Self::Bank(_), other) => Err(forbidden(other, "banks").into()),
            (Self::Operator(parse), _) => parse(json),
        }
    }
}

/// What a request's header said.
#[derive(Clone)]
pub(super) struct GivenPrecondition(pub(super) Result<Precondition, &'static str>);

/// Marks a request with [`kedge_wire::FORCE_HEADER`].
#[derive(Clone)]
pub(super) struct Forced;

/// What the headers of an order hold, if there are any. One that is no base64url is left empty: the leader
/// refuses that, unless its format has no orders.
pub(super) fn order_in(headers: &HeaderMap) -> Option<OfferedOrder> {
    let [order, seed] = [ORDER_HEADER, SEED_HEADER].map(|name| {
        let decoded = URL_SAFE_NO_PAD.decode(headers.get(name)?);
        Some(decoded.unwrap_or_default().into())
    });
    (order.is_some() || seed.is_some()).then(|| OfferedOrder {
        order: order.unwrap_or_default(),
        seed: seed.unwrap_or_default(),
    })
}

pub(super) fn offered_order(http: &extract::Request) -> Option<OfferedOrder> {
    http.extensions().get().cloned()
}

/// Who may make a kind of write.
#[derive(Clone, Copy)]
pub(super) enum Writer {
    Bank,
    /// A bank whose request has a body but changes nothing, so that a mirror takes it too.
    ReadingBank,
    Operator,
}

/// Makes payments, in order and exactly once. A 200 is the acknowledgement.
#[utoipa::path(post, path = "/v1/payments", tag = "bank", request_body = PaymentsRequest,
    responses((status = 200, body = PaymentResults)))]
pub(super) async fn pay(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    let parser = Parser::Bank(|bank, json| {
        let request: PaymentsRequest = from_json(json).map_err(ApiError::malformed)?;
        match (&request.channel, request.sequence) {
            (Some(_), None) => Err(ApiError::malformed("missing field `sequence`")),
            (None, Some(_)) => Err(ApiError::malformed("missing field `channel`")),
            _ => request.by(bank).map_err(ApiError::malformed),
        }
    });
    write(&api, http, parser).await
}

/// Confirms or refuses holds. Each result says how its hold has ended, which may not be as asked.
#[utoipa::path(post, path = "/v1/decisions", tag = "bank", request_body = DecisionsRequest,
    responses((status = 200, body = PaymentResults)))]
pub(super) async fn decide(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    let parser = Parser::Bank(|bank, json| {
        let request: DecisionsRequest = from_json(json).map_err(ApiError::malformed)?;
        request.by(bank).map_err(ApiError::malformed)
    });
    write(&api, http, parser).await
}

/// Opens accounts.
#[utoipa::path(post, path = "/v1/accounts", tag = "operator", request_body = AccountsRequest,
    responses((status = 200, body = Results<AccountResult>)))]
pub(super) async fn open_accounts(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    let parser = Parser::Operator(|json| {
        let AccountsRequest { accounts } = from_json(json).map_err(ApiError::malformed)?;
        Request::accounts(accounts.into_owned()).map_err(ApiError::malformed)
    });
    write(&api, http, parser).await
}

/// Changes accounts' credit limits, and freezes or unfreezes them.
#[utoipa::path(post, path = "/v1/account-changes", tag = "operator", request_body = AccountChangesRequest,
    params(("Kedge-Precondition" = Option<String>, Header, nullable = false, description = "`new`, and then each `error.precondition`")),
    responses((status = 200, body = Results<AccountChangeResult>)))]
pub(super) async fn change_accounts(
    State(api): State<Arc<Api>>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    let parser = Parser::Operator(|json| {
        let AccountChangesRequest { changes } = from_json(json).map_err(ApiError::malformed)?;
        Request::account_changes(changes.into_owned()).map_err(ApiError::malformed)
    });
    write(&api, http, parser).await
}

/// Records that the bank knows what a recovery lost, so that it may page by `from` beyond it.
#[utoipa::path(post, path = "/v1/recoveries/{epoch}/acknowledge", tag = "bank", params(("epoch" = u64, Path)),
    responses((status = 200, body = Acknowledged)))]
pub(super) async fn acknowledge(
    State(api): State<Arc<Api>>,
    epoch: Result<Path<u64>, PathRejection>,
    http: extract::Request,
) -> Result<Response, ApiError> {
    let order = offered_order(&http);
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
        let submission = Submission {
            order,
            ..Submission::new(caller.key, change)
        };
        let done = api.service.submit_as(submission).await?;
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
    let parser = Parser::Operator(|json| {
        let caller = &Principal::Operator;
        let ChangesRequest { changes } = from_json(json).map_err(ApiError::malformed)?;
        for change in changes.iter() {
            match change {
                Change::AddReplica(node)
                | Change::AddSpare(node)
                | Change::AddKeeper(node)
                | Change::AddMirror(node) => {
                    host_and_port(&node.url).map_err(ApiError::malformed)?;
                }
                Change::AcknowledgeLoss { .. } => return Err(forbidden(caller, "that bank").into()),
                _ if change.is_lineage() => return Err(forbidden(caller, "the replicas").into()),
                _ => {}
            }
        }
        Ok(Request::Changes(changes.into_owned()))
    });
    write(&api, http, parser).await
}

pub(super) async fn write(
    api: &Arc<Api>,
    http: extract::Request,
    parser: Parser,
) -> Result<Response, ApiError> {
    let precondition = http.extensions().get().map(|GivenPrecondition(it)| *it);
    let order = offered_order(&http);
    let is_forced = http.extensions().get::<Forced>().is_some();
    let (caller, json) = receive(api, http, parser.writer()).await?;
    let precondition = precondition.transpose().map_err(ApiError::malformed)?;
    let request = if json.len() <= INLINE_BYTES {
        parser.parse(&caller.principal, &json)?
    } else {
        let principal = caller.principal.clone();
        offload(move || parser.parse(&principal, &json)).await?
    };
    let items = request.items();
    let asked = request.paying_bank().map(|_| request.clone());
    let removals = match request.removes_a_log_holder() && !is_forced {
        true => Removals::Checked,
        false => Removals::Forced,
    };
    let submission = Submission {
        key: caller.key,
        request,
        precondition,
        removals,
        order,
    };
    let done = api.service.submit_as(submission).await?;
    Ok(with_checkpoint(
        respond(api, done.reply, items, asked)?,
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
    if api.read_only && !matches!(writer, Writer::ReadingBank) {
        return Err(ApiError::new(
            Code::ReadOnly,
            "this node is a mirror; send writes to a replica",
        ));
    }
    let mut caller = Caller::from_request_parts(head, api).await?;
    match (writer, &caller.principal) {
        (Writer::Bank | Writer::ReadingBank, Principal::Bank(_))
        | (Writer::Operator, Principal::Operator) => {}
        (Writer::Bank | Writer::ReadingBank, other) => return Err(forbidden(other, "banks").into()),
        (Writer::Operator, other) => return Err(forbidden(other, "the operator").into()),
    }
    let json = body::read(body, &mut caller).await?;
    Ok((caller, json))
}

/// `asked` is the request, if it was of payments or decisions.
pub(super) fn respond(
    api: &Api,
    reply: Reply,
    items: usize,
    asked: Option<Request>,
) -> Result<Response, ApiError> {
    let batch = match &asked {
        Some(Request::Payments(batch)) => Some(batch),
        _ => None,
    };
    let paid = |results| {
        let turn = batch.filter(|batch| !batch.channel().is_empty());
        let (channel, sequence) = turn
            .map(|it| (it.channel().to_owned(), it.sequence()))
            .unzip();
        Ok(Json(PaymentResults {
            channel,
            sequence,
            results,
        })
        .into_response())
    };
    match reply {
        Reply::Payments {
            first,
            time,
            outcomes,
        } => {
            api.metrics.payments.inc_by(outcomes.len() as u64);
            let results = (first.0..).map(Seqno).zip(outcomes);
            let results = results.map(|(seqno, outcome)| PaymentResult::new(seqno, time, outcome));
            paid(results.collect())
        }
        Reply::Fates(fates) => {
            let result = |(id, fate)| PaymentResult::of_fate(id, fate);
            if let Some(Request::Decisions(decisions)) = &asked {
                let ids = decisions.as_slice().iter().map(|it| Some(it.id));
                return paid(ids.zip(fates).map(result).collect());
            }
            api.metrics.payments.inc_by(fates.len() as u64);
            let ids = batch.into_iter().flat_map(Batch::ids);
            paid(ids.zip(fates).map(result).collect())
        }
        Reply::LookAgain(_) | Reply::AfterExpiries => Err(Refusal::overloaded().into()),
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
        Reply::Partial { first, count } => {
            let message = format!(
                "only {count} of this request's payments were recorded, from seqno {first} on: a \
                 leader that was broken into left the others out. Read which they are, and send \
                 the others as this channel's next request"
            );
            Err(ApiError::new(Code::PartlyApplied, message))
        }
        Reply::Forgotten(first) => {
            let message = format!(
                "this request was applied, but its ids have been forgotten since. Do not pay again; \
                 read its results from seqno {first} on"
            );
            Err(ApiError::new(Code::OutcomeUnknown, message))
        }
        Reply::OrderRefused(fault, now) => {
            let mut error = ApiError::new(fault.code(), fault.to_string());
            if fault.code() == Code::OrderUntimely {
                error.0.message += &format!(". The ledger's time is {now}");
                error.0.now = Some(now.into());
            }
            Err(error)
        }
        Reply::TurnedBack(why) => Err(why.into()),
        Reply::OrderTurnedBack(why, previous) => {
            let mut error = ApiError::from(why);
            error.0.previous = Some(previous.into());
            Err(error)
        }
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
