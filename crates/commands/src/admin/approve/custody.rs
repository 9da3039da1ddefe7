//! Where an operator keeps their key: in a file, perhaps under a passphrase, or in a token.
//!
//! Invariants:
//! - A passphrase or a PIN comes from the terminal or a file, never from an argument.
//! - A signature is given only if it verifies under the operator's certificate.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kedge_trust::{
    Approval, Code, Fingerprint, OwnKey, Signature, certificate_from_pem, certificate_spki,
    without_byte_order_mark,
};
use pkcs8::{Document, EncryptedPrivateKeyInfoRef, LineEnding};
use zeroize::Zeroizing;

use crate::admin::folder;
use crate::output::Refusal;
use crate::token::TokenFlags;

const BEGIN: &str = "-----BEGIN ENCRYPTED PRIVATE KEY-----";
const END: &str = "-----END ENCRYPTED PRIVATE KEY-----";
/// Marks OpenSSL's traditional form, whose key is one round of MD5 from the passphrase.
const TRADITIONAL: &str = "Proc-Type: 4,ENCRYPTED";

#[derive(clap::Args)]
pub struct Custody {
    /// Your private key, which may be under a passphrase (encrypted PKCS #8)
    #[arg(long, value_name = "PEM", required_unless_present_any = ["show", "pkcs11"])]
    key: Option<PathBuf>,
    /// Read the passphrase from this file's first line [default: ask at the terminal]
    #[arg(long, value_name = "FILE", conflicts_with = "pkcs11")]
    passphrase_file: Option<PathBuf>,
    #[command(flatten)]
    token: TokenFlags,
}

impl Custody {
    /// Signs as the holder of `cert`.
    pub fn sign(&self, cert: &Path, approval: &Approval) -> anyhow::Result<Signature> {
        if let Some((_, signature)) = self.token.open(cert, approval)? {
            return Ok(signature);
        }
        let certificate = certificate_from_pem(&folder::read(cert)?)?;
        let spki = certificate_spki(&certificate)?;
        let file = self.key.as_ref().expect("it or a token is required");
        let key = self.open(file, &Zeroizing::new(folder::read(file)?));
        let key = key.with_context(|| format!("cannot use {}", file.display()))?;
        let signature = key.sign(approval);
        let mismatch = format!("{} is not the key of {}", file.display(), cert.display());
        let is_own = signature.signer(approval) == Some(Fingerprint::of_spki(spki));
        ensure!(is_own, Refusal::new(Code::BadSettings, mismatch));
        Ok(signature)
    }

    /// The usual place for the list of what `key` has signed.
    ///
    /// A token's is not beside its certificate. Every copy of the office has that, and each would
    /// have a list of its own, and let the key approve a rival recovery.
    pub fn memory(&self, key: Fingerprint) -> anyhow::Result<PathBuf> {
        if let Some(file) = &self.key {
            return Ok(file.canonicalize()?.with_added_extension("signed"));
        }
        let nowhere = "cannot make ~/.local/state/kedge, for the list of what this key has signed; \
                       --signed FILE names another place";
        let folder = (std::env::home_dir().context(nowhere)?).join(".local/state/kedge");
        std::fs::create_dir_all(&folder).context(nowhere)?;
        Ok(folder.join(format!("{key}.signed")))
    }

    fn open(&self, file: &Path, pem: &[u8]) -> anyhow::Result<OwnKey> {
        let unreadable = || {
            unusable(
                "it is damaged, or encrypted in an outdated way; \
                 `openssl pkcs8 -topk8 -v2 aes-256-cbc` converts a sound key",
            )
        };
        let text = String::from_utf8_lossy(pem);
        ensure!(!text.contains(TRADITIONAL), unreadable());
        let Some(start) = text.find(BEGIN) else {
            return Ok(OwnKey::from_pem(pem)?);
        };
        let block = text[start..].split_inclusive(END).next().unwrap_or(BEGIN);
        let (_, der) = Document::from_pem(block).map_err(|_| unreadable())?;
        let sealed = EncryptedPrivateKeyInfoRef::try_from(der.as_bytes());
        let sealed = sealed.map_err(|_| unreadable())?;
        let what = format!("passphrase of {}", file.display());
        let passphrase = secret(&what, "--passphrase-file", &self.passphrase_file)?;
        let key = (sealed.decrypt(&*passphrase))
            .map_err(|_| unusable("that passphrase does not open it"))?;
        let pem = key.to_pem("PRIVATE KEY", LineEnding::LF)?;
        Ok(OwnKey::from_pem(pem.as_bytes())?)
    }
}

/// The first line of `file`, which `flag` names, or else what is typed at the terminal, unseen.
pub fn secret(
    what: &str,
    flag: &str,
    file: &Option<PathBuf>,
) -> anyhow::Result<Zeroizing<Vec<u8>>> {
    let Some(file) = file else {
        let typed = rpassword::prompt_password(format!("Type the {what}: ")).map_err(|error| {
            let message =
                format!("cannot ask for the {what} at a terminal ({error}); give {flag} FILE");
            Refusal::new(Code::BadSettings, message)
        })?;
        return Ok(typed.into_bytes().into());
    };
    let text = Zeroizing::new(folder::read(file)?);
    let mut lines = without_byte_order_mark(&text).split(|byte| b"\r\n".contains(byte));
    Ok(lines.next().unwrap_or_default().to_vec().into())
}

pub fn unusable(why: impl Into<String>) -> Refusal {
    Refusal::new(Code::KeyInvalid, why.into())
}
