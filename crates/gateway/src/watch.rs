//! What a load balancer and Prometheus ask of the gateway.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::Gateway;
use crate::json::Refusal;

/// Long enough to get past a dead node, or an election.
const PATIENCE: Duration = Duration::from_secs(2);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Labels {
    route: String,
    status: u16,
}

/// Adds `/v1/health` and `/metrics` to `paths`, whose requests are then counted.
pub(crate) fn over(paths: Router<Arc<Gateway>>) -> Router<Arc<Gateway>> {
    let histogram: fn() -> Histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
    let requests = Family::<Labels, _, _>::new_with_constructor(histogram);
    let mut registry = Registry::with_prefix("kedge_gateway");
    let meaning = "Time to answer a request";
    registry.register("request_seconds", meaning, requests.clone());
    let registry = Arc::new(registry);
    let count = move |route: MatchedPath, request: Request, next: Next| {
        let (requests, began) = (requests.clone(), Instant::now());
        async move {
            let response = next.run(request).await;
            let (route, status) = (route.as_str().into(), response.status().as_u16());
            let took = began.elapsed().as_secs_f64();
            (requests.get_or_create(&Labels { route, status })).observe(took);
            response
        }
    };
    let metrics = move || {
        let mut all = String::new();
        text::encode(&mut all, &registry).expect("writing to a string cannot fail");
        std::future::ready(([(CONTENT_TYPE, OPEN_METRICS)], all))
    };
    (paths.route("/v1/health", get(health)))
        .route_layer(from_fn(count))
        .route("/metrics", get(metrics))
}

/// 200 if a replica has just confirmed a read for this bank, and its key signs. A halt is a 503 too.
async fn health(State(gateway): State<Arc<Gateway>>) -> Response {
    let client = gateway.client.with_patience(PATIENCE);
    match futures::try_join!(client.controls(), client.check_key()) {
        Ok(_) => ([(CONTENT_TYPE, "application/json")], "{}").into_response(),
        Err(why) => Refusal::new(StatusCode::SERVICE_UNAVAILABLE, why.code(), why).into_response(),
    }
}
