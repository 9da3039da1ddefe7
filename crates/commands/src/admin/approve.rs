//! `kedge approve`, and the file in which a plan passes from one operator to the next.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kedge_books::{Change, Member, Plan, Proposal};
use kedge_trust::{Code, OwnKey, without_byte_order_mark};
use serde_json::json;

use super::folder;
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    /// A plan, as `--plan FILE` saved it
    file: PathBuf,
    /// Your certificate as an operator
    #[arg(long, value_name = "PEM")]
    cert: PathBuf,
    /// Your private key
    #[arg(long, value_name = "PEM")]
    key: PathBuf,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let mut proposal = read(&self.file)?;
        let key = OwnKey::from_pem(&folder::read(&self.key)?);
        let key = key.with_context(|| format!("cannot use {}", self.key.display()))?;
        let (cert, file) = (self.cert.display(), self.file.display());
        let mismatch = format!("{} is not the key of {cert}", self.key.display());
        let is_own = folder::key_in_certificate(&self.cert)? == key.fingerprint();
        ensure!(is_own, Refusal::new(Code::BadSettings, mismatch));

        // Signatures on the file as it was before an edit are worth nothing, and are dropped.
        let (statement, mut signers) = (proposal.approval().statement, BTreeSet::new());
        proposal.signatures.push(key.sign(&statement));
        (proposal.signatures).retain(|one| {
            one.signer(&statement)
                .is_some_and(|key| signers.insert(key))
        });
        write(&self.file, &proposal)?;
        let (words, count) = (in_words(&proposal), signers.len());
        let text = format_args!("{words}\nYour signature is now in {file}, which has {count}.");
        out.print(
            &json!({"plan": proposal.plan, "words": words, "signers": signers}),
            text,
        )
    }
}

pub fn read(path: &Path) -> anyhow::Result<Proposal> {
    serde_json::from_slice(without_byte_order_mark(&folder::read(path)?)).map_err(|error| {
        let message = format!(
            "{} is not a plan that --plan saved: {error}",
            path.display()
        );
        Refusal::new(Code::NotApproved, message).into()
    })
}

pub fn write(path: &Path, proposal: &Proposal) -> anyhow::Result<()> {
    folder::replace(path, serde_json::to_string_pretty(proposal)? + "\n")
}

/// Refuses to carry out anything but what `path` holds.
pub fn differs(path: &Path, approved: &Proposal) -> Refusal {
    let message = format!(
        "{} approves something other than this command asks for, so nothing was done. {}",
        path.display(),
        in_words(approved)
    );
    Refusal::new(Code::NotApproved, message)
}

/// All that a signature would allow. Names are quoted, since whoever wrote the file chose them.
pub fn in_words(proposal: &Proposal) -> String {
    let mut lines = vec![format!(
        "Under identity {}, at version {} of the directory:",
        proposal.identity, proposal.version
    )];
    match &proposal.plan {
        Plan::Changes(changes) => lines.extend(changes.iter().map(describe)),
        Plan::Recovery(plan) => {
            lines.push("end that identity, and give the next one's key to these replicas".into());
            lines.extend(
                plan.onto
                    .iter()
                    .map(|one| format!("  {}", node(&one.into()))),
            );
            let intact = "go ahead on a bare majority of disks, none of them restored or damaged";
            lines.extend(plan.disks_intact.then(|| intact.into()));
            lines.extend(
                (plan.accept_loss_after)
                    .map(|after| format!("ACCEPT THE LOSS of everything after seqno {after}")),
            );
        }
    }
    lines.join("\n  ")
}

fn node(Member { name, url, key }: &Member) -> String {
    format!("{name:?} at {url:?}, with the key {key}")
}

fn describe(change: &Change) -> String {
    match change {
        Change::AddBank { name, key } => format!("let the key {key} pay as the bank {name:?}"),
        Change::RevokeKey { key } => format!("revoke the key {key}"),
        Change::AddOperator { key } => format!("make the key {key} an operator's"),
        Change::AddAuditor { key } => format!("let the key {key} read everything"),
        Change::AddReplica(member) => {
            format!("give the service's key to the replica {}", node(member))
        }
        Change::RemoveReplica { name } => format!("remove the replica {name:?}"),
        Change::AddMirror(member) => format!("admit the mirror {}", node(member)),
        Change::RemoveMirror { name } => format!("revoke the mirror {name:?}"),
        Change::AddSpare(member) => format!("give the whole ledger to the spare {}", node(member)),
        Change::RemoveSpare { name } => format!("remove the spare {name:?}"),
        Change::Site { name, site } => format!("count {name:?} as standing in the site {site:?}"),
        Change::SitesNeeded(needed) => {
            format!("acknowledge a payment once {needed} site(s) have it")
        }
        Change::BanksFollow(which) => format!("have banks follow {which} recoveries by themselves"),
        Change::OperatorsNeeded(needed) => {
            format!("from then on, need {needed} operators' approval")
        }
        other => format!("make the change {other:?}"),
    }
}
