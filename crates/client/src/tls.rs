//! Mutual TLS, with the node's certificate verified after the handshake.
//!
//! After a recovery, only the node can say what leads to the certificate that vouches for it. So
//! the handshake shows no more than that the node holds the key in its certificate, and
//! [`is_issued`] is asked afterwards.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use kedge_trust::{Anchor, certificate_from_pem, read_pem};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::SingleCertAndKey;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Error;
use crate::error::unusable;
use crate::key::Key;

/// Connects as the holder of a key.
#[derive(Clone)]
pub(crate) struct Connector {
    tls: TlsConnector,
    may_block: bool,
}

impl Connector {
    pub(crate) fn new(key: &Key) -> Self {
        Self {
            tls: config(key.certified.clone().into()).into(),
            may_block: key.is_in_hardware(),
        }
    }

    /// rustls signs in the midst of a poll, so with hardware all of the handshake has its own thread.
    pub(crate) async fn connect<T>(
        &self,
        host: ServerName<'static>,
        socket: T,
    ) -> io::Result<TlsStream<T>>
    where
        T: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let handshake = self.tls.connect(host, socket);
        if !self.may_block {
            return handshake.await;
        }
        // It ends if `outcome` is dropped.
        let (handshake, outcome) = handshake.remote_handle();
        let runtime = Handle::current();
        spawn_blocking(move || runtime.block_on(handshake)).await?;
        outcome.await
    }
}

fn config(identity: SingleCertAndKey) -> Arc<ClientConfig> {
    let provider = aws_lc_rs::default_provider();
    let verifier = HoldsKey(provider.signature_verification_algorithms);
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("aws-lc-rs supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_client_cert_resolver(Arc::new(identity));
    config.alpn_protocols = vec![b"h2".to_vec()];
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// Checks that `anchor` issued `certificate` for `host`, as a handshake usually does.
pub(crate) fn is_issued(
    certificate: &CertificateDer,
    host: &ServerName,
    anchor: &Anchor,
) -> Result<(), rustls::Error> {
    let root = certificate_from_pem(anchor.pem().as_bytes()).expect("an anchor is a certificate");
    let mut roots = RootCertStore::empty();
    roots.add(root.into())?;
    let provider = aws_lc_rs::default_provider().into();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build();
    let verifier = verifier.expect("it has a root");
    verifier
        .verify_server_cert(certificate, &[], host, &[], UnixTime::now())
        .map(drop)
}

#[derive(Debug)]
struct HoldsKey(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for HoldsKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::File::open(path)
        .and_then(read_pem)
        .map_err(unusable(path))
}
