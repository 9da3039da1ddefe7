//! Connections to other nodes, each pinned to the key that the ledger lists for it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::http::Uri;
use kedge_books::Member;
use rustls::ClientConfig;
use rustls::client::Resumption;
use rustls::pki_types::ServerName;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::verify::{HoldsKey, proven_key};
use super::{NodeKey, Socket, agreed, peer_protocols};
use crate::{Network, Stream};

/// The most that one connection begins.
const HANDSHAKES: usize = 8;
/// A paused node accepts a connection and then says nothing.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The real [`Network`]: TCP and mutual TLS 1.3.
pub struct TlsNetwork {
    connector: TlsConnector,
}

impl TlsNetwork {
    pub fn new(key: &NodeKey) -> Self {
        let verifier = HoldsKey::new();
        let mut config = ClientConfig::builder_with_provider(verifier.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("aws-lc-rs supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier)
            .with_client_cert_resolver(key.self_signed());
        config.alpn_protocols = peer_protocols();
        config.resumption = Resumption::disabled();
        Self {
            connector: TlsConnector::from(Arc::new(config)),
        }
    }

    /// A node that is flooded hangs up on its oldest handshakes, whoever's they are. A recovery would
    /// take it for lost, and offer to do without its disk.
    async fn shake_hands(&self, member: &Member) -> io::Result<TlsStream<Socket>> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let (began, mut attempts) = (tokio::time::Instant::now(), 0);
        loop {
            attempts += 1;
            match self.shake_hands_once(member).await {
                Err(error)
                    if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
                        && attempts < HANDSHAKES
                        && began.elapsed() < CONNECT_TIMEOUT / 4 => {}
                outcome => return outcome,
            }
        }
    }

    async fn shake_hands_once(&self, member: &Member) -> io::Result<TlsStream<Socket>> {
        let (host, port) = host_and_port(&member.url)?;
        let socket = kedge_wire::tcp::connect(&host, port).await?;
        let name = ServerName::from(socket.peer_addr()?.ip());
        let stream = self.connector.connect(name, Socket::new(socket)?).await;
        let mut stream = stream.map_err(|error| explain(error, member))?;
        agreed(stream.get_ref().1).ok_or_else(|| no_common_version(member))?;
        stream.get_mut().0.read_ahead();
        Ok(stream)
    }

    async fn dial(&self, member: &Member) -> io::Result<Stream> {
        let stream = self.shake_hands(member).await?;
        match proven_key(stream.get_ref().1)? {
            Some(key) if key == member.key => Ok(Box::new(stream)),
            found => Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                format!(
                    "{} at {} should hold the key {}, but holds {}",
                    member.name,
                    member.url,
                    member.key,
                    found.map_or("none".into(), |key| key.to_string()),
                ),
            )),
        }
    }
}

#[async_trait]
impl Network for TlsNetwork {
    async fn connect(&self, member: &Member) -> io::Result<Stream> {
        tokio::time::timeout(CONNECT_TIMEOUT, self.dial(member)).await?
    }

    async fn connect_to_anyone_at(&self, member: &Member) -> io::Result<Stream> {
        let stream = tokio::time::timeout(CONNECT_TIMEOUT, self.shake_hands(member)).await?;
        Ok(Box::new(stream?))
    }
}

/// Says what to do about a handshake that failed for want of a common version.
fn explain(error: io::Error, member: &Member) -> io::Error {
    let refusal = rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol);
    if error.get_ref().and_then(|inner| inner.downcast_ref()) != Some(&refusal) {
        return error;
    }
    no_common_version(member)
}

fn no_common_version(member: &Member) -> io::Error {
    let message = format!(
        "{} at {} speaks none of this program's protocol versions; run the same release on both \
         machines (docs/operator/upgrading.md)",
        member.name, member.url
    );
    io::Error::new(io::ErrorKind::Unsupported, message)
}

/// The host (an IPv6 address without its brackets) and port of a node's `https://` URL.
pub fn host_and_port(url: &str) -> io::Result<(String, u16)> {
    let uri = url
        .parse::<Uri>()
        .ok()
        .filter(|uri| uri.scheme_str() == Some("https"));
    let parts = uri.as_ref().and_then(|uri| {
        let host = uri.host()?.trim_matches(['[', ']']);
        Some((host.to_owned(), uri.port_u16().unwrap_or(443)))
    });
    parts.ok_or_else(|| {
        let message = format!("{url:?} is not a URL of the form https://HOST:PORT");
        io::Error::new(io::ErrorKind::InvalidInput, message)
    })
}

/// Whether a certificate can name `host`.
pub fn is_host(host: &str) -> bool {
    ServerName::try_from(host).is_ok()
}
