//! Accepts connections, and turns away callers who may not spend the bank's money.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Request, StatusCode};
use futures::FutureExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use kedge_peer::tls::{Accepted, Acceptor, end_if_unread_for};
use kedge_trust::{Code, Fingerprint};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::{Gateway, http};

const CONNECTIONS: usize = 900;
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
const IDLE_TIME: Duration = Duration::from_secs(120);
/// How long a reply may stand still. A caller that is paused would keep its place for ever.
const WRITE_TIME: Duration = Duration::from_secs(30);
const LINGER: Duration = Duration::from_secs(5);

pub struct Tls {
    /// It presents the gateway's certificate.
    pub acceptor: Acceptor,
    pub callers: Vec<Fingerprint>,
}

#[derive(Clone, Copy, PartialEq)]
enum Caller {
    Local,
    Listed,
    Stranger,
}

/// With no `tls`, anyone who can reach `listener` is served.
pub async fn serve(gateway: Gateway, listener: TcpListener, tls: Option<Tls>) -> Infallible {
    let (router, tls) = (http::router(gateway), tls.map(Arc::new));
    let places = Arc::new(Semaphore::new(CONNECTIONS));
    loop {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let Ok(place) = places.clone().try_acquire_owned() else {
            continue;
        };
        let (router, tls) = (router.clone(), tls.clone());
        tokio::spawn(async move {
            if let Err(error) = admit(socket, router, tls.as_deref()).await {
                tracing::debug!("a connection failed: {error}");
            }
            drop(place);
        });
    }
}

async fn admit(socket: TcpStream, router: Router, tls: Option<&Tls>) -> io::Result<()> {
    socket.set_nodelay(true)?;
    end_if_unread_for(&socket, WRITE_TIME)?;
    let Some(tls) = tls else {
        return converse(socket, router, Caller::Local).await;
    };
    let handshake = async { tls.acceptor.accept(Acceptor::hello(socket).await?).await };
    let Accepted::Https { key, stream, .. } = timeout(HANDSHAKE_TIME, handshake).await?? else {
        return Ok(());
    };
    let caller = match key.is_some_and(|key| tls.callers.contains(&key)) {
        true => Caller::Listed,
        false => Caller::Stranger,
    };
    converse(stream, router, caller).await
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    caller: Caller,
) -> io::Result<()> {
    let paths = TowerToHyperService::new(router);
    let service = service_fn(move |request: Request<Incoming>| {
        let text = match caller {
            Caller::Stranger => "call with a key that the gateway was given with --caller",
            Caller::Local if is_from_a_web_page(request.headers()) => {
                "with no TLS, a request must have no Origin, and a Host that is loopback"
            }
            _ => return paths.call(request).boxed(),
        };
        let refusal = http::refuse(request.uri(), StatusCode::FORBIDDEN, Code::Forbidden, text);
        std::future::ready(Ok(refusal)).boxed()
    });
    let is_welcome = caller != Caller::Stranger;
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .keep_alive(is_welcome)
        .half_close(true)
        .header_read_timeout(if is_welcome {
            IDLE_TIME
        } else {
            HANDSHAKE_TIME
        })
        .serve_connection(TokioIo::new(stream), service);
    let ended = connection.without_shutdown().await;
    let mut stream = ended.map_err(io::Error::other)?.io.into_inner();
    stream.shutdown().await?;
    // Closing on a caller who is still sending would reset the connection, and lose its refusal.
    timeout(LINGER, tokio::io::copy(&mut stream, &mut tokio::io::sink())).await??;
    Ok(())
}

/// Any site can make a browser on this machine call loopback, directly or under the site's own name.
pub fn is_from_a_web_page(headers: &HeaderMap) -> bool {
    let is_loopback = |name: Authority| {
        let address = name.host().trim_matches(['[', ']']).parse::<IpAddr>();
        name.host().eq_ignore_ascii_case("localhost") || address.is_ok_and(|it| it.is_loopback())
    };
    let host = headers
        .get(HOST)
        .map(|it| Authority::try_from(it.as_bytes()));
    headers.contains_key(ORIGIN) || host.is_some_and(|it| !it.is_ok_and(is_loopback))
}
