//! A token's key as a client's own, for its handshakes and its orders.

use std::fmt;
use std::sync::Arc;

use kedge_client::scheme_of;
use kedge_trust::{KeyKind, Statement};
use parking_lot::Mutex;
use rustls::sign::{Signer, SigningKey};
use rustls::{SignatureAlgorithm, SignatureScheme};
use zeroize::Zeroizing;

use super::{Open, Token, kind_of, unusable};
use crate::output::Refusal;

/// Signed only to find out which of a token's keys is which.
pub struct Presence;

impl Statement for Presence {
    const DOMAIN: &'static str = "application/kedge.presence.v1";

    fn fields(&self) -> Vec<ciborium::Value> {
        Vec::new()
    }
}

pub struct TokenKey(Arc<Held>);

struct Held {
    open: Mutex<Option<Open>>,
    token: Token,
    pin: Option<Zeroizing<Vec<u8>>>,
    label: Option<String>,
    spki: Vec<u8>,
    kind: KeyKind,
}

struct Chosen(Arc<Held>, SignatureScheme);

impl TokenKey {
    pub(super) fn new(
        token: Token,
        open: Open,
        (pin, label): (Option<Zeroizing<Vec<u8>>>, Option<String>),
        spki: &[u8],
    ) -> Result<Self, Refusal> {
        Ok(Self(Arc::new(Held {
            open: Mutex::new(Some(open)),
            token,
            pin,
            label,
            spki: spki.into(),
            kind: kind_of(spki)?,
        })))
    }
}

impl Held {
    /// A token that was away knows the session no more, and may be in another slot. So a failure is
    /// tried once more from the start.
    fn sign(&self, scheme: SignatureScheme, message: &[u8]) -> Result<Vec<u8>, Refusal> {
        let (mut open, pin) = (self.open.lock(), self.pin.as_ref().map(|it| &it[..]));
        let sign = |it: &Open| {
            self.token
                .sign((&it.session, it.key, pin), scheme, message)?
        };
        if let Some(Ok(signature)) = open.as_ref().map(sign) {
            return Ok(signature);
        }
        *open = None;
        self.token.find_again()?;
        let login = (pin, self.label.as_deref());
        let (new, signature) = self.token.open(login, &self.spki, &Presence)?;
        let other = || unusable("it no longer has the certificate's key");
        signature.signer(&Presence).ok_or_else(other)?;
        sign(open.insert(new))
    }
}

impl SigningKey for TokenKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        // TLS 1.3 takes only this of an RSA key.
        let for_tls = (self.0.kind == KeyKind::Rsa).then_some(SignatureScheme::RSA_PSS_SHA256);
        let mut own = for_tls.into_iter().chain([scheme_of(self.0.kind)]);
        let scheme = own.find(|it| offered.contains(it))?;
        Some(Box::new(Chosen(self.0.clone(), scheme)))
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        match self.0.kind {
            KeyKind::Ed25519 => SignatureAlgorithm::ED25519,
            KeyKind::Rsa => SignatureAlgorithm::RSA,
            KeyKind::P256 | KeyKind::P384 | KeyKind::P521 => SignatureAlgorithm::ECDSA,
        }
    }
}

impl Signer for Chosen {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rustls::Error> {
        let failed = |why| rustls::Error::General(format!("{}: {why}", self.0.token));
        self.0.sign(self.1, message).map_err(failed)
    }

    fn scheme(&self) -> SignatureScheme {
        self.1
    }
}

impl fmt::Debug for TokenKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "the key in {}", self.0.token)
    }
}

impl fmt::Debug for Chosen {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?} in {}", self.1, self.0.token)
    }
}
