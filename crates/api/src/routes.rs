//! The table of routes, and the OpenAPI description that is generated from their handlers.

use std::sync::{Arc, LazyLock};
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Router, middleware};
use kedge_books::Principal;
use kedge_trust::{Code, Fingerprint};
use kedge_wire::{KEEPERS_HEADER, POLICY_HEADER, ProblemBody, SIGNER_HEADER, Signer};
use serde_json::{Value, json};
use tower::ServiceExt;
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, ResponseBuilder};
use utoipa::{Modify, OpenApi, PartialSchema};

use super::caller::{Inquirer, ProvenKey};
use super::error::ApiError;
use super::parameters::Described;
use super::{Api, body, controls, days, health, ids, metrics, pages, reads, search, writes};

const PAYMENTS: &str = "/v1/payments";
const PAYMENT: &str = "/v1/payments/{id}";
const READS_BY_POST: [&str; 2] = ["/v1/payments/search", "/v1/payments/lookup"];

/// Marks a request with [`SIGNER_HEADER`].
#[derive(Clone)]
pub(super) struct WantsSigner;

/// Takes a request to its handler, and tells a caller who asks, or is refused, how it must sign.
pub(super) async fn route(api: &Arc<Api>, router: &Router, request: Request) -> Response {
    let asks = request.extensions().get::<WantsSigner>().is_some();
    let key = request.extensions().get::<ProvenKey>().and_then(|it| it.0);
    let mut response = handle(api, router, request).await;
    let key = key.filter(|_| asks || response.status() == StatusCode::FORBIDDEN);
    // Afterwards, since the handler catches up for a key that was added a moment ago.
    if let Some(signer) = key.and_then(|key| signer(api, &key)) {
        let value = signer.to_header().try_into().expect("it is escaped");
        response.headers_mut().insert(SIGNER_HEADER, value);
    }
    response
}

fn signer(api: &Api, key: &Fingerprint) -> Option<Signer> {
    let bank = match api.service.principal(key).ok()?? {
        Principal::Bank(name) => Some(name),
        _ => None,
    };
    let scope = api.service.scope()?;
    Some(Signer { scope, bank })
}

/// The table costs a dozen allocations, so a payment skips it.
async fn handle(api: &Arc<Api>, router: &Router, request: Request) -> Response {
    if request.method() == Method::POST && request.uri() == PAYMENTS {
        let started = Instant::now();
        let paid = Box::pin(writes::pay(State(api.clone()), request)).await;
        return finish(api, PAYMENTS, started, paid.into_response());
    }
    let Ok(response) = Box::pin(router.clone().oneshot(request)).await;
    response
}

pub(super) fn router(api: Arc<Api>) -> Router {
    Router::new()
        .route(PAYMENTS, post(writes::pay))
        .route(
            "/v1/payments/search",
            post(search::search).get(ids::payment_named_as_route),
        )
        .route(
            "/v1/payments/lookup",
            post(ids::lookup).get(ids::payment_named_as_route),
        )
        .route("/v1/decisions", post(writes::decide))
        .route(PAYMENT, get(ids::payment))
        .route("/v1/payments/{id}/cancel", post(ids::cancel))
        .route(
            "/v1/accounts",
            get(reads::accounts).post(writes::open_accounts),
        )
        .route("/v1/account-changes", post(writes::change_accounts))
        .route("/v1/accounts/{id}", get(reads::account))
        .route("/v1/channels", get(reads::channels))
        .route("/v1/channels/{channel}", get(reads::channel))
        .route("/v1/controls", get(controls::controls))
        .route("/v1/controls/stop", post(controls::stop))
        .route("/v1/day", get(days::today))
        .route("/v1/day/positions", get(days::positions))
        .route("/v1/days/{date}", get(days::closing))
        .route("/v1/days/{date}/receipts", get(days::receipts))
        .route("/v1/transactions", get(pages::transactions))
        .route("/v1/transactions/{seqno}", get(reads::transaction))
        .route("/v1/transactions/{seqno}/receipt", get(reads::receipt))
        .route("/v1/identity/chain", get(reads::chain))
        .route(
            "/v1/directory",
            get(reads::directory).post(writes::change_directory),
        )
        .route("/v1/checkpoint", get(reads::checkpoint))
        .route("/v1/nodes", get(reads::nodes))
        .route("/v1/nodes/{key}", get(reads::node))
        .route("/v1/recoveries", get(reads::recoveries))
        .route(
            "/v1/recoveries/{epoch}/acknowledge",
            post(writes::acknowledge),
        )
        .route("/v1/succession", get(reads::succession))
        .route("/v1/status", get(reads::status))
        .route("/v1/health", get(health::health))
        .route("/v1/live", get(health::live))
        .route("/v1/openapi.json", get(description))
        .route("/metrics", get(metrics::metrics))
        .route_layer(middleware::from_fn_with_state(api.clone(), check_and_time))
        .method_not_allowed_fallback(wrong_method)
        .fallback(no_such_path)
        .with_state(api)
}

async fn check_and_time(
    State(api): State<Arc<Api>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    static PARAMETERS: LazyLock<Described> =
        LazyLock::new(|| Described::of(Description::openapi()));
    let (started, route) = (Instant::now(), route.as_str());
    // An id may be spelt like the last word of another route.
    let is_by_id = request.method() == Method::GET && route.starts_with(PAYMENTS);
    let route = if is_by_id { PAYMENT } else { route };
    let check = |query| PARAMETERS.check(request.method(), route, query);
    let response = match request.uri().query().map_or(Ok(()), check) {
        Ok(()) => next.run(request).await,
        Err(error) => {
            body::discard(request).await;
            error.into_response()
        }
    };
    finish(&api, route, started, response)
}

