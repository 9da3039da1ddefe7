//! The HTTPS API, over any [`Service`].
//!
//! A request passes, in order: [`listener`] (TLS, which proves a key), [`caller`] (whose key it
//! is, decided afresh each time so that revocation reaches open connections), [`shares`] (room
//! for it within that caller's share) and a handler in [`writes`] or [`reads`]. Every failure
//! leaves through [`error`], so every error body has one form.

mod body;
mod caller;
mod error;
mod listener;
mod metrics;
pub mod query;
mod reads;
mod routes;
mod shares;
mod turns;
mod writes;

use std::sync::Arc;

use kedge_wire::Role;

pub use listener::serve;
pub use routes::openapi;

use self::metrics::Metrics;
use self::shares::Shares;
use self::turns::Turns;
use crate::service::Service;

/// The bytes of requests and replies that a node holds at once, for all callers together.
const MEMORY: usize = 256 << 20;

/// What the handlers share.
struct Api {
    service: Arc<dyn Service>,
    read_only: bool,
    memory: Shares,
    history_reads: Turns,
    metrics: Metrics,
}

impl Api {
    fn new(service: Arc<dyn Service>) -> Self {
        Self {
            read_only: service.status().role == Role::Mirror,
            service,
            memory: Shares::new(MEMORY),
            history_reads: Turns::default(),
            metrics: Metrics::new(),
        }
    }
}
