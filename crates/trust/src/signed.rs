//! Statements that replicas and operators sign with their own keys, several to a statement.
//!
//! The service key signs none of these, so that a thief of service keys can forge none.
//!
//! Invariants:
//! - What is signed is a CBOR array that starts with a domain tag, built from the statement's
//!   fields. How a statement travels is no part of it.
//! - A key counts once, however many signatures it has made.

use std::collections::BTreeSet;

use aws_lc_rs::signature::{self, UnparsedPublicKey, VerificationAlgorithm};
use bytes::Bytes;
use ciborium::Value;
use rcgen::{PublicKeyData, SigningKey};
use rustls_pki_types::PrivateKeyDer;
use rustls_pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use x509_parser::oid_registry as oid;
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};

use crate::{Error, Fingerprint, Hash, Result, ServiceKey, envelope, without_byte_order_mark};

/// Far more than any roster or set of operators has. Further signatures are not looked at.
const MOST_SIGNATURES: usize = 256;

/// Something that can be signed.
pub trait Statement {
    /// Its domain tag, which also names the version of its format.
    const DOMAIN: &'static str;

    /// What follows the tag.
    fn fields(&self) -> Vec<Value>;

    /// The bytes that are signed.
    fn message(&self) -> Vec<u8> {
        let tagged = [Self::DOMAIN.into()].into_iter().chain(self.fields());
        envelope::to_cbor(&Value::Array(tagged.collect()))
    }

    /// The SHA-256 of those bytes, by which other statements name this one.
    fn hash(&self) -> Hash {
        Hash::sha256(&self.message())
    }
}

/// The private key of a replica or an operator: the one that it also proves in TLS.
pub struct OwnKey(rcgen::KeyPair);

impl OwnKey {
    /// Reads a P-256, P-384, P-521, Ed25519 or RSA key.
    pub fn from_pem(pem: &[u8]) -> Result<Self> {
        let der = PrivateKeyDer::from_pem_slice(without_byte_order_mark(pem)).ok();
        // The parsers' own messages could quote the key.
        der.and_then(|der| rcgen::KeyPair::try_from(&der).ok())
            .map(Self)
            .ok_or_else(|| Error::PrivateKey("it is no unencrypted key of a known type".into()))
    }

    /// The Ed25519 key with this secret seed, for runs that must replay exactly.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ServiceKey::from_seed(seed).pair)
    }

    /// The DER `SubjectPublicKeyInfo`.
    pub fn spki(&self) -> Vec<u8> {
        self.0.subject_public_key_info()
    }

    /// The name under which the ledger lists this key.
    pub fn fingerprint(&self) -> Fingerprint {
        Fingerprint::of_spki(&self.spki())
    }

    pub fn sign(&self, statement: &impl Statement) -> Signature {
        let signature = self.0.sign(&statement.message());
        Signature {
            key: self.spki().into(),
            signature: signature.expect("a key that was read signs").into(),
        }
    }
}

/// One key's signature. It carries the key, since the ledger lists only fingerprints.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature {
    /// A DER `SubjectPublicKeyInfo`.
    #[serde(with = "crate::ids::hex_if_readable")]
    pub key: Bytes,
    #[serde(with = "crate::ids::hex_if_readable")]
    pub signature: Bytes,
}

impl Signature {
    /// Who signed `statement`, if this is a valid signature on it.
    pub fn signer(&self, statement: &impl Statement) -> Option<Fingerprint> {
        let (_, key) = SubjectPublicKeyInfo::from_der(&self.key).ok()?;
        UnparsedPublicKey::new(KeyKind::of(&key)?.algorithm(), &key.subject_public_key.data)
            .verify(&statement.message(), &self.signature)
            .ok()?;
        Some(Fingerprint::of_spki(&self.key))
    }
}

/// A type of key that can sign a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    Ed25519,
    Rsa,
    P256,
    P384,
    P521,
}

impl KeyKind {
    /// That of a DER `SubjectPublicKeyInfo`.
    pub fn of_spki(spki: &[u8]) -> Option<Self> {
        Self::of(&SubjectPublicKeyInfo::from_der(spki).ok()?.1)
    }

    fn of(key: &SubjectPublicKeyInfo) -> Option<Self> {
        let kind = &key.algorithm.algorithm;
        let parameters = key.algorithm.parameters.as_ref();
        let curve = parameters.and_then(|parameters| parameters.as_oid().ok());
        let is_on = |named| *kind == oid::OID_KEY_TYPE_EC_PUBLIC_KEY && curve == Some(named);
        if *kind == oid::OID_SIG_ED25519 {
            Some(Self::Ed25519)
        } else if *kind == oid::OID_PKCS1_RSAENCRYPTION {
            Some(Self::Rsa)
        } else if is_on(oid::OID_EC_P256) {
            Some(Self::P256)
        } else if is_on(oid::OID_NIST_EC_P384) {
            Some(Self::P384)
        } else if is_on(oid::OID_NIST_EC_P521) {
            Some(Self::P521)
        } else {
            None
        }
    }

    /// Each type of key has one algorithm, so a signature cannot choose how it is checked.
    fn algorithm(self) -> &'static dyn VerificationAlgorithm {
        match self {
            Self::Ed25519 => &signature::ED25519,
            Self::Rsa => &signature::RSA_PKCS1_2048_8192_SHA256,
            Self::P256 => &signature::ECDSA_P256_SHA256_ASN1,
            Self::P384 => &signature::ECDSA_P384_SHA384_ASN1,
            Self::P521 => &signature::ECDSA_P521_SHA512_ASN1,
        }
    }
}

/// A statement with signatures that nobody has checked yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signed<T> {
    pub statement: T,
    pub signatures: Vec<Signature>,
}

impl<T: Statement> Signed<T> {
    /// A statement that nobody has signed so far.
    pub fn new(statement: T) -> Self {
        let signatures = Vec::new();
        Self {
            statement,
            signatures,
        }
    }

    pub fn by(key: &OwnKey, statement: T) -> Self {
        Self {
            signatures: vec![key.sign(&statement)],
            statement,
        }
    }

    /// The different keys that have signed it.
    pub fn signers(&self) -> BTreeSet<Fingerprint> {
        let signatures = self.signatures.iter().take(MOST_SIGNATURES);
        signatures
            .filter_map(|one| one.signer(&self.statement))
            .collect()
    }
}
