//! The HTTPS API, over any [`Service`].
//!
//! A request passes, in order: [`listener`] (TLS, which proves a key), [`connection`] (room for it
//! within its caller's share), [`caller`] (whose key it is, decided afresh each time so that
//! revocation reaches open connections) and a handler in [`writes`], [`reads`] or [`pages`]. Every failure
//! leaves through [`error`], so every error body has one form.

mod body;
mod caller;
mod claims;
mod connection;
mod controls;
mod days;
mod descriptors;
mod error;
pub mod feed;
mod feeds;
mod flat_schemas;
mod health;
mod http1;
mod http2;
pub mod https_threads;
mod ids;
mod lineages;
mod listener;
mod metrics;
mod pages;
mod parameters;
pub mod query;
mod reads;
mod routes;
mod runtimes;
mod search;
pub mod service;
mod shares;
mod strangers;
mod turns;
mod unread_head;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use kedge_wire::{Role, Status};
use tokio::time::timeout;

pub use claims::Claims;
pub use lineages::Lineages;
pub use listener::serve;
pub use routes::openapi;
pub use runtimes::end_in_background;
pub use shares::{Portion, Shares};

use self::feeds::Feeds;
use self::metrics::Metrics;
use self::service::Service;
use self::turns::Turns;

/// The bytes of requests and replies that a node holds at once, for all callers together.
const MEMORY: usize = 256 << 20;
/// And of the replies that say that there was no room.
const REFUSALS: usize = 32 << 20;
/// How long a status waits for word that the service commits. Clients wait twice as long for it.
const COMMIT_CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// What the handlers share.
struct Api {
    service: Arc<dyn Service>,
    read_only: bool,
    memory: Shares,
    refusals: Shares,
    history_reads: Turns,
    urgent_reads: Turns,
    searches: Turns,
    id_reads: Turns,
    listings: Turns,
    feeds: Feeds,
    metrics: Metrics,
    lineages: Lineages,
}

impl Api {
    fn new(service: Arc<dyn Service>) -> Self {
        Self {
            read_only: service.status().role == Role::Mirror,
            service,
            memory: Shares::new(MEMORY),
            refusals: Shares::new(REFUSALS),
            history_reads: Turns::default(),
            urgent_reads: Turns::default(),
            searches: Turns::default(),
            id_reads: Turns::default(),
            listings: Turns::default(),
            feeds: Feeds::default(),
            metrics: Metrics::new(),
            lineages: Lineages::default(),
        }
    }

    /// The node's status, with `can_commit` found out afresh.
    async fn status(&self) -> Status {
        let status = self.service.status();
        if !status.serves() {
            return status;
        }
        let confirmed = timeout(COMMIT_CHECK_TIMEOUT, self.service.confirm_commits()).await;
        Status {
            can_commit: matches!(confirmed, Ok(Ok(()))),
            ..self.service.status()
        }
    }
}
