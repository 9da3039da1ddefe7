//! Signs with a key that never leaves its PKCS #11 token.
//!
//! Invariant: a wrong PIN is tried once, on one token, since a few wrong ones lock it.

mod key;

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Function, Pkcs11};
use cryptoki::error::{Error, Rv, RvError};
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::mechanism::rsa::{PkcsMgfType, PkcsPssParams};
use cryptoki::mechanism::{Mechanism, MechanismType};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::RawAuthPin;
use kedge_client::scheme_of;
use kedge_trust::{Code, KeyKind, Signature, Statement, certificate_from_pem, certificate_spki};
use parking_lot::Mutex;
use pkcs8::der::Encode;
use pkcs8::der::asn1::UintRef;
use rustls::SignatureScheme as Scheme;
use sha2::{Digest, Sha256, Sha384, Sha512};

pub use self::key::{Presence, TokenKey};
use crate::admin::approve::custody::{secret, unusable};
use crate::admin::folder;
use crate::output::Refusal;

/// In bytes: that of an RSA key of 16,384 bits.
const LONGEST_SIGNATURE: usize = 2048;

#[derive(clap::Args)]
#[group(skip)]
pub struct TokenFlags {
    /// Sign with a key in a token, through this PKCS #11 library
    #[arg(long, value_name = "LIBRARY", conflicts_with = "key")]
    pkcs11: Option<PathBuf>,
    /// The token's label or serial number, if there are several
    #[arg(long, value_name = "LABEL", conflicts_with = "key")]
    token: Option<String>,
    /// The key's label, so that no other key of its type is tried
    #[arg(long, value_name = "LABEL", conflicts_with = "key")]
    key_label: Option<String>,
    /// Read the token's PIN from this file's first line [default: ask at the terminal]
    #[arg(long, value_name = "FILE", conflicts_with = "key")]
    pin_file: Option<PathBuf>,
}

impl TokenFlags {
    /// The key of `cert`, with its signature on `statement`. `None` if no token was named.
    pub fn open(
        &self,
        cert: &Path,
        statement: &impl Statement,
    ) -> anyhow::Result<Option<(TokenKey, Signature)>> {
        let Some(library) = &self.pkcs11 else {
            return Ok(None);
        };
        let certificate = certificate_from_pem(&folder::read(cert)?)?;
        let spki = certificate_spki(&certificate)?;
        let token = Token::find(library, self.token.as_deref())?;
        let ask = || secret(&format!("PIN of {token}"), "--pin-file", &self.pin_file);
        let pin = (!token.has_pin_pad).then(ask).transpose()?;
        if pin.is_none() {
            eprintln!("Enter the PIN of {token} on its reader.");
        }
        let login = (pin.as_ref().map(|it| &it[..]), self.key_label.as_deref());
        let opened = token.open(login, spki, statement);
        let (open, signature) = opened.with_context(|| format!("cannot sign with {token}"))?;
        let mismatch = format!("the key in {token} is not the key of {}", cert.display());
        let is_own = signature.signer(statement).is_some();
        ensure!(is_own, Refusal::new(Code::BadSettings, mismatch));
        let key = TokenKey::new(token, open, (pin, self.key_label.clone()), spki)?;
        Ok(Some((key, signature)))
    }
}

/// A key, and whether it wants the PIN for every signature.
type Handle = (ObjectHandle, bool);

/// A session that has logged in, with the key that was found.
struct Open {
    session: Session,
    key: Handle,
}

struct Token {
    path: PathBuf,
    library: Pkcs11,
    slot: Mutex<Slot>,
    label: String,
    serial: String,
    has_pin_pad: bool,
    has_refused_a_pin: AtomicBool,
}

