//! The handlers that read. Each only names a [`Query`]; who may see what is decided where it is
//! answered.

use std::sync::Arc;

use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{self, Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use kedge_books::{Principal, Transaction};
use kedge_trust::{Admission, Checkpoint, Completeness, Fingerprint, Hash, Link, Seqno};
use kedge_wire::{
    Account, AccountParameters, Accounts, AccountsParameters, CHECKPOINT_HEADER, ChannelPosition,
    Channels, CheckpointParameters, ListedNode, Listing, MAX_PAGE, Recoveries, SignedCheckpoint,
    Status, checkpoint_to_header,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Api;
use super::caller::{Anyone, Caller, Observer, unknown_key};
use super::error::ApiError;
use super::query::{Answer, HistoryQuery, Moment, Query, StateQuery, only_bank};

const DEFAULT_PAGE: usize = 1000;
/// Room for a receipt or a sidecar, and for each transaction listed, until the size is known.
const HISTORY_READ_BYTES: usize = 64 << 10;
const TRANSACTION_BYTES: usize = 1 << 10;

pub(super) const JSON: &str = "application/json";

pub(super) type Reply = Result<Response, ApiError>;
pub(super) type Parameters<T> = Result<extract::Query<T>, QueryRejection>;

/// An account and its balance, now or in the past.
#[utoipa::path(get, path = "/v1/accounts/{id}", tag = "bank",
    params(("id" = String, Path), AccountParameters), responses((status = 200, body = Account)))]
pub(super) async fn account(
    State(api): State<Arc<Api>>,
    caller: Caller,
    id: Result<Path<String>, PathRejection>,
    parameters: Parameters<AccountParameters>,
) -> Reply {
    let (id, AccountParameters { as_of, at }) = (id?.0, parameters?.0);
    let query = match (as_of.map(Moment::After), at.map(Moment::Before)) {
        (None, None) => Query::State(StateQuery::Account(id)),
        (Some(_), Some(_)) => return Err(ApiError::malformed("give as_of or at, not both")),
        (Some(moment), _) | (_, Some(moment)) => {
            Query::History(HistoryQuery::PastAccount(id, moment))
        }
    };
    answer(&api, caller, query).await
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
#[utoipa::path(get, path = "/v1/directory", tag = "operator",
    responses((status = 200, body = Listing)))]
pub(super) async fn directory(State(api): State<Arc<Api>>, caller: Caller) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Directory)).await
}

/// Every node's name, URL and key.
#[utoipa::path(get, path = "/v1/nodes", tag = "bank",
    responses((status = 200, body = kedge_wire::Nodes)))]
pub(super) async fn nodes(State(api): State<Arc<Api>>, caller: Caller) -> Reply {
    answer(&api, caller, Query::State(StateQuery::Nodes)).await
}

/// The caller's accounts, in order of id.
#[utoipa::path(get, path = "/v1/accounts", tag = "bank",
    params(AccountsParameters), responses((status = 200, body = Accounts)))]
pub(super) async fn accounts(
    State(api): State<Arc<Api>>,
    caller: Caller,
    parameters: Parameters<AccountsParameters>,
) -> Reply {
    let AccountsParameters { after, limit } = parameters?.0;
    let (after, limit) = (after.unwrap_or_default(), page_size(limit)?);
    answer(
        &api,
        caller,
        Query::State(StateQuery::Accounts { after, limit }),
    )
    .await
}

/// Every recovery of the service, and what each kept. For any listed key.
#[utoipa::path(get, path = "/v1/recoveries", tag = "bank", responses((status = 200, body = Recoveries)))]
pub(super) async fn recoveries(State(api): State<Arc<Api>>, caller: Caller) -> Reply {
    answer(&api, caller, Query::History(HistoryQuery::Recoveries)).await
}

/// The committed tree's signed size and root, with a proof that it holds an earlier one. For any
/// listed key.
#[utoipa::path(get, path = "/v1/checkpoint", tag = "bank",
    params(CheckpointParameters), responses((status = 200, body = SignedCheckpoint)))]
