//! `kedge key`: whose keys the service accepts.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Context;
use kedge_books::Principal;
use kedge_client::Change;
use kedge_node::config::OperatorConfig;
use kedge_trust::{Code, Fingerprint};
use serde_json::json;

use super::changes::{Changer, holders};
use crate::admin::folder::{KeyFiles, keys_in_certificates, usable_key_in};
use crate::admin::init::write_operator_config;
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
                let done = format!("Added the key {key}.");
                change_keys(&changer, (Some((key, holder)), &[]), &done, out).await
            }
            Self::Rotate { old, new, changer } => {
                let (old, new) = (keys_named(&old)?, new_key(&new)?);
                anyhow::ensure!(
                    !old.contains(&new),
                    "the old key and the new one are the same"
                );
                let held = held_keys(&changer, &[old], out).await?;
                let holder = &held[0].1;
                anyhow::ensure!(
                    held.iter().all(|(_, its)| its == holder),
                    "the old file has keys of several holders, and one key cannot replace them all"
                );
                let done = format!("The key {new} has replaced {}.", fingerprints(&held));
                change_keys(&changer, (Some((new, holder.clone())), &held), &done, out).await
            }
            Self::Require { operators, changer } => {
                let done = format!("Operators who must approve: {operators}.");
                changer
                    .set(&[Change::OperatorsNeeded(operators)], &done, out)
                    .await
            }
            Self::Revoke { keys, changer } => {
                let held = held_keys(&changer, &keys_of_each(&keys)?, out).await?;
                let done = format!("Revoked {}.", fingerprints(&held));
                change_keys(&changer, (None, &held), &done, out).await
            }
        }
    }
}

/// Grants one key and revokes others.
async fn change_keys(
    changer: &Changer,
    (granted, revoked): (Option<Held>, &[Held]),
    done: &str,
    out: Output,
) -> anyhow::Result<()> {
    let changes = granted.clone().map(grant).into_iter();
    let changes = Vec::from_iter(changes.chain(revoking(revoked)));
    changer.apply(&changes, done, out).await?;
    note_operators(changer, &changes, out).await;
    Ok(())
}

/// Has `operator.toml` say which of the operators' keys in its folder are out, now that `changes` hold.
async fn note_operators(changer: &Changer, changes: &[Change], out: Output) {
    let folder = changer.connection.folder();
    let own = folder.map_or(BTreeSet::new(), |it| it.operator_keys());
    let is_revoked = |change: &Change| match change {
        Change::AddOperator { key } => Some((*key, false)),
        Change::RevokeKey { key } if own.contains(key) => Some((*key, true)),
        _ => None,
    };
    let news = Vec::from_iter(changes.iter().filter_map(is_revoked));
    let note = |config: &Path| {
        let mut operator = OperatorConfig::load(config)?;
        let mut is_changed = false;
        for (key, is_revoked) in &news {
            is_changed |= match is_revoked {
                true => operator.revoked_operators.insert(*key),
                false => operator.revoked_operators.remove(key),
            };
        }
        match is_changed {
            true => write_operator_config(config, operator),
            false => Ok(()),
        }
    };
    if !changer.only_plans() && !news.is_empty() {
        changer.connection.update_files(note, out).await;
    }
}

fn grant((key, holder): Held) -> Change {
    match holder {
        Principal::Bank(name) => Change::AddBank { name, key },
        Principal::Operator => Change::AddOperator { key },
        _ => Change::AddAuditor { key },
    }
}

/// The changes that revoke `keys`, each a file of certificates or a fingerprint.
pub async fn revocations(
    changer: &Changer,
    keys: &[String],
    out: Output,
) -> anyhow::Result<Vec<Change>> {
    Ok(revoking(
        &held_keys(changer, &keys_of_each(keys)?, out).await?,
    ))
}

type Held = (Fingerprint, Principal);

fn revoking(held: &[Held]) -> Vec<Change> {
    Vec::from_iter(held.iter().map(|&(key, _)| Change::RevokeKey { key }))
}

fn fingerprints(held: &[Held]) -> String {
    Vec::from_iter(held.iter().map(|(key, _)| key.to_string())).join(", ")
}

/// Those keys of `arguments` that somebody holds, each once. A file may have others too, such as its
/// issuer's. An argument with none is refused: a mistyped fingerprint must not pass for a revocation.
async fn held_keys(
    changer: &Changer,
    arguments: &[Vec<Fingerprint>],
    out: Output,
) -> anyhow::Result<Vec<Held>> {
    let holders = holders(&changer.connection.client()?.directory().await?);
    let is_held = |key: &Fingerprint| holders.contains_key(key);
    let mut seen = BTreeSet::new();
    let keys = arguments.iter().flatten().copied();
    let (held, unheld): (Vec<_>, Vec<_>) = keys.filter(|key| seen.insert(*key)).partition(is_held);
    let revocations = Vec::from_iter(unheld.into_iter().map(|key| Change::RevokeKey { key }));
    changer.restate(&revocations).await?;
    // An earlier run may have died before it could.
    note_operators(changer, &revocations, out).await;
    if let Some(keys) = arguments.iter().find(|keys| !keys.iter().any(is_held)) {
        let message = format!(
            "no bank, auditor or operator holds the key {}; see `kedge directory`",
            keys[0]
        );
        return Err(Refusal::new(Code::NotFound, message).into());
    }
    Ok(Vec::from_iter(
        held.iter().map(|key| (*key, holders[key].clone())),
    ))
}

fn keys_of_each(arguments: &[String]) -> anyhow::Result<Vec<Vec<Fingerprint>>> {
    arguments.iter().map(|one| keys_named(one)).collect()
}

/// The keys that an argument names: one by its fingerprint, or all in a file of certificates.
fn keys_named(argument: &str) -> anyhow::Result<Vec<Fingerprint>> {
    named(argument, |key| vec![key], keys_in_certificates)
}

/// A key that is to be let in. Its certificate is the file's first, and must be able to connect.
pub fn new_key(argument: &str) -> anyhow::Result<Fingerprint> {
    named(argument, |key| key, usable_key_in)
}

fn named<T>(
    argument: &str,
    by_fingerprint: fn(Fingerprint) -> T,
    in_file: fn(&Path) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    match hex::FromHex::from_hex(argument) {
        Ok(bytes) => Ok(by_fingerprint(Fingerprint(bytes))),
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
        &json!({ "certificate": certificate.to_string_lossy(), "key": key.to_string_lossy(), "fingerprint": fingerprint }),
        text,
    )
}
