//! `/metrics`: counts of what the API did, and the node's status as gauges.
//!
//! No label names a bank, because any listed key may read them.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use kedge_wire::{Readiness, Role, Status};
use prometheus_client::encoding::text::{encode_eof, encode_registry};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use super::Api;
use super::caller::Observer;

#[derive(Clone, Debug, PartialEq, Eq, Hash, prometheus_client::encoding::EncodeLabelSet)]
struct Labels {
    route: String,
    status: u16,
}

pub(super) struct Metrics {
    registry: Registry,
    requests: Family<Labels, Histogram, fn() -> Histogram>,
    pub(super) payments: Counter,
    pub(super) history_reads: Counter,
}

impl Metrics {
    pub(super) fn new() -> Self {
        let histogram: fn() -> Histogram =
            || Histogram::new(exponential_buckets(0.000_25, 2.0, 16));
        let requests = Family::new_with_constructor(histogram);
        let payments = Counter::default();
        let mut registry = Registry::with_prefix("kedge");
        registry.register(
            "request_seconds",
            "Time to answer an HTTPS request",
            requests.clone(),
        );
        registry.register(
            "payments",
            "Payments acknowledged by this node",
            payments.clone(),
        );
        let history_reads = Counter::default();
        registry.register(
            "history_reads",
            "Reads of history made for callers",
            history_reads.clone(),
        );
        Self {
            history_reads,
            registry,
            requests,
            payments,
        }
    }

    pub(super) fn observe(&self, route: &str, status: StatusCode, took: Duration) {
        let labels = Labels {
            route: route.into(),
            status: status.as_u16(),
        };
        let requests = self.requests.get_or_create(&labels);
        requests.observe(took.as_secs_f64());
    }
}

/// The node's metrics, for Prometheus.
#[utoipa::path(get, path = "/metrics", tag = "node",
    responses((status = 200, description = "Prometheus text", content_type = "application/openmetrics-text")))]
pub(super) async fn metrics(State(api): State<Arc<Api>>, _: Observer) -> Response {
    let mut text = String::new();
    let now = status_registry(&api.status().await, api.memory.used());
    encode_registry(&mut text, &api.metrics.registry)
        .and_then(|()| encode_registry(&mut text, &now))
        .and_then(|()| encode_eof(&mut text))
        .expect("writing to a string cannot fail");
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    ([(CONTENT_TYPE, kind)], text).into_response()
}

fn status_registry(status: &Status, request_bytes: usize) -> Registry {
    let snapshot_seqno = status.snapshot_seqno.map_or(0, |seqno| seqno.0);
    let ids = status.ids.clone().unwrap_or_default();
    let gauges: &[(&str, &str, u64)] = &[
        (
            "can_commit",
            "1 if a majority confirmed just now that the service commits",
            status.can_commit.into(),
        ),
        (
            "open",
            "1 if the node is open",
            (status.state == Readiness::Open).into(),
        ),
        (
            "recovering",
            "1 while a recovery or roll call closes the node",
            (status.state == Readiness::Recovering).into(),
        ),
        (
            "leader",
            "1 on the leader",
            (status.role == Role::Leader).into(),
        ),
        ("spare", "1 on a spare", (status.role == Role::Spare).into()),
        (
            "history_complete",
            "1 if this node has verified a copy of every sealed segment",
            status.history_complete.into(),
        ),
        (
            "refilling",
            "1 if the node votes and serves, and only its history keeps it from being open",
            status.refilling.into(),
        ),
        (
            "archive_failing",
            "1 if the archive fails, refuses, or is not the known one",
            status.archive_failing.into(),
        ),
        ("ids", "Payment ids that the ledger has used", ids.count),
        (
            "ids_ready",
            "1 if this node has the filters of all earlier ids",
            ids.ready.into(),
        ),
        (
            "ids_memory_bytes",
            "Memory that those filters take",
            ids.memory_bytes,
        ),
        (
            "ids_disk_bytes",
            "Disk that the runs of ids take",
            ids.disk_bytes,
        ),
        (
            "scrubbing",
            "1 while a scrub runs",
            status.scrub.is_some().into(),
        ),
        (
            "recovery_due",
            "1 if the service should be recovered soon",
            status.recovery_due.is_some().into(),
        ),
        (
            "below_strength",
            "1 if the service has recovered by itself, and lacks replicas or spares since",
            status.below_strength.is_some().into(),
        ),
        (
            "cannot_recover",
            "1 if the service is set to recover by itself, and could not without its replicas",
            status.cannot_recover.is_some().into(),
        ),
        (
            "alarms",
            "Faults found in this node's memory or disk",
            status.alarms.len() as u64,
        ),
        (
            "request_bytes",
            "Memory reserved for requests in flight",
            request_bytes as u64,
        ),
    ];
    // Each is left out while it is unknown, since a 0 would be believed.
    let if_loaded = |value| status.epoch.map(|_| value);
    let if_known = [
        (
            "epoch",
            "The epoch of the node's identity",
            status.epoch.map(|epoch| epoch.0),
        ),
        ("term", "The consensus term", if_loaded(status.term)),
        (
            "voters",
            "Replicas that vote",
            if_loaded(status.voters.len() as u64),
        ),
        (
            "commit_seqno",
            "The last committed transaction",
            if_loaded(status.commit.0),
        ),
        (
            "history_copies",
            "The fewest verified copies of any sealed segment",
            status.history_copies,
        ),
        (
            "unarchived",
            "Committed transactions that are not known to be in the archive",
            status.unarchived,
        ),
        (
            "snapshot_seqno",
            "The newest snapshot that verified, or 0",
            if_loaded(snapshot_seqno),
        ),
        (
            "snapshot_bytes",
            "The size of the newest snapshot",
            if_loaded(status.snapshot_bytes),
        ),
    ];
    let counters = [
        ("served_bytes", "Bytes sent to mirrors", status.bytes_served),
        (
            "snapshot_served_bytes",
            "Snapshot bytes sent to mirrors",
            status.snapshot_bytes_served,
        ),
    ];
    let mut registry = Registry::with_prefix("kedge");
    let known = (if_known.into_iter()).filter_map(|(name, help, value)| Some((name, help, value?)));
    for (name, help, value) in gauges
        .iter()
        .copied()
        .chain(known)
        .chain(keeper_gauges(status))
    {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in counters {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry
}

/// Only a keeper has the first kind, and only its leader the second.
fn keeper_gauges(status: &Status) -> Vec<(&'static str, &'static str, u64)> {
    let own = status.keeper.iter().flat_map(|it| {
        [
            ("keeper_counts", "1 if this keeper counts", it.counts.into()),
            ("keeper_fenced", "1 if it is fenced", it.fenced.into()),
        ]
    });
    let count = |names: &[String]| names.len() as u64;
    let heard = status.keepers.iter().flat_map(|it| {
        [
            ("keepers_listed", "Keepers on the list", count(&it.listed)),
            (
                "keepers_needed",
                "Keepers that a payment needs",
                it.needed.into(),
            ),
            ("keepers_working", "Keepers that work", count(&it.working)),
            (
                "keepers_complete",
                "Keepers that work, and hold all the history and its ids",
                count(&it.working) - count(&it.incomplete),
            ),
            (
                "keepers_ahead",
                "Keepers with transactions that the leader lacks",
                count(&it.ahead),
            ),
        ]
    });
    own.chain(heard).collect()
}
