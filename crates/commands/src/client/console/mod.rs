//! `kedge console`: the status and the day's positions, as a web page on this machine.
//!
//! A request only renders what was last seen. Nothing that a browser sends reaches the service.

mod concerns;
mod page;
mod watch;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::Router;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY};
use axum::middleware::{Next, from_fn};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use parking_lot::Mutex;
use serde_json::json;
use tokio::net::TcpListener;

use self::watch::Seen;
use super::connection::Connection;
use crate::output::Output;

/// The page loads nothing, runs nothing, and appears in no other.
const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

#[derive(clap::Args)]
pub struct Console {
    /// A loopback address
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    #[command(flatten)]
    connection: Connection,
}

impl Console {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let address = self.listen;
        ensure!(
            address.ip().is_loopback(),
            "anyone who can reach {address} could read the positions; listen on loopback, and use \
             `ssh -L` from another machine"
        );
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let seen = Arc::new(Mutex::new(Seen::default()));
        watch::survey(&self.connection, &seen).await?;

        let (url, interruption) = (
            format!("http://{}", listener.local_addr()?),
            crate::interruption()?,
        );
        out.print(&json!({ "url": url }), format!("The console is at {url}"))?;
        tokio::select! {
            () = interruption => Ok(()),
            served = axum::serve(listener, router(seen.clone())) => Ok(served?),
            never = watch::keep_looking(&self.connection, &seen) => match never {},
        }
    }
}

fn router(seen: Arc<Mutex<Seen>>) -> Router {
    let show = |is_live| {
        get(async move |State(seen): State<Arc<Mutex<Seen>>>| {
            Html(page::render(&seen.lock(), is_live))
        })
    };
    Router::new()
        .route("/", show(true))
        .route("/paused", show(false))
        .layer(from_fn(guard))
        .with_state(seen)
}

async fn guard(request: Request, next: Next) -> Response {
    if kedge_gateway::is_from_a_web_page(request.headers()) {
        let text = "a request must have no Origin, and a Host that is loopback";
        return (StatusCode::FORBIDDEN, text).into_response();
    }
    let headers = [
        (CONTENT_SECURITY_POLICY, POLICY),
        (CACHE_CONTROL, "no-store"),
    ];
    (headers, next.run(request).await).into_response()
}
