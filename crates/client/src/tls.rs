//! Mutual TLS, with the node's certificate verified after the handshake.
//!
//! After a recovery, only the node can say what leads to the certificate that vouches for it. So
//! the handshake shows no more than that the node holds the key in its certificate, and
//! [`is_issued`] is asked afterwards.

use std::path::Path;
use std::sync::Arc;

use kedge_trust::{Anchor, Fingerprint, certificate_fingerprint, certificate_from_pem, read_pem};
use kedge_wire::without_byte_order_mark;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{self, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio_rustls::TlsConnector;

use crate::Error;
use crate::error::unusable;

/// Connects as the holder of `key`, whose fingerprint it also gives.
pub(crate) fn connector(
    certificate: &Path,
    key: &Path,
) -> Result<(TlsConnector, Option<Fingerprint>), Error> {
    let identity = read_identity(certificate, key)?;
    let fingerprint = certificate_fingerprint(&identity.cert[0]).ok();
    let identity = SingleCertAndKey::from(identity);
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
    Ok((Arc::new(config).into(), fingerprint))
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

fn read_identity(certificate: &Path, key: &Path) -> Result<CertifiedKey, Error> {
    let der = certificate_from_pem(&read(certificate)?).map_err(unusable(certificate))?;
    let private = PrivateKeyDer::from_pem_slice(without_byte_order_mark(&read(key)?))
        .map_err(|_| unusable(key)("it holds no unencrypted PEM private key"))?;
    CertifiedKey::from_der(vec![der.into()], private, &aws_lc_rs::default_provider()).map_err(
        |error| {
            unusable(key)(format!(
                "it is not a supported key of {} ({error})",
                certificate.display()
            ))
        },
    )
}

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::File::open(path)
        .and_then(read_pem)
        .map_err(unusable(path))
}
