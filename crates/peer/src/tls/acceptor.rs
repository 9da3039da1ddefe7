//! The server's side of a handshake, which tells peers from HTTPS callers by ALPN.
//!
//! Peers are always accepted, because a recovery needs them when no identity is open. HTTPS is
//! spoken only under the certificate last given to [`Acceptor::present`].

use std::io;
use std::sync::Arc;

use kedge_trust::Fingerprint;
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::{self, PemObject};
use rustls::sign::SingleCertAndKey;
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};
use tokio_util::sync::CancellationToken;

use super::verify::{HoldsKey, proven_key};
use super::{NodeKey, PEER_PROTOCOL, Socket, peer_protocols};

pub struct Acceptor {
    key: NodeKey,
    peers: Arc<ServerConfig>,
    https: Mutex<Option<Https>>,
}

/// One HTTPS certificate's term of service. It has a configuration of its own, so that no TLS
/// session is resumed across a change of identity.
struct Https {
    certificate: Vec<u8>,
    config: Arc<ServerConfig>,
    retired: CancellationToken,
}

/// A connection whose handshake has finished.
pub enum Accepted {
    Peer {
        key: Fingerprint,
        stream: TlsStream<Socket>,
    },
    Https {
        key: Option<Fingerprint>,
        stream: TlsStream<Socket>,
        /// What the node presented.
        certificate: Vec<u8>,
        /// Fires when that is no longer the node's.
        retired: CancellationToken,
    },
}

impl Acceptor {
    pub fn new(key: NodeKey) -> Self {
        let mut peers = server_config(key.self_signed(), peer_protocols());
        peers.send_tls13_tickets = 0;
        Self {
            key,
            peers: Arc::new(peers),
            https: Mutex::new(None),
        }
    }

    /// Speaks HTTPS under this certificate from now on, and retires any other.
    pub fn present(&self, certificate: Option<Vec<u8>>) {
        let mut https = self.https.lock();
        if https.as_ref().map(|https| &https.certificate) == certificate.as_ref() {
            return;
        }
        let next = certificate.map(|certificate| Https {
            config: Arc::new(server_config(
                self.key.under(vec![certificate.clone().into()]),
                vec![b"h2".to_vec(), b"http/1.1".to_vec()],
            )),
            certificate,
            retired: CancellationToken::new(),
        });
        if let Some(previous) = std::mem::replace(&mut *https, next) {
            previous.retired.cancel();
        }
    }

    /// For a server that speaks only HTTP/1.1, under all the certificates in `pem` and no others, ever.
    pub fn present_for_http1(&self, pem: &[u8]) -> Result<(), pem::Error> {
        let chain = CertificateDer::pem_slice_iter(kedge_wire::without_byte_order_mark(pem));
        let chain = chain.collect::<Result<Vec<_>, _>>()?;
        *self.https.lock() = Some(Https {
            certificate: chain.first().ok_or(pem::Error::NoItemsFound)?.to_vec(),
            config: Arc::new(server_config(
                self.key.under(chain),
                vec![b"http/1.1".to_vec()],
            )),
            retired: CancellationToken::new(),
        });
        Ok(())
    }

    /// Waits for the caller's first message.
    pub async fn hello(socket: TcpStream) -> io::Result<StartHandshake<Socket>> {
        LazyConfigAcceptor::new(Default::default(), Socket::new(socket)?).await
    }

    pub async fn accept(&self, start: StartHandshake<Socket>) -> io::Result<Accepted> {
        let is_peer = start
            .client_hello()
            .alpn()
            .is_some_and(|mut names| names.any(|name| name.starts_with(PEER_PROTOCOL.as_bytes())));
        if is_peer {
            let stream = finish(start, self.peers.clone()).await?;
            let key = proven_key(stream.get_ref().1)?
                .ok_or_else(|| io::Error::other("a peer must show a certificate"))?;
            return Ok(Accepted::Peer { key, stream });
        }
        let (config, certificate, retired) = (self.https.lock().as_ref())
            .map(|https| {
                (
                    https.config.clone(),
                    https.certificate.clone(),
                    https.retired.clone(),
                )
            })
            .ok_or_else(|| io::Error::other("this node has no HTTPS certificate yet"))?;
        let stream = finish(start, config).await?;
        Ok(Accepted::Https {
            key: proven_key(stream.get_ref().1)?,
            stream,
            certificate,
            retired,
        })
    }
}

async fn finish(
    start: StartHandshake<Socket>,
    config: Arc<ServerConfig>,
) -> io::Result<TlsStream<Socket>> {
    let mut stream = start.into_stream(config).await?;
    stream.get_mut().0.end_handshake();
    Ok(stream)
}

fn server_config(certificate: Arc<SingleCertAndKey>, protocols: Vec<Vec<u8>>) -> ServerConfig {
    let verifier = HoldsKey::new();
    let mut config = ServerConfig::builder_with_provider(verifier.provider.clone())
        .with_safe_default_protocol_versions()
        .expect("aws-lc-rs supports the default versions")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(certificate);
    config.alpn_protocols = protocols;
    config
}