fn finish(api: &Api, route: &str, started: Instant, mut response: Response) -> Response {
    if let Some(version) = api.service.policy_version() {
        response.headers_mut().insert(POLICY_HEADER, version.into());
    }
    if let Some(version) = api.service.keepers_version() {
        response
            .headers_mut()
            .insert(KEEPERS_HEADER, version.into());
    }
    api.metrics
        .observe(route, response.status(), started.elapsed());
    response
}

async fn wrong_method(method: Method, uri: Uri) -> ApiError {
    ApiError::new(
        Code::MethodNotAllowed,
        format!("{} does not take {method}", uri.path()),
    )
}

async fn no_such_path(uri: Uri) -> ApiError {
    let message = format!(
        "there is no {}; /v1/openapi.json lists the paths",
        uri.path()
    );
    ApiError::new(Code::NotFound, message)
}

/// This description.
#[utoipa::path(get, path = "/v1/openapi.json", tag = "node", responses((status = 200, body = Object)))]
async fn description(_: Inquirer) -> impl IntoResponse {
    // Making it takes milliseconds, on a thread that payments share, and anyone may ask.
    static TEXT: LazyLock<String> = LazyLock::new(|| openapi().to_string());
    ([(CONTENT_TYPE, "application/json")], TEXT.as_str())
}

/// The API's OpenAPI description.
pub fn openapi() -> Value {
    let mut description = json!(Description::openapi());
    crate::flat_schemas::flatten(&mut description);
    // Generators know no other types for bytes and text than these.
    let (bytes, text) = (
        json!({"type": "string", "format": "binary"}),
        json!({"type": "string"}),
    );
    for (path, kind, schema) in [
        (
            "/v1/transactions/{seqno}/receipt",
            "application/octet-stream",
            &bytes,
        ),
        ("/v1/identity/chain", "application/octet-stream", &bytes),
        ("/metrics", "text/plain", &text),
    ] {
        let content = &mut description["paths"][path]["get"]["responses"]["200"]["content"];
        content[kind]["schema"] = schema.clone();
    }
    description
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Kedge", description = "A replicated payments ledger. Callers are known by their TLS client keys."),
    paths(
        writes::pay,
        writes::decide,
        ids::payment,
        ids::cancel,
        ids::lookup,
        search::search,
        writes::open_accounts,
        writes::change_directory,
        writes::change_accounts,
        writes::acknowledge,
        controls::controls,
        controls::stop,
        days::today,
        days::positions,
        days::closing,
        days::receipts,
        reads::accounts,
        reads::account,
        reads::channels,
        reads::channel,
        pages::transactions,
        reads::transaction,
        reads::recoveries,
        reads::checkpoint,
        reads::nodes,
        reads::node,
        reads::receipt,
        reads::chain,
        reads::directory,
        reads::succession,
        reads::status,
        health::health,
        health::live,
        description,
        metrics::metrics,
    ),
    components(schemas(ProblemBody)),
    modifiers(&Conventions),
)]
struct Description;

/// What holds for every operation: mutual TLS, and the one form of error.
struct Conventions;

impl Modify for Conventions {
    fn modify(&self, api: &mut utoipa::openapi::OpenApi) {
        let scheme = SecurityScheme::MutualTls {
            description: None,
            deprecated: None,
            extensions: None,
        };
        api.components
            .get_or_insert_default()
            .add_security_scheme("key", scheme);
        api.security = Some(vec![SecurityRequirement::new("key", [""; 0])]);
        let error = ResponseBuilder::new()
            .description("503: never applied, try again. 504: send the same request again.")
            .content(
                "application/json",
                Content::new(Some(Ref::from_schema_name("ProblemBody"))),
            )
            .build();
        for (path, item) in &mut api.paths.paths {
            if let Some(write) = item
                .post
                .as_mut()
                .filter(|_| !READS_BY_POST.contains(&&**path))
            {
                (write.parameters.get_or_insert_default()).extend(order_headers().map(RefOr::T));
            }
        }
        let paths = api.paths.paths.values_mut();
        for operation in paths
            .flat_map(|path| [&mut path.get, &mut path.post])
            .flatten()
        {
            let replies = &mut operation.responses.responses;
            if let Some(RefOr::T(done)) = replies.get_mut("200")
                && done.description.is_empty()
            {
                done.description = "Done.".into();
            }
            replies.insert("default".into(), error.clone().into());
        }
    }
}

fn order_headers() -> [Parameter; 2] {
    [
        ("Kedge-Order", "The author's signed order, in base64url. Without one, an author who must sign gets 403"),
        ("Kedge-Seed", "The seed of that order's salts, in base64url"),
    ]
    .map(|(name, meaning)| {
        let header = ParameterBuilder::new().name(name).parameter_in(ParameterIn::Header);
        (header.description(Some(meaning)).schema(Some(String::schema()))).build()
    })
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;

    use super::*;

    #[tokio::test]
    async fn every_caller_is_given_the_one_copy_of_the_description() {
        let ask = async || {
            let body = description(Inquirer).await.into_response().into_body();
            to_bytes(body, usize::MAX).await.unwrap()
        };
        let (first, second) = (ask().await, ask().await);
        assert_eq!(serde_json::from_slice::<Value>(&first).unwrap(), openapi());
        assert_eq!(first.as_ptr(), second.as_ptr());
    }
}
