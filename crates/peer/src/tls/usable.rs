//! Whether the holder of a certificate's key could connect with it.
//!
//! The handshake's own verifier judges. It is given a signature that is certainly wrong: if that
//! is its only complaint, it has read the certificate and has an algorithm for the key.

use aws_lc_rs::signature::{self, ParsedPublicKey, RsaParameters, VerificationAlgorithm};
use kedge_trust::{Error, Fingerprint, certificate_fingerprint, certificate_spki};
use rustls::internal::msgs::codec::Codec;
use rustls::pki_types::CertificateDer;
use rustls::server::danger::ClientCertVerifier;
use rustls::{CertificateError, DigitallySignedStruct, SignatureScheme};
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};

use super::socket::HANDSHAKE_BYTES;
use super::verify::HoldsKey;

/// Leaves room in a handshake for its other messages.
const LARGEST_CERTIFICATE: usize = HANDSHAKE_BYTES / 2;
/// The first byte of such a point on a curve.
const UNCOMPRESSED: u8 = 4;
const RSA_BITS: std::ops::RangeInclusive<u32> = 2048..=8192;

/// The fingerprint of the key in a DER certificate that can pass a node's handshake.
pub fn usable_key(der: &[u8]) -> Result<Fingerprint, Error> {
    let key = certificate_fingerprint(der)?;
    judge(der, certificate_spki(der)?).map_err(|why| {
        Error::Certificate(format!(
            "nobody could connect with it: {why}. Use an X.509 version 3 certificate with no \
             unusual critical extension, and a P-256, P-384, P-521, Ed25519 or RSA key of 2048 to \
             8192 bits; `kedge key new` makes one"
        ))
    })?;
    Ok(key)
}

fn judge(der: &[u8], spki: &[u8]) -> Result<(), String> {
    if der.len() > LARGEST_CERTIFICATE {
        return Err(format!("it is longer than {LARGEST_CERTIFICATE} bytes"));
    }
    let (verifier, certificate) = (HoldsKey::new(), CertificateDer::from(der));
    rustls::server::ParsedCertificate::try_from(&certificate).map_err(|error| error.to_string())?;
    let fits = |scheme: &SignatureScheme| {
        let wrong = [&scheme.to_array()[..], &[0, 1, 0]].concat();
        let wrong = DigitallySignedStruct::read_bytes(&wrong).expect("a scheme and one byte");
        let verdict = verifier.verify_tls13_signature(b"", &certificate, &wrong);
        verdict.err() == Some(CertificateError::BadSignature.into())
    };
    let scheme = verifier.supported_verify_schemes().into_iter().find(fits);
    let scheme = scheme.ok_or("TLS 1.3 has no signature for its type of key")?;
    let (_, key) = SubjectPublicKeyInfo::from_der(spki).map_err(|error| error.to_string())?;
    check_key(scheme, &key.subject_public_key.data)
}

/// The verifier calls a signature bad also when the key is unsound or of the wrong size, so the
/// library under it is asked about the key alone.
fn check_key(scheme: SignatureScheme, key: &[u8]) -> Result<(), String> {
    use SignatureScheme::*;
    let algorithm: &'static dyn VerificationAlgorithm = match scheme {
        // A node would take it, but no command can pair it with its private key.
        ECDSA_NISTP256_SHA256 | ECDSA_NISTP384_SHA384 | ECDSA_NISTP521_SHA512
            if key.first() != Some(&UNCOMPRESSED) =>
        {
            return Err("its key is not written as an uncompressed point".into());
        }
        ECDSA_NISTP256_SHA256 => &signature::ECDSA_P256_SHA256_ASN1,
        ECDSA_NISTP384_SHA384 => &signature::ECDSA_P384_SHA384_ASN1,
        ECDSA_NISTP521_SHA512 => &signature::ECDSA_P521_SHA512_ASN1,
        ED25519 => &signature::ED25519,
        RSA_PSS_SHA256 | RSA_PSS_SHA384 | RSA_PSS_SHA512 => {
            match RsaParameters::public_modulus_len(key) {
                Ok(bits) if !RSA_BITS.contains(&bits) => {
                    return Err(format!("its RSA key has {bits} bits"));
                }
                _ => &signature::RSA_PSS_2048_8192_SHA256,
            }
        }
        _ => return Ok(()),
    };
    let parsed = ParsedPublicKey::new(algorithm, key);
    parsed
        .map(drop)
        .map_err(|error| format!("its key is unsound ({error})"))
}
