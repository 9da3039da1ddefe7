//! A node's own private key, with the self-signed certificate that it shows to other nodes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use kedge_trust::{Fingerprint, certificate_from_pem, read_pem};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

/// The key of a node, or of the operator when it coordinates a recovery.
#[derive(Clone)]
pub struct NodeKey {
    certified: Arc<CertifiedKey>,
    fingerprint: Fingerprint,
    secret: [u8; 32],
}

/// Why a key and its certificate cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error("cannot read {}: {cause}", path.display())]
    Unreadable {
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("{} and {} are not a usable certificate and key: {cause}", certificate.display(), key.display())]
    Files {
        certificate: PathBuf,
        key: PathBuf,
        cause: Box<KeyError>,
    },
    #[error(transparent)]
    Certificate(#[from] kedge_trust::Error),
    #[error("found no unencrypted PEM private key ({0})")]
    NoKey(#[from] rustls::pki_types::pem::Error),
    #[error("the key is of an unsupported type, or is not the certificate's ({0})")]
    Mismatch(#[from] rustls::Error),
}

impl NodeKey {
    /// Reads a PEM certificate and its PEM private key.
    pub fn load(certificate: &Path, key: &Path) -> Result<Self, KeyError> {
        let read = |path: &Path| {
            File::open(path)
                .and_then(read_pem)
                .map_err(|cause| KeyError::Unreadable {
                    path: path.into(),
                    cause,
                })
        };
        Self::from_pem(&read(certificate)?, &read(key)?).map_err(|cause| KeyError::Files {
            certificate: certificate.into(),
            key: key.into(),
            cause: Box::new(cause),
        })
    }

    pub fn from_pem(certificate: &[u8], key: &[u8]) -> Result<Self, KeyError> {
        let certificate = certificate_from_pem(certificate)?;
        let fingerprint = super::usable_key(&certificate)?;
        let key = PrivateKeyDer::from_pem_slice(kedge_wire::without_byte_order_mark(key))?;
        let secret = blake3::derive_key("kedge node secret", key.secret_der());
        let provider = aws_lc_rs::default_provider();
        let certified = CertifiedKey::from_der(vec![certificate.into()], key, &provider)?;
        Ok(Self {
            certified: Arc::new(certified),
            fingerprint,
            secret,
        })
    }

    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// A secret that only this key's holder can compute.
    pub fn secret(&self) -> [u8; 32] {
        self.secret
    }

    /// The DER SubjectPublicKeyInfo, for which the service key issues an HTTPS certificate.
    pub fn spki(&self) -> Vec<u8> {
        let spki = self.certified.key.public_key();
        spki.expect("aws-lc-rs exposes the public half of every key")
            .to_vec()
    }

    /// This key under its self-signed certificate.
    pub(super) fn self_signed(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.certified.clone().into())
    }

    /// This key under a certificate that was issued for it, which comes first in `chain`.
    pub(super) fn under(&self, chain: Vec<CertificateDer<'static>>) -> Arc<SingleCertAndKey> {
        Arc::new(CertifiedKey::new(chain, self.certified.key.clone()).into())
    }
}

impl std::fmt::Debug for NodeKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "NodeKey({})", self.fingerprint)
    }
}