impl Token {
    /// The token with that label or serial number, or else the only one.
    fn find(path: &Path, name: Option<&str>) -> Result<Self, Refusal> {
        let broken = |error| {
            let path = path.display();
            unusable(format!(
                "cannot use {path} as a PKCS #11 library: {}",
                reason(error)
            ))
        };
        let library = Pkcs11::new(path).map_err(broken)?;
        library.initialize(locking()).map_err(broken)?;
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
                named.push((slot, info));
            }
        }
        if all.is_empty() {
            return Err(unusable(format!(
                "{} finds no token; plug it in",
                path.display()
            )));
        }
        let [(slot, info)] = named.try_into().map_err(|_| {
            unusable(format!(
                "--token must name one of these tokens: {}",
                all.join(", ")
            ))
        })?;
        Ok(Self {
            path: path.into(),
            library,
            slot: slot.into(),
            label: info.label().into(),
            serial: info.serial_number().into(),
            has_pin_pad: info.protected_authentication_path(),
            has_refused_a_pin: false.into(),
        })
    }

    /// Starts the library afresh, which ends every session, and looks for this token in all slots.
    fn find_again(&self) -> Result<(), Refusal> {
        let _may_have_ended_already = self.library.clone().finalize();
        match self.library.initialize(locking()) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(failed(error)),
        }
        let is_this = |slot: &Slot| {
            (self.library.get_token_info(*slot))
                .is_ok_and(|it| it.label() == self.label && it.serial_number() == self.serial)
        };
        let slots = self.library.get_slots_with_token().map_err(failed)?;
        let found = slots.into_iter().find(is_this);
        *self.slot.lock() = found.ok_or_else(|| unusable("it is gone; plug it in"))?;
        Ok(())
    }

    /// Logs in, and signs with the key of `spki`, among those with that label if one is given. If there
    /// is none such, the signature is another key's, so the caller checks it.
    fn open(
        &self,
        (pin, label): (Option<&[u8]>, Option<&str>),
        spki: &[u8],
        statement: &impl Statement,
    ) -> Result<(Open, Signature), Refusal> {
        let kind = kind_of(spki)?;
        let session = self
            .library
            .open_ro_session(*self.slot.lock())
            .map_err(failed)?;
        self.log_in(&session, UserType::User, pin)?;
        let mut last = None;
        // A token need not hold a key's public half, so only a signature shows which key is which.
        for key in find_keys(&session, kind, label)? {
            let signed = self.sign((&session, key, pin), scheme_of(kind), &statement.message())?;
            let (_, signed) = last.insert((
                key,
                signed.map(|signature| Signature {
                    key: spki.to_vec().into(),
                    signature: signature.into(),
                }),
            ));
            if (signed.as_ref()).is_ok_and(|it| it.signer(statement).is_some()) {
                break;
            }
        }
        let (key, signed) = last.expect("there is a key");
        Ok((Open { session, key }, signed?))
    }

    /// The outer error is a PIN that was refused, after which no other key may be tried.
    fn sign(
        &self,
        (session, (key, asks_each_time), pin): (&Session, Handle, Option<&[u8]>),
        scheme: Scheme,
        message: &[u8],
    ) -> Result<Result<Vec<u8>, Refusal>, Refusal> {
        let (mechanism, input) = match scheme {
            Scheme::ECDSA_NISTP256_SHA256 => (Mechanism::Ecdsa, Sha256::digest(message).to_vec()),
            Scheme::ECDSA_NISTP384_SHA384 => (Mechanism::Ecdsa, Sha384::digest(message).to_vec()),
            Scheme::ECDSA_NISTP521_SHA512 => (Mechanism::Ecdsa, Sha512::digest(message).to_vec()),
            Scheme::RSA_PKCS1_SHA256 => (Mechanism::Sha256RsaPkcs, message.to_vec()),
            Scheme::RSA_PSS_SHA256 => {
                let parameters = PkcsPssParams {
                    hash_alg: MechanismType::SHA256,
                    mgf: PkcsMgfType::MGF1_SHA256,
                    s_len: 32.into(),
                };
                (Mechanism::Sha256RsaPkcsPss(parameters), message.to_vec())
            }
            _ => {
                let pure = EddsaParams::new(EddsaSignatureScheme::Pure);
                (Mechanism::Eddsa(pure), message.to_vec())
            }
        };
        let signed = match asks_each_time {
            false => session.sign(&mechanism, key, &input).map_err(failed),
            true => match session.sign_init(&mechanism, key) {
                Ok(()) => {
                    self.log_in(session, UserType::ContextSpecific, pin)?;
                    self.finish_signing(session, &input)
                }
                Err(error) => Err(failed(error)),
            },
        };
        Ok(signed.and_then(|signature| match mechanism {
            Mechanism::Ecdsa => ecdsa_in_der(&signature)
                .map_err(|error| unusable(format!("its signature is malformed: {error}"))),
            _ => Ok(signature),
        }))
    }

    /// With no `pin`, the reader asks for it.
    fn log_in(&self, session: &Session, user: UserType, pin: Option<&[u8]>) -> Result<(), Refusal> {
        if self.has_refused_a_pin.load(Relaxed) {
            return Err(unusable("it has refused the PIN; start the command again"));
        }
        let done = match pin {
            None => session.login(user, None),
            Some([]) => return Err(unusable("the PIN is empty, so it was not tried")),
            Some(pin) => session.login_with_raw(user, &RawAuthPin::new(Box::new(pin.to_vec()))),
        };
        if let Err(Error::Pkcs11(
            RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange,
            _,
        )) = done
        {
            self.has_refused_a_pin.store(true, Relaxed);
        }
        match done {
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
            done => done.map_err(failed),
        }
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

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the token {:?}", self.label)
    }
}

fn locking() -> CInitializeArgs {
    CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)
}

fn kind_of(spki: &[u8]) -> Result<KeyKind, Refusal> {
    let other = "the certificate's key is none of P-256, P-384, P-521, Ed25519 and RSA";
    KeyKind::of_spki(spki).ok_or_else(|| unusable(other))
}

/// At least one.
fn find_keys(
    session: &Session,
    kind: KeyKind,
    wanted: Option<&str>,
) -> Result<Vec<Handle>, Refusal> {
    let key_type = match kind {
        KeyKind::P256 | KeyKind::P384 | KeyKind::P521 => KeyType::EC,
        KeyKind::Rsa => KeyType::RSA,
        KeyKind::Ed25519 => KeyType::EC_EDWARDS,
    };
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
