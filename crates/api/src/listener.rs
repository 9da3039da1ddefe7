//! The node's one port: accepts sockets and hands each to the peer protocol or to HTTP.
//!
//! Invariant: from `accept` until it closes, a socket counts against one part of the
//! [`Budget`]. Only the peer connections of replicas and the operator do not.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::FutureExt;
use kedge_books::Principal;
use kedge_peer::tls::{Accepted, Acceptor, NodeKey, Socket};
use kedge_trust::Fingerprint;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::connection::Connection;
use super::service::{PeerKind, Service};
use super::shares::Shares;
use super::strangers::{Place, Strangers};
use super::{Api, http1, http2, routes};
use crate::descriptors::Budget;
use crate::https_threads;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How soon idle connections close after the certificate that they were made under is replaced.
const CERTIFICATE_CHECK_GAP: Duration = Duration::from_millis(100);
/// A pause after `accept` fails, which it keeps doing while the system is out of descriptors.
const ACCEPT_RETRY_GAP: Duration = Duration::from_millis(50);
/// The buffers of all HTTPS connections, in units of one HTTP/1.1 connection's. One caller may take
/// half: enough for each of a bank's channels.
const BUFFERS: usize = 16_384;
const HTTP2_BUFFERS: usize = 16;

struct Listener {
    api: Arc<Api>,
    router: Router,
    acceptor: Acceptor,
    handshakes: Arc<Strangers>,
    unlisted: Arc<Strangers>,
    sockets: Shares,
    buffers: Shares,
}

/// Serves peers and HTTPS callers for as long as the future is polled. Dropping it closes the
/// port and every connection.
pub async fn serve(listener: TcpListener, key: NodeKey, service: Arc<dyn Service>) {
    let api = Arc::new(Api::new(service));
    let shared = Arc::new(Listener {
        router: routes::router(api.clone()),
        api,
        acceptor: Acceptor::new(key),
        handshakes: Arc::default(),
        unlisted: Arc::default(),
        sockets: Shares::new(Budget::now().listed),
        buffers: Shares::new(BUFFERS),
    });
    let stopped = CancellationToken::new();
    let _stop_on_drop = stopped.clone().drop_guard();
    loop {
        let accepted = timeout(CERTIFICATE_CHECK_GAP, listener.accept()).await;
        shared.acceptor.present(shared.api.service.certificate());
        match accepted {
            Ok(Ok((socket, from))) => {
                let budget = Budget::now();
                shared.sockets.resize(budget.listed);
                let place = shared.handshakes.join(budget.handshakes, from.ip()).await;
                let connection = shared.clone().connection(socket, from.ip(), place);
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
    async fn connection(self: Arc<Self>, socket: TcpStream, from: IpAddr, mut place: Place) {
        let served = match timeout(HANDSHAKE_TIMEOUT, self.shake_hands(socket, &mut place)).await {
            Ok(Ok(Accepted::Peer { key, stream })) => self.peer(key, stream, from, place).await,
            Ok(Ok(Accepted::Https {
                key,
                stream,
                certificate,
                retired,
            })) => {
                let connection =
                    Connection::new(self.api.clone(), self.router.clone(), key, certificate);
                self.https(connection, stream, retired, from, place).await
            }
            Ok(Err(error)) => Err(error),
            Err(late) => Err(late.into()),
        };
        if let Err(error) = served {
            tracing::debug!(%error, %from, "a connection failed");
        }
    }

    async fn shake_hands(&self, socket: TcpStream, place: &mut Place) -> io::Result<Accepted> {
        let hello = place.hold(Acceptor::hello(socket)).await;
        let hello = hello.ok_or_else(displaced)??;
        place.said_hello();
        let accepted = place.hold(self.acceptor.accept(hello)).await;
        accepted.ok_or_else(displaced)?
    }

    async fn peer(
        &self,
        key: Fingerprint,
        mut stream: TlsStream<Socket>,
        from: IpAddr,
        handshake: Place,
    ) -> io::Result<()> {
        let service = &self.api.service;
        stream.get_mut().0.read_ahead();
        let serving = service.serve_peer(key, Box::new(stream));
        let _socket = match service.peer_kind(&key) {
            PeerKind::Trusted => None,
            PeerKind::Mirror(name) => {
                let socket = self.sockets.take(Some(Principal::Mirror(name)), 1);
                Some(socket.ok_or_else(over_share)?)
            }
            PeerKind::Unknown => {
                let place = self.move_to_unlisted(handshake, from).await;
                return place.hold(serving).await.ok_or_else(displaced);
            }
        };
        drop(handshake);
        serving.await;
        Ok(())
    }

    async fn https(
        &self,
        connection: Arc<Connection>,
        stream: TlsStream<Socket>,
        retired: CancellationToken,
        from: IpAddr,
        handshake: Place,
    ) -> io::Result<()> {
        let is_http2 = stream.get_ref().1.alpn_protocol() == Some(b"h2");
        let holder = connection.holder.clone();
        let serving = retired.run_until_cancelled_owned(http(connection, stream, is_http2));
        let thread = https_threads::next(https_threads::FOR_A_NODE)?;
        // What a socket counts against goes to its thread with it, and is dropped after it.
        let task = if holder.is_some() {
            let buffers = if is_http2 { HTTP2_BUFFERS } else { 1 };
            let socket = self.sockets.take(holder.clone(), 1);
            let room = socket.zip(self.buffers.take(holder, buffers));
            let room = room.ok_or_else(over_share)?;
            drop(handshake);
            thread.spawn(async move { (serving.await, room).0 })
        } else {
            let place = self.move_to_unlisted(handshake, from).await;
            thread.spawn(async move { place.hold(serving).await.flatten() })
        };
        AbortOnDropHandle::new(task).await?.unwrap_or(Ok(()))
    }

    async fn move_to_unlisted(&self, _handshake: Place, from: IpAddr) -> Place {
        self.unlisted.join(Budget::now().unlisted, from).await
    }
}

async fn http(
    connection: Arc<Connection>,
    mut stream: TlsStream<Socket>,
    is_http2: bool,
) -> io::Result<()> {
    stream.get_mut().0.adopt()?;
    let serving = match is_http2 {
        true => http2::serve(connection.clone(), stream).boxed(),
        false => http1::serve(connection.clone(), stream).boxed(),
    };
    tokio::select! {
        biased;
        served = serving => served,
        () = connection.overdue() => Ok(()),
    }
}

fn displaced() -> io::Error {
    io::Error::other("too many sockets have shown no listed key")
}

fn over_share() -> io::Error {
    io::Error::other("the caller holds its whole share of connections")
}