pub(super) async fn checkpoint(
    State(api): State<Arc<Api>>,
    caller: Caller,
    parameters: Parameters<CheckpointParameters>,
) -> Reply {
    let query = HistoryQuery::Checkpoint(parameters?.from);
    answer(&api, caller, Query::History(query)).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct NodeParameters {
    /// 32 random bytes of the caller's, in hex.
    #[param(value_type = Option<String>)]
    challenge: Option<Hash>,
}

/// Whether the service lists a key as a node's. A mirror's certificate outlasts its revocation, so
/// ask a replica, or give the mirror a challenge. For any listed key.
#[utoipa::path(get, path = "/v1/nodes/{key}", tag = "bank", params(("key" = String, Path), NodeParameters),
    responses((status = 200, body = ListedNode)))]
pub(super) async fn node(
    State(api): State<Arc<Api>>,
    caller: Caller,
    key: Result<Path<String>, PathRejection>,
    parameters: Parameters<NodeParameters>,
) -> Result<Json<ListedNode>, ApiError> {
    let key: Fingerprint = key?.0.parse().map_err(ApiError::malformed)?;
    let challenge = parameters?.challenge;
    api.service.refresh().await?;
    let mut signed = Vec::new();
    if let Some(challenge) = challenge {
        let _turn = (caller.unless_gone(api.urgent_reads.wait(&caller.principal))).await??;
        let asked = Admission {
            mirror: key,
            challenge,
        };
        signed = api.service.admission(asked).await?.into();
    }
    caller.confirm(&api)?;
    let listed = matches!(
        api.service.principal(&key)?,
        Some(
            Principal::Replica(_)
                | Principal::Spare(_)
                | Principal::Keeper(_)
                | Principal::Mirror(_)
        )
    );
    Ok(Json(ListedNode { listed, signed }))
}

/// One transaction.
#[utoipa::path(get, path = "/v1/transactions/{seqno}", tag = "bank", params(("seqno" = u64, Path)),
    responses((status = 200, body = Transaction)))]
pub(super) async fn transaction(
    State(api): State<Arc<Api>>,
    caller: Caller,
    seqno: Result<Path<u64>, PathRejection>,
) -> Reply {
    let query = HistoryQuery::Transaction(Seqno(seqno?.0));
    answer(&api, caller, Query::History(query)).await
}

/// Marks a request with [`kedge_wire::AUTHORSHIP_HEADER`].
#[derive(Clone)]
pub(super) struct WantsAuthorship;

/// A transaction with its receipt, for `kedge verify`.
#[utoipa::path(get, path = "/v1/transactions/{seqno}/receipt", tag = "bank", params(("seqno" = u64, Path),
        ("Kedge-Authorship" = Option<bool>, Header, nullable = false, description = "Also prove who signed the transaction, if anybody did. Verifiers before 0.6 refuse such a receipt")),
    responses((status = 200, description = "A COSE_Sign1 receipt", content_type = "application/cose")))]
pub(super) async fn receipt(
    State(api): State<Arc<Api>>,
    caller: Caller,
    wants_authorship: Option<Extension<WantsAuthorship>>,
    seqno: Result<Path<u64>, PathRejection>,
) -> Reply {
    let query = match wants_authorship {
        Some(_) => HistoryQuery::AuthoredReceipt,
        None => HistoryQuery::Receipt,
    };
    answer(&api, caller, Query::History(query(Seqno(seqno?.0)))).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SuccessionParameters {
    /// The fingerprint of the certificate that the caller holds; by default, this node's own.
    #[param(value_type = Option<String>)]
    from: Option<Fingerprint>,
}

/// The rosters and successions from that identity to this node's. They prove themselves, so the
/// caller need not verify this node's certificate first.
#[utoipa::path(get, path = "/v1/succession", tag = "node", params(SuccessionParameters),
    responses((status = 200, body = Object, description = "As in docs/formats/succession.md")))]
pub(super) async fn succession(
    State(api): State<Arc<Api>>,
    Anyone { key, is_unlisted }: Anyone,
    parameters: Parameters<SuccessionParameters>,
) -> Reply {
    let from = parameters?.from;
    // A recovery loses a bank's new key, and its last payments. Told only that the key is unknown,
    // the bank would never learn of the loss.
    let may_have_lost = |link: &Link| {
        matches!(
            link.claims().completeness,
            Completeness::LossAccepted { .. } | Completeness::MajorityAttested { .. }
        )
    };
    let find = || match api.service.lineage(from) {
        Ok(lineage) if lineage.links.iter().any(may_have_lost) => Ok(lineage),
        _ if is_unlisted => Err(unknown_key(key)),
        found => found,
    };
    let json = api.lineages.json(&key, find).await?;
    Ok(([(CONTENT_TYPE, JSON)], json).into_response())
}

