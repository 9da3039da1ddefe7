//! The Ed25519 key pair that is one epoch's identity.

use std::fmt;

use aws_lc_rs::hmac;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, UnparsedPublicKey};
use rcgen::SigningKey;
use rustls_pki_types::PrivatePkcs8KeyDer;

use crate::ids::{fixed_bytes, random};
use crate::{Error, Fingerprint, Result};

/// What precedes the raw key in an Ed25519 `SubjectPublicKeyInfo` (RFC 8410).
const SPKI_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

fixed_bytes! {
    /// An identity's raw Ed25519 public key.
    PublicKey, 32
}

impl PublicKey {
    /// The name by which operators and banks know this identity.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of_spki(&self.spki())
    }

    /// The key as a DER `SubjectPublicKeyInfo`.
    pub fn spki(&self) -> Vec<u8> {
        [SPKI_PREFIX, &self.0].concat()
    }

    pub(crate) fn from_spki(der: &[u8]) -> Result<Self> {
        der.strip_prefix(SPKI_PREFIX)
            .and_then(|raw| raw.try_into().ok())
            .map(Self)
            .ok_or_else(|| Error::NotAnIdentity(Fingerprint::of_spki(der)))
    }

    pub(crate) fn signed(&self, message: &[u8], signature: &[u8]) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(message, signature)
            .is_ok()
    }
}

/// An identity's private key. It signs only this crate's formats, each under its own domain tag.
pub struct ServiceKey {
    pub(crate) pair: rcgen::KeyPair,
    public: PublicKey,
}

impl ServiceKey {
    /// Mints a fresh key.
    pub fn generate() -> Self {
        Self::from_seed(random())
    }

    /// The key with this secret seed, for runs that must replay exactly.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let document = Ed25519KeyPair::from_seed_unchecked(&seed)
            .expect("any 32 bytes are a seed")
            .to_pkcs8v1()
            .expect("an Ed25519 key has a PKCS #8 form");
        rcgen::KeyPair::try_from(&PrivatePkcs8KeyDer::from(document.as_ref()))
            .map_err(|error| Error::PrivateKey(error.to_string()))
            .and_then(Self::from_pair)
            .expect("a key that was just encoded decodes")
    }

    /// Reads what [`ServiceKey::to_pem`] wrote.
    pub fn from_pem(pem: impl AsRef<[u8]>) -> Result<Self> {
        rcgen::KeyPair::from_pem(&String::from_utf8_lossy(pem.as_ref()))
            // The parser's own message could quote the key.
            .map_err(|_| Error::PrivateKey("it is not a PKCS #8 key in PEM form".into()))
            .and_then(Self::from_pair)
    }

    fn from_pair(pair: rcgen::KeyPair) -> Result<Self> {
        let raw = pair.public_key_raw().try_into();
        let raw = raw.map_err(|_| Error::PrivateKey("it is not an Ed25519 key".into()))?;
        let public = PublicKey(raw);
        Ok(Self { pair, public })
    }

    /// The secret, as PKCS #8 in PEM form.
    pub fn to_pem(&self) -> String {
        self.pair.serialize_pem()
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// A secret that only this key's holders can compute, and that is another for each `context`.
    pub fn derive_secret(&self, context: &[u8]) -> [u8; 32] {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.pair.serialized_der());
        let secret = hmac::sign(&key, context);
        secret.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.pair.sign(message).expect("Ed25519 signs any message")
    }
}

impl fmt::Debug for ServiceKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ServiceKey({})", self.public.fingerprint())
    }
}
