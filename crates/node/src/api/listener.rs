//! The node's one port: accepts connections and hands each to the peer protocol or to HTTP.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Request;
use hyper::body::Incoming;
use hyper::server::conn::{http1, http2};
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use kedge_trust::Fingerprint;
use kedge_wire::Gathered;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::caller::ProvenKey;
use super::shares::Shares;
use super::{Api, routes};
use crate::https_threads;
use crate::service::Service;
use crate::tls::{Accepted, Acceptor, NodeKey, Socket};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How soon connections close after the certificate that they were made under is replaced.
const CERTIFICATE_CHECK_GAP: Duration = Duration::from_millis(100);
/// A pause after `accept` fails, which it keeps doing while the process is out of descriptors.
const ACCEPT_RETRY_GAP: Duration = Duration::from_millis(50);
/// HTTPS connections of all callers. One may take half: enough for each of a bank's channels.
const CONNECTIONS: usize = 16_384;
/// How long an HTTP/1.1 connection may go without completing a request's head.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const PING_GAP: Duration = Duration::from_secs(30);
const MAX_HEAD_BYTES: usize = 16 << 10;
/// One stream for each channel that a bank may have, and as many again for its reads.
const MAX_STREAMS: u32 = 8192;
const STREAM_WINDOW: u32 = 2 << 20;
const CONNECTION_WINDOW: u32 = 8 << 20;
const MAX_FRAME: u32 = 256 << 10;

struct Listener {
    api: Arc<Api>,
    router: Router,
    acceptor: Acceptor,
    connections: Shares,
}

/// Serves peers and HTTPS callers for as long as the future is polled. Dropping it closes the
/// port and every connection.
pub async fn serve(listener: TcpListener, key: NodeKey, service: Arc<dyn Service>) {
    let api = Arc::new(Api::new(service));
    let shared = Arc::new(Listener {
        router: routes::router(api.clone()),
        api,
        acceptor: Acceptor::new(key),
        connections: Shares::new(CONNECTIONS),
    });
    let stopped = CancellationToken::new();
    let _stop_on_drop = stopped.clone().drop_guard();
    loop {
        let accepted = timeout(CERTIFICATE_CHECK_GAP, listener.accept()).await;
        shared.acceptor.present(shared.api.service.certificate());
        match accepted {
            Ok(Ok((socket, _))) => {
                let connection = shared.clone().connection(socket);
                tokio::spawn(stopped.child_token().run_until_cancelled_owned(connection));
            }
            Ok(Err(error)) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_GAP).await;
            }
            Err(_) => {}
        }
    }
}

impl Listener {
    async fn connection(self: Arc<Self>, socket: TcpStream) {
        match timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(socket)).await {
            Ok(Ok(Accepted::Peer { key, stream })) => {
                self.api.service.serve_peer(key, Box::new(stream)).await;
            }
            Ok(Ok(Accepted::Https {
                key,
                stream,
                retired,
            })) => {
                // Keys are free to make, so all that the directory does not list share one share.
                let holder = key.and_then(|key| self.api.service.principal(&key).ok().flatten());
                let Some(_place) = self.connections.take(holder, 1) else {
                    return;
                };
                let serving = retired.run_until_cancelled_owned(self.http(key, stream));
                if let Ok(Some(Err(error))) =
                    AbortOnDropHandle::new(https_threads::next().spawn(serving)).await
                {
                    tracing::debug!(%error, "an HTTPS connection failed");
                }
            }
            Ok(Err(error)) => tracing::debug!(%error, "a TLS handshake failed"),
            Err(_) => tracing::debug!("a TLS handshake timed out"),
        }
    }

    async fn http(
        self: Arc<Self>,
        key: Option<Fingerprint>,
        mut stream: TlsStream<Socket>,
    ) -> io::Result<()> {
        https_threads::adopt(stream.get_mut().0.get_mut())?;
        let router = TowerToHyperService::new(self.router.clone());
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(ProvenKey(key));
            router.call(request)
        });
        let served = if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
            http2::Builder::new(TokioExecutor::new())
                .timer(TokioTimer::new())
                .keep_alive_interval(PING_GAP)
                .max_concurrent_streams(MAX_STREAMS)
                .max_header_list_size(MAX_HEAD_BYTES as u32)
                .initial_stream_window_size(STREAM_WINDOW)
                .initial_connection_window_size(CONNECTION_WINDOW)
                .max_frame_size(MAX_FRAME)
                .serve_connection(TokioIo::new(Gathered::new(stream)), service)
                .await
        } else {
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(IDLE_TIMEOUT)
                .serve_connection(TokioIo::new(stream), service)
                .await
        };
        served.map_err(io::Error::other)
    }
}
