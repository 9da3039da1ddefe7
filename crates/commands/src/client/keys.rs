//! `kedge key`: whose keys the service accepts.

use std::path::{Path, PathBuf};

use anyhow::Context;
use kedge_books::Principal;
use kedge_client::Change;
use kedge_trust::{Code, Fingerprint};
use serde_json::json;

use super::changes::{Changer, holders};
use crate::admin::folder::{KeyFiles, key_in_certificate, usable_key_in};
use crate::output::{Output, Refusal};

#[derive(clap::Subcommand)]
pub enum Key {
    /// Make a private key and its certificate, as PATH.key and PATH.pem
    New { path: PathBuf },
    /// Give a bank, an auditor or the operator another key (operator)
    Add {
        /// A certificate, or a key's fingerprint
        #[arg(value_name = "CERTIFICATE")]
        new: String,
        /// The bank that holds the key
        #[arg(
            long,
            required_unless_present_any = ["operator", "auditor"],
            conflicts_with_all = ["operator", "auditor"]
        )]
        bank: Option<String>,
        /// The operator holds the key
        #[arg(long)]
        operator: bool,
        /// An auditor holds the key, and may read everything and write nothing
        #[arg(long, conflicts_with = "operator")]
        auditor: bool,
        #[command(flatten)]
        changer: Changer,
    },
    /// Replace a key with another, in one step (operator)
    Rotate {
        /// The certificate or fingerprint of the key to revoke
        old: String,
        /// The certificate or fingerprint of the key that takes its place
        new: String,
        #[command(flatten)]
        changer: Changer,
    },
    /// Revoke keys of banks, auditors or the operator, on open connections too (operator)
    Revoke {
        /// Certificates, or fingerprints
        #[arg(value_name = "CERTIFICATE", required = true)]
        keys: Vec<String>,
        #[command(flatten)]
        changer: Changer,
    },
    /// Say how many operators must approve a recovery, or a change of keys or replicas (operator)
    Require {
        operators: u32,
        #[command(flatten)]
        changer: Changer,
    },
}

impl Key {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        match self {
            Self::New { path } => generate(&path, out),
            Self::Add {
                new,
                bank,
                auditor,
                changer,
                ..
            } => {
                let key = new_key(&new)?;
                if let Some(name) = &bank
                    && !changer
                        .connection
                        .client()?
                        .directory()
                        .await?
                        .banks
                        .contains_key(name)
                {
                    let message = format!("there is no bank {name}; `kedge bank add` adds one");
                    return Err(Refusal::new(Code::UnknownBank, message).into());
                }
                let holder = match bank {
                    Some(name) => Principal::Bank(name),
                    None if auditor => Principal::Auditor,
                    None => Principal::Operator,
                };
                changer
                    .apply(&[grant(holder, key)], &format!("Added the key {key}."), out)
                    .await
            }
            Self::Rotate { old, new, changer } => {
                let (old, new) = (fingerprint(&old)?, new_key(&new)?);
                anyhow::ensure!(old != new, "the old key and the new one are the same");
                let changes = [
                    grant(holders_to_revoke(&changer, &[old]).await?.remove(0), new),
                    Change::RevokeKey { key: old },
                ];
                changer
                    .apply(&changes, &format!("The key {new} has replaced {old}."), out)
                    .await
            }
            Self::Require { operators, changer } => {
                let done = format!("Operators who must approve: {operators}.");
                changer
                    .set(&[Change::OperatorsNeeded(operators)], &done, out)
                    .await
            }
            Self::Revoke { keys, changer } => {
                let changes = revocations(&changer, &keys).await?;
                changer
                    .apply(&changes, &format!("Revoked {}.", keys.join(", ")), out)
                    .await
            }
        }
    }
}

fn grant(holder: Principal, key: Fingerprint) -> Change {
    match holder {
        Principal::Bank(name) => Change::AddBank { name, key },
        Principal::Operator => Change::AddOperator { key },
        _ => Change::AddAuditor { key },
    }
}

/// The changes that revoke `keys`, each a certificate or a fingerprint.
pub async fn revocations(changer: &Changer, keys: &[String]) -> anyhow::Result<Vec<Change>> {
    let named = Result::<Vec<_>, _>::from_iter(keys.iter().map(|key| fingerprint(key)))?;
    holders_to_revoke(changer, &named).await?;
    Ok(named.iter().map(|&key| Change::RevokeKey { key }).collect())
}

/// Refuses if nobody holds one of `keys`: a mistyped fingerprint must not pass for a revocation.
async fn holders_to_revoke(
    changer: &Changer,
    keys: &[Fingerprint],
) -> anyhow::Result<Vec<Principal>> {
    let holders = holders(&changer.connection.client()?.directory().await?);
    let unlisted = Vec::from_iter(keys.iter().filter(|key| !holders.contains_key(key)));
    let Some(first) = unlisted.first() else {
        return Ok(keys.iter().map(|key| holders[key].clone()).collect());
    };
    let revocations = Vec::from_iter(unlisted.iter().map(|&&key| Change::RevokeKey { key }));
    changer.restate(&revocations).await?;
    let message =
        format!("no bank, auditor or operator holds the key {first}; see `kedge directory`");
    Err(Refusal::new(Code::NotFound, message).into())
}

/// The key that an argument names, by its fingerprint or by a certificate file.
fn fingerprint(argument: &str) -> anyhow::Result<Fingerprint> {
    named_key(argument, key_in_certificate)
}

/// The same for a key that is to be let in, whose certificate must be able to connect.
pub fn new_key(argument: &str) -> anyhow::Result<Fingerprint> {
    named_key(argument, usable_key_in)
}

fn named_key(
    argument: &str,
    in_file: fn(&Path) -> anyhow::Result<Fingerprint>,
) -> anyhow::Result<Fingerprint> {
    match hex::FromHex::from_hex(argument) {
        Ok(bytes) => Ok(Fingerprint(bytes)),
        Err(_) if Path::new(argument).exists() => in_file(Path::new(argument)),
        Err(_) => in_file(Path::new(argument))
            .context("a key is named by a PEM certificate or by 64 hex digits"),
    }
}

fn generate(path: &Path, out: Output) -> anyhow::Result<()> {
    let name = path
        .file_name()
        .context("PATH must end in a name, such as keys/bank15")?;
    let files = KeyFiles {
        certificate: path.with_added_extension("pem"),
        key: path.with_added_extension("key"),
    };
    let fingerprint = files.generate(&name.to_string_lossy())?;
    let KeyFiles { certificate, key } = files;
    let text = format!(
        "Keep {} secret. Give {} to the operator.\nFingerprint: {fingerprint}",
        key.display(),
        certificate.display()
    );
    out.print(
        &json!({ "certificate": certificate, "key": key, "fingerprint": fingerprint }),
        text,
    )
}
