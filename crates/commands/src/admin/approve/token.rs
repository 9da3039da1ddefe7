//! Signs with a key that never leaves its PKCS #11 token.
//!
//! Invariant: a PIN is tried once, on one token, since a few wrong ones lock it.

use std::fmt;
use std::path::Path;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::RawAuthPin;
use kedge_trust::{KeyKind, Signature, Statement};
use pkcs8::der::Encode;
use pkcs8::der::asn1::UintRef;
use sha2::{Digest, Sha256, Sha384, Sha512};

use super::custody::unusable;
use crate::output::Refusal;

pub struct Token {
    library: Pkcs11,
    slot: Slot,
    label: String,
}

impl Token {
    /// The token with that label or serial number, or else the only one.
    pub fn find(path: &Path, name: Option<&str>) -> Result<Self, Refusal> {
        let broken = |error| {
            let path = path.display();
            unusable(format!(
                "cannot use {path} as a PKCS #11 library: {}",
                reason(error)
            ))
        };
        let library = Pkcs11::new(path).map_err(broken)?;
        let locking = CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK);
        library.initialize(locking).map_err(broken)?;
        let (mut all, mut named) = (Vec::new(), Vec::new());
        for slot in library.get_slots_with_initialized_token().map_err(broken)? {
            let info = library.get_token_info(slot).map_err(broken)?;
            let (label, serial) = (info.label(), info.serial_number());
            all.push(format!("{label:?} (serial number {serial})"));
            if name.is_none_or(|name| name == label || name == serial) {
                named.push((slot, label.to_owned()));
            }
        }
        if all.is_empty() {
            return Err(unusable(format!(
                "{} finds no token; plug it in",
                path.display()
            )));
        }
        let [(slot, label)] = named.try_into().map_err(|_| {
            unusable(format!(
                "--token must name one of these tokens: {}",
                all.join(", ")
            ))
        })?;
        Ok(Self {
            library,
            slot,
            label,
        })
    }

    /// Signs with the key that has that label, or else the only one of the type of `spki`. The
    /// caller checks that it is the key of `spki`.
    pub fn sign(
        &self,
        pin: &[u8],
        label: Option<&str>,
        spki: &[u8],
        statement: &impl Statement,
    ) -> Result<Signature, Refusal> {
        let kind = KeyKind::of_spki(spki).ok_or_else(|| {
            unusable("the certificate's key is none of P-256, P-384, P-521, Ed25519 and RSA")
        })?;
        let message = statement.message();
        let ecdsa = |hash: &[u8]| (KeyType::EC, Mechanism::Ecdsa, hash.to_vec());
        let (key_type, mechanism, input) = match kind {
            KeyKind::P256 => ecdsa(&Sha256::digest(&message)),
            KeyKind::P384 => ecdsa(&Sha384::digest(&message)),
            KeyKind::P521 => ecdsa(&Sha512::digest(&message)),
            KeyKind::Rsa => (KeyType::RSA, Mechanism::Sha256RsaPkcs, message),
            KeyKind::Ed25519 => {
                let pure = EddsaParams::new(EddsaSignatureScheme::Pure);
                (KeyType::EC_EDWARDS, Mechanism::Eddsa(pure), message)
            }
        };
        let session = self.log_in(pin)?;
        let key = find_key(&session, key_type, kind, label)?;
        let mut signature = session.sign(&mechanism, key, &input).map_err(failed)?;
        if key_type == KeyType::EC {
            signature = ecdsa_in_der(&signature)
                .map_err(|error| unusable(format!("its signature is malformed: {error}")))?;
        }
        Ok(Signature {
            key: spki.to_vec().into(),
            signature: signature.into(),
        })
    }

    fn log_in(&self, pin: &[u8]) -> Result<Session, Refusal> {
        if pin.is_empty() {
            return Err(unusable("the PIN is empty, so it was not tried"));
        }
        let session = self.library.open_ro_session(self.slot).map_err(failed)?;
        let pin = RawAuthPin::new(Box::new(pin.to_vec()));
        session
            .login_with_raw(UserType::User, &pin)
            .map_err(failed)?;
        Ok(session)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the token {:?}", self.label)
    }
}

fn find_key(
    session: &Session,
    key_type: KeyType,
    kind: KeyKind,
    wanted: Option<&str>,
) -> Result<ObjectHandle, Refusal> {
    let template = [
        Attribute::Class(ObjectClass::PRIVATE_KEY),
        Attribute::KeyType(key_type),
        Attribute::Sign(true),
    ];
    let (mut all, mut named) = (Vec::new(), Vec::new());
    for key in session.find_objects(&template).map_err(failed)? {
        let found = session.get_attributes(key, &[AttributeType::Label]);
        let label = match &found.map_err(failed)?[..] {
            [Attribute::Label(label)] => String::from_utf8_lossy(label).into_owned(),
            _ => String::new(),
        };
        named.extend(wanted.is_none_or(|it| it == label).then_some(key));
        all.push(format!("{label:?}"));
    }
    match named[..] {
        [key] => Ok(key),
        _ if all.is_empty() => Err(unusable(format!(
            "it has no signing key of the certificate's type, {kind:?}"
        ))),
        _ => Err(unusable(format!(
            "--key-label must name one of these keys: {}",
            all.join(", ")
        ))),
    }
}

/// A token gives the two numbers side by side, at full width.
fn ecdsa_in_der(fixed: &[u8]) -> pkcs8::der::Result<Vec<u8>> {
    let (r, s) = fixed.split_at(fixed.len() / 2);
    [UintRef::new(r)?, UintRef::new(s)?].to_der()
}

fn failed(error: Error) -> Refusal {
    unusable(reason(error))
}

fn reason(error: Error) -> String {
    match error {
        Error::Pkcs11(RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange, _) => {
            "the PIN is wrong, and a few more wrong ones may lock the token".into()
        }
        Error::Pkcs11(RvError::PinLocked | RvError::PinExpired, _) => {
            "its PIN is locked or has expired; its security officer can set a new one".into()
        }
        Error::Pkcs11(code, call) => format!("{call:?} failed with {code:?}"),
        other => other.to_string(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_tokens_numbers_lose_their_leading_zeros_and_stay_positive() {
        let der = super::ecdsa_in_der(&[0, 0, 5, 0x80, 0, 1]).unwrap();
        assert_eq!(der, [0x30, 9, 2, 1, 5, 2, 4, 0, 0x80, 0, 1]);
    }
}