/// How this node is. It answers even while it serves nothing else.
#[utoipa::path(get, path = "/v1/status", tag = "node", responses((status = 200, body = Status)))]
pub(super) async fn status(State(api): State<Arc<Api>>, _: Observer) -> Json<Status> {
    let status = api.status().await;
    let payments = api.metrics.payments.get();
    Json(Status { payments, ..status })
}

pub(super) fn page_size(limit: Option<usize>) -> Result<usize, ApiError> {
    match limit.unwrap_or(DEFAULT_PAGE) {
        limit @ 1..=MAX_PAGE => Ok(limit),
        limit => Err(ApiError::malformed(format!(
            "limit is {limit}, but must be 1 to {MAX_PAGE}"
        ))),
    }
}

pub(super) async fn answer(api: &Api, mut caller: Caller, query: Query) -> Reply {
    let content_type = match query {
        Query::History(HistoryQuery::Receipt(_) | HistoryQuery::AuthoredReceipt(_)) => {
            "application/cose"
        }
        Query::History(HistoryQuery::Sidecar(_)) => "application/octet-stream",
        _ => JSON,
    };
    reply(content_type, ask(api, &mut caller, query).await?)
}

pub(super) fn reply(content_type: &'static str, answer: Answer) -> Reply {
    let checkpoint = answer.checkpoint();
    let reply = ([(CONTENT_TYPE, content_type)], answer.into_body()?);
    Ok(with_checkpoint(reply, checkpoint))
}

pub(super) fn with_checkpoint(
    reply: impl IntoResponse,
    checkpoint: Option<Checkpoint>,
) -> Response {
    let header =
        checkpoint.map(|checkpoint| [(CHECKPOINT_HEADER, checkpoint_to_header(checkpoint))]);
    (header, reply).into_response()
}

/// Asks the node, within the caller's share of memory and of its time.
pub(super) async fn ask(api: &Api, caller: &mut Caller, query: Query) -> Result<Answer, ApiError> {
    if !matches!(&query, Query::History(query) if query.is_urgent()) {
        only_bank(&caller.principal)?;
    }
    let items = match &query {
        Query::History(query) => Some(query.items()),
        Query::State(StateQuery::Accounts { limit, .. }) => Some(*limit),
        Query::State(_) => None,
    };
    let turns = match &query {
        // What a bank needs before it can pay does not queue behind its statements.
        Query::History(query) if query.is_urgent() => Some(&api.urgent_reads),
        Query::History(HistoryQuery::Sent(..)) => Some(&api.searches),
        Query::History(HistoryQuery::ById(_)) => Some(&api.id_reads),
        Query::History(_) | Query::State(StateQuery::Accounts { .. }) => Some(&api.history_reads),
        // Payments wait while the state is read, and each of these may read thousands of entries.
        Query::State(
            StateQuery::Channels
            | StateQuery::Controls
            | StateQuery::Directory
            | StateQuery::Nodes
            | StateQuery::Positions,
        ) => Some(&api.listings),
        Query::State(StateQuery::Account(_) | StateQuery::Channel(_) | StateQuery::Day) => None,
    };
    let (principal, mut taken) = (caller.principal.clone(), Ok(None));
    let take = async {
        let turn = match turns {
            Some(turns) => Some(caller.unless_gone(turns.wait(&caller.principal)).await??),
            None => None,
        };
        if let Some(items) = items {
            api.metrics.history_reads.inc();
            caller.reserve(HISTORY_READ_BYTES + items * TRANSACTION_BYTES)?;
        }
        Ok::<_, ApiError>(turn)
    };
    let turn = async {
        taken = take.await;
        taken
            .as_ref()
            .map(drop)
            .map_err(|_| kedge_protocol::Refusal::overloaded())
    };
    let answer = api
        .service
        .query_in_turn(principal, query, Box::pin(turn))
        .await;
    let _turn = taken?;
    caller.release();
    // Even a refusal says something about the books.
    caller.confirm(api)?;
    match answer? {
        Answer::TooEarly(early) => Err(early.into()),
        answer => Ok(answer),
    }
}
