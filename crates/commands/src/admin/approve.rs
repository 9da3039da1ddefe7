//! `kedge approve`, and the file in which a plan passes from one operator to the next.

mod memory;
mod words;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use kedge_books::{Principal, Proposal};
use kedge_restore::Warning;
use kedge_rules::consent::Consent;
use kedge_trust::{Code, Fingerprint, OwnKey, without_byte_order_mark};
use serde_json::json;

pub use self::words::in_words;
use super::folder;
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    /// A plan, as `--plan FILE` saved it
    file: PathBuf,
    /// Print the plan in words, and sign nothing
    #[arg(long)]
    show: bool,
    /// Your certificate as an operator
    #[arg(long, value_name = "PEM", required_unless_present = "show")]
    cert: Option<PathBuf>,
    /// Your private key
    #[arg(long, value_name = "PEM", required_unless_present = "show")]
    key: Option<PathBuf>,
    /// The list of what your key has signed [default: beside the key, as KEY.signed]
    #[arg(long, value_name = "FILE")]
    signed: Option<PathBuf>,
    /// Abandon this plan, which you approved: a change of sites for a recovery, or the reverse
    #[arg(long, value_name = "FINGERPRINT")]
    supersede: Vec<Fingerprint>,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let mut proposal = read(&self.file)?;
        let said = match (&self.cert, &self.key) {
            (Some(cert), Some(key)) if !self.show => {
                self.sign(&mut proposal, cert, key)?;
                "Your signature is now in"
            }
            _ => "Nothing was signed in",
        };
        let (words, signers) = (in_words(&proposal), proposal.approval().signers());
        let (file, count) = (self.file.display(), signers.len());
        out.print(
            &json!({"plan": proposal.plan, "hash": proposal.plan.hash(), "words": words, "signers": signers}),
            format_args!("{words}\n{said} {file}, which has {count} signature(s)."),
        )
    }

    fn sign(&self, proposal: &mut Proposal, cert: &Path, key_file: &Path) -> anyhow::Result<()> {
        let key = OwnKey::from_pem(&folder::read(key_file)?);
        let key = key.with_context(|| format!("cannot use {}", key_file.display()))?;
        let mismatch = format!(
            "{} is not the key of {}",
            key_file.display(),
            cert.display()
        );
        let is_own = folder::key_in_certificate(cert)? == key.fingerprint();
        ensure!(is_own, Refusal::new(Code::BadSettings, mismatch));
        check_is_operator(proposal, &key.fingerprint(), cert)?;
        let beside_the_key = key_file.canonicalize()?.with_added_extension("signed");
        let signed = self.signed.as_ref().unwrap_or(&beside_the_key);
        let abandoned = BTreeSet::from_iter(self.supersede.iter().copied());
        memory::remember(signed, Consent::to(proposal), &abandoned)?;

        // Signatures on the file as it was before an edit are worth nothing, and are dropped.
        let (statement, mut signers) = (proposal.approval().statement, BTreeSet::new());
        proposal.signatures.push(key.sign(&statement));
        (proposal.signatures).retain(|one| {
            one.signer(&statement)
                .is_some_and(|key| signers.insert(key))
        });
        write(&self.file, proposal)
    }
}

/// Only saves a wasted signature: the replicas count the operators for themselves.
fn check_is_operator(proposal: &Proposal, key: &Fingerprint, cert: &Path) -> Result<(), Refusal> {
    let knows_operators = (proposal.holders.values()).any(|holder| *holder == Principal::Operator);
    let whose = match proposal.holders.get(key) {
        Some(Principal::Operator) => return Ok(()),
        Some(holder) => format!("belongs to {holder}"),
        None if knows_operators => "is none of those that the plan lists as operators'".into(),
        None => return Ok(()),
    };
    let message = format!(
        "the key of {} {whose}, so its signature would not count; approve with an operator's key",
        cert.display()
    );
    Err(Refusal::new(Code::NotApproved, message))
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

/// Saves a new plan. Signatures that `path` has on the same plan stay, and a different plan that has
/// any is moved aside, with a warning.
pub fn save(path: &Path, mut proposal: Proposal) -> anyhow::Result<Option<Warning>> {
    let mut warning = None;
    if let Some(signed) = read(path).ok().filter(|old| !old.signatures.is_empty()) {
        if signed.approval().statement == proposal.approval().statement {
            proposal = signed;
        } else {
            let aside = path.with_extension(format!("{:.8}.json", signed.plan.hash()));
            write(&aside, &signed)?;
            let message = format!(
                "{} held another plan, which operators had signed; that is now {}. The new plan has \
                 no signatures",
                path.display(),
                aside.display()
            );
            warning = Some(Warning::new(Code::NotApproved, message));
        }
    }
    write(path, &proposal).map(|()| warning)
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
