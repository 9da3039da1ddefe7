//! The caller's key, which proves who calls and signs what he asks for.
//!
//! Invariant: a key that may take long, as one in a token does, never signs on a runtime's thread.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use kedge_trust::{
    Fingerprint, KeyKind, Signature, Statement, certificate_from_pem, certificate_spki,
};
use kedge_wire::without_byte_order_mark;
use rustls::SignatureScheme;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::CertifiedKey;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::error::unusable;
use crate::tls::read;
use crate::{Client, Error, Settings};

/// A key in hardware may have hung, and the attempt will say so.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// It is no statement, and no part of a handshake.
const PROBE: &[u8] = b"Kedge asks whether this key still signs";

impl Client {
    /// Fails unless the key made its last signature, or makes one now.
    pub async fn check_key(&self) -> Result<(), Error> {
        let key = &self.route.transport.key;
        if !key.is_failing.load(Relaxed) {
            return Ok(());
        }
        let limit = self.patience.max(LONGEST_WAIT);
        let signed = timeout(limit, key.sign_bytes(PROBE.into())).await;
        let signed = signed.unwrap_or_else(|_| Err(format!("it took over {limit:?}")));
        signed.map(drop).map_err(|why| Error::Unavailable {
            last: format!("the key did not sign: {why}"),
        })
    }
}

pub(crate) struct Key {
    pub(crate) certified: Arc<CertifiedKey>,
    spki: Bytes,
    kind: KeyKind,
    /// Hardware is given one order at a time. A key in memory has no turns.
    turn: Option<Arc<Mutex<()>>>,
    /// Whether the last signature failed, or was given up.
    is_failing: AtomicBool,
}

impl Key {
    pub(crate) fn read(settings: &Settings) -> Result<Self, Error> {
        let path = &settings.certificate;
        let der = certificate_from_pem(&read(path)?).map_err(unusable(path))?;
        let spki = Bytes::copy_from_slice(certificate_spki(&der).map_err(unusable(path))?);
        let certified = match &settings.hardware_key {
            Some(key) => CertifiedKey::new(vec![der.into()], key.clone()),
            None => from_file(der, path, &settings.key)?,
        };
        let other = "its key is none of P-256, P-384, P-521, Ed25519 and RSA";
        Ok(Self {
            kind: KeyKind::of_spki(&spki).ok_or_else(|| unusable(path)(other))?,
            certified: Arc::new(certified),
            spki,
            turn: settings.hardware_key.as_ref().map(|_| Arc::default()),
            is_failing: false.into(),
        })
    }

    pub(crate) fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of_spki(&self.spki)
    }

    pub(crate) fn is_in_hardware(&self) -> bool {
        self.turn.is_some()
    }

    /// Returns once it has signed all that it has been given, or seems to have hung.
    pub(crate) async fn until_free(&self) {
        if let Some(turn) = &self.turn {
            drop(timeout(LONGEST_WAIT, turn.lock()).await);
        }
    }

    pub(crate) async fn sign(&self, statement: &impl Statement) -> Result<Signature, String> {
        Ok(Signature {
            key: self.spki.clone(),
            signature: self.sign_bytes(statement.message()).await?.into(),
        })
    }

    async fn sign_bytes(&self, message: Vec<u8>) -> Result<Vec<u8>, String> {
        let mut attempt = Attempt {
            key: self,
            has_signed: false,
        };
        let signer = self.certified.key.choose_scheme(&[scheme_of(self.kind)]);
        let signer = signer.ok_or("it is not of its certificate's type")?;
        let signature = match (&self.turn, self.kind) {
            // These take less time than a change of thread.
            (None, KeyKind::Ed25519 | KeyKind::P256) => signer.sign(&message),
            (turn, _) => {
                let turn = match turn {
                    Some(turn) => Some(turn.clone().lock_owned().await),
                    None => None,
                };
                let signed = spawn_blocking(move || (signer.sign(&message), turn).0).await;
                signed.map_err(|ended| ended.to_string())?
            }
        };
        attempt.has_signed = signature.is_ok();
        signature.map_err(|why| why.to_string())
    }
}

struct Attempt<'a> {
    key: &'a Key,
    has_signed: bool,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        self.key.is_failing.store(!self.has_signed, Relaxed);
    }
}

/// The one algorithm with which a key of that kind signs a statement.
pub fn scheme_of(kind: KeyKind) -> SignatureScheme {
    match kind {
        KeyKind::Ed25519 => SignatureScheme::ED25519,
        KeyKind::Rsa => SignatureScheme::RSA_PKCS1_SHA256,
        KeyKind::P256 => SignatureScheme::ECDSA_NISTP256_SHA256,
        KeyKind::P384 => SignatureScheme::ECDSA_NISTP384_SHA384,
        KeyKind::P521 => SignatureScheme::ECDSA_NISTP521_SHA512,
    }
}

fn from_file(der: Vec<u8>, certificate: &Path, key: &Path) -> Result<CertifiedKey, Error> {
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
