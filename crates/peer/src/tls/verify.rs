//! The handshake check that both sides use: the other side holds the key in its certificate.

use std::io;
use std::sync::Arc;

use kedge_trust::{Fingerprint, certificate_fingerprint};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{self, CryptoProvider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CommonState, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// Accepts any certificate whose key signed the handshake. [`proven_key`] then says which key
/// that was, and must be consulted before a byte is sent or believed.
#[derive(Debug)]
pub(super) struct HoldsKey {
    pub(super) provider: Arc<CryptoProvider>,
}

impl HoldsKey {
    pub(super) fn new() -> Arc<Self> {
        Arc::new(Self {
            provider: Arc::new(crypto::aws_lc_rs::default_provider()),
        })
    }
}

/// The key that the other side of a finished handshake holds, if it showed a certificate.
pub(super) fn proven_key(connection: &CommonState) -> io::Result<Option<Fingerprint>> {
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    certificate
        .map(|der| certificate_fingerprint(der).map_err(io::Error::other))
        .transpose()
}

/// The methods that rustls asks of both kinds of verifier.
macro_rules! check_handshake_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            crypto::verify_tls12_signature(message, certificate, signature, algorithms)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.provider
                .signature_verification_algorithms
                .supported_schemes()
        }
    };
}

impl ServerCertVerifier for HoldsKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    check_handshake_signatures!();
}

impl ClientCertVerifier for HoldsKey {
    /// A caller without a certificate gets an error that it can read, rather than a TLS alert.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    check_handshake_signatures!();
}
