//! The checks for a load balancer and a supervisor, which have no client certificate.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use kedge_protocol::Refusal;
use kedge_wire::Role;
use serde_json::{Value, json};

use super::Api;
use super::error::ApiError;

/// 200 if this node can serve a request now, and otherwise 503. It needs no client certificate.
#[utoipa::path(get, path = "/v1/health", tag = "node", security(()),
    responses((status = 200, description = "An empty object", body = Object)))]
pub(super) async fn health(State(api): State<Arc<Api>>) -> Result<Json<Value>, ApiError> {
    let status = api.status().await;
    let closed = || Refusal::catching_up("this node cannot serve now; /v1/status says why").into();
    (status.serves() && status.can_commit && status.role != Role::Spare)
        .then(|| Json(json!({})))
        .ok_or_else(closed)
}

/// 200 from a node in any role and state, while it runs. It needs no client certificate.
#[utoipa::path(get, path = "/v1/live", tag = "node", security(()),
    responses((status = 200, description = "An empty object", body = Object)))]
pub(super) async fn live() -> Json<Value> {
    // It asks nothing of other nodes: a supervisor that restarted all those which cannot commit
    // would turn a short outage into a roll call.
    Json(json!({}))
}
