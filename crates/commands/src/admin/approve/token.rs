//! Signs with a key that never leaves its PKCS #11 token.
//!
//! Invariant: a wrong PIN is tried once, on one token, since a few wrong ones lock it.

use std::fmt;
use std::path::{Path, PathBuf};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11};
use cryptoki::error::{Error, Rv, RvError};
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

/// In bytes: that of an RSA key of 16,384 bits.
const LONGEST_SIGNATURE: usize = 2048;

pub struct Token {
    path: PathBuf,
    library: Pkcs11,
    slot: Slot,
    label: String,
    pub has_pin_pad: bool,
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
        for slot in library.get_slots_with_token().map_err(broken)? {
            // Another reader may hold a card that this library does not know, such as a door's.
            let info = library.get_token_info(slot).ok();
            let Some(info) = info.filter(|it| it.token_initialized()) else {
                continue;
            };
            let (label, serial) = (info.label(), info.serial_number());
            all.push(format!("{label:?} (serial number {serial})"));
            if name.is_none_or(|name| name == label || name == serial) {
                named.push((slot, label.to_owned(), info.protected_authentication_path()));
            }
        }
        if all.is_empty() {
            return Err(unusable(format!(
                "{} finds no token; plug it in",
                path.display()
            )));
        }
        let [(slot, label, has_pin_pad)] = named.try_into().map_err(|_| {
            unusable(format!(
                "--token must name one of these tokens: {}",
                all.join(", ")
            ))
        })?;
        Ok(Self {
            path: path.into(),
            library,
            slot,
            label,
            has_pin_pad,
        })
    }

    /// Signs with the key of `spki`, among those with that label if one is given. If there is none
    /// such, the signature is another key's, so the caller checks it.
    pub fn sign(
        &self,
        pin: Option<&[u8]>,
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
        let session = self.library.open_ro_session(self.slot).map_err(failed)?;
        log_in(&session, UserType::User, pin)?;
        let mut last = None;
        // A token need not hold a key's public half, so only a signature shows which key is which.
        for (key, asks_each_time) in find_keys(&session, key_type, kind, label)? {
            let signed = match asks_each_time {
                false => session.sign(&mechanism, key, &input).map_err(failed),
                true => match session.sign_init(&mechanism, key) {
                    Ok(()) => {
                        log_in(&session, UserType::ContextSpecific, pin)?;
                        self.finish_signing(&session, &input)
                    }
                    Err(error) => Err(failed(error)),
                },
            };
            let signed = signed.and_then(|signature| match key_type {
                KeyType::EC => ecdsa_in_der(&signature)
                    .map_err(|error| unusable(format!("its signature is malformed: {error}"))),
                _ => Ok(signature),
            });
            let signed = last.insert(signed.map(|signature| Signature {
                key: spki.to_vec().into(),
                signature: signature.into(),
            }));
            if (signed.as_ref()).is_ok_and(|it| it.signer(statement).is_some()) {
                break;
            }
        }
        last.expect("there is a key")
    }

    /// `C_Sign` alone. cryptoki calls it only straight after `C_SignInit`, with no room for a login
    /// between them, and tokens need not sign a bare hash in parts.
    #[allow(unsafe_code)]
    fn finish_signing(&self, session: &Session, input: &[u8]) -> Result<Vec<u8>, Refusal> {
        let (mut input, mut signature) = (input.to_vec(), vec![0; LONGEST_SIGNATURE]);
        let (mut functions, mut length) = (std::ptr::null_mut(), LONGEST_SIGNATURE as _);
        let lacking = || unusable("its library has no C_Sign");
        // SAFETY: `self.library` keeps this very library loaded and initialized, and so its list of
        // functions valid. Each buffer is as long as is said, and outlives the call.
        let code = unsafe {
            let library = cryptoki_sys::Pkcs11::new(&self.path).map_err(|_| lacking())?;
            library.C_GetFunctionList(&raw mut functions);
            let sign = functions.as_ref().and_then(|it| it.C_Sign);
            sign.ok_or_else(lacking)?(
                session.handle(),
                input.as_mut_ptr(),
                input.len() as _,
                signature.as_mut_ptr(),
                &raw mut length,
            )
        };
        (Rv::from(code).into_result(Function::Sign)).map_err(failed)?;
        signature.truncate(length as usize);
        Ok(signature)
    }
}

/// With no `pin`, the reader asks for it.
fn log_in(session: &Session, user: UserType, pin: Option<&[u8]>) -> Result<(), Refusal> {
    let done = match pin {
        None => session.login(user, None),
        Some([]) => return Err(unusable("the PIN is empty, so it was not tried")),
        Some(pin) => session.login_with_raw(user, &RawAuthPin::new(Box::new(pin.to_vec()))),
    };
    done.map_err(failed)
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the token {:?}", self.label)
    }
}

/// At least one, each with whether it wants the PIN for every signature.
fn find_keys(
    session: &Session,
    key_type: KeyType,
    kind: KeyKind,
    wanted: Option<&str>,
) -> Result<Vec<(ObjectHandle, bool)>, Refusal> {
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
        let asks = session.get_attributes(key, &[AttributeType::AlwaysAuthenticate]);
        let asks = asks.is_ok_and(|it| it.contains(&Attribute::AlwaysAuthenticate(true)));
        named.extend(wanted.is_none_or(|it| it == label).then_some((key, asks)));
        all.push(format!("{label:?}"));
    }
    match named[..] {
        [_, ..] => Ok(named),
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
