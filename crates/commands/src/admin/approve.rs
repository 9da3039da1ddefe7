//! `kedge approve`, and the file in which a plan passes from one operator to the next.

pub(crate) mod custody;
mod memory;
mod words;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use kedge_books::{Principal, Proposal};
use kedge_restore::Warning;
use kedge_rules::consent::Consent;
use kedge_trust::{Code, Fingerprint, Signature, without_byte_order_mark};
use serde::Serialize;
use serde_json::{Map, Value, from_value, json};

use super::folder;
use crate::output::{Output, Refusal};

/// What each change of a plan replaces, by its place, or what a recovery's dry run found. Notes are not
/// signed.
pub type Notes = BTreeMap<usize, String>;

#[derive(Clone, Serialize)]
pub struct PlanFile {
    #[serde(flatten)]
    pub proposal: Proposal,
    #[serde(skip_serializing_if = "Notes::is_empty")]
    pub notes: Notes,
}

impl From<Proposal> for PlanFile {
    fn from(proposal: Proposal) -> Self {
        let notes = Notes::new();
        Self { proposal, notes }
    }
}

impl PlanFile {
    /// A flattened field would take unknown ones in silence.
    fn parse(json: &[u8]) -> serde_json::Result<Self> {
        let mut fields: Map<String, Value> = serde_json::from_slice(without_byte_order_mark(json))?;
        let notes = fields.remove("notes").map(from_value).transpose()?;
        Ok(Self {
            proposal: from_value(fields.into())?,
            notes: notes.unwrap_or_default(),
        })
    }
}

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
    #[command(flatten)]
    custody: custody::Custody,
    /// The list of what your key has signed [default: KEY.signed, or for a token a file in
    /// ~/.local/state/kedge]
    #[arg(long, value_name = "FILE")]
    signed: Option<PathBuf>,
    /// Abandon this plan, which you approved: a change of sites for a recovery, or the reverse
    #[arg(long, value_name = "FINGERPRINT")]
    supersede: Vec<Fingerprint>,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let mut plan = read(&self.file)?;
        let said = match &self.cert {
            Some(cert) if !self.show => {
                self.sign(&mut plan.proposal, cert)?;
                write(&self.file, &plan)?;
                "Your signature is now in"
            }
            _ => "Nothing was signed in",
        };
        let (words, proposal) = (plan.in_words(), plan.proposal);
        let signers = proposal.approval().signers();
        let (file, count) = (self.file.display(), signers.len());
        out.print(
            &json!({"plan": proposal.plan, "hash": proposal.plan.hash(), "words": words, "signers": signers}),
            format_args!("{words}\n{said} {file}, which has {count} signature(s)."),
        )
    }

    fn sign(&self, proposal: &mut Proposal, cert: &Path) -> anyhow::Result<()> {
        let key = folder::key_in_certificate(cert)?;
        check_is_operator(proposal, &key, cert)?;
        // First, so that a mistyped PIN is not remembered as an approval. The signature leaves this
        // process only once it is remembered.
        let signature = self.custody.sign(cert, &proposal.approval().statement)?;
        let signed = match &self.signed {
            Some(path) => path.clone(),
            None => self.custody.memory(key)?,
        };
        let abandoned = BTreeSet::from_iter(self.supersede.iter().copied());
        memory::remember(&signed, Consent::to(proposal), &abandoned)?;
        add_signatures(proposal, [signature]);
        Ok(())
    }
}

/// Signatures on the file as it was before an edit are worth nothing, and are dropped.
fn add_signatures(proposal: &mut Proposal, more: impl IntoIterator<Item = Signature>) {
    let (statement, mut signers) = (proposal.approval().statement, BTreeSet::new());
    proposal.signatures.extend(more);
    (proposal.signatures).retain(|one| {
        one.signer(&statement)
            .is_some_and(|key| signers.insert(key))
    });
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

pub fn read(path: &Path) -> anyhow::Result<PlanFile> {
    PlanFile::parse(&folder::read(path)?).map_err(|error| {
        let message = format!(
            "{} is not a plan that --plan saved: {error}",
            path.display()
        );
        Refusal::new(Code::NotApproved, message).into()
    })
}

/// The plan of which `paths` hold copies, with the signatures of all; and the first path.
pub fn read_copies(paths: &[PathBuf]) -> anyhow::Result<Option<(&Path, PlanFile)>> {
    let Some((first, others)) = paths.split_first() else {
        return Ok(None);
    };
    let mut file = read(first)?;
    for path in others {
        let copy = read(path)?.proposal;
        let message = format!(
            "{} and {} hold different plans, so their signatures do not add up",
            first.display(),
            path.display()
        );
        let is_same = copy.approval().statement == file.proposal.approval().statement;
        ensure!(is_same, Refusal::new(Code::NotApproved, message));
        add_signatures(&mut file.proposal, copy.signatures);
    }
    Ok(Some((first, file)))
}

fn write(path: &Path, file: &PlanFile) -> anyhow::Result<()> {
    folder::replace(path, serde_json::to_string_pretty(file)? + "\n")
}

/// Saves a new plan. Signatures that `path` has on the same plan stay, and a different plan that has
/// any is moved aside, with a warning.
pub fn save(path: &Path, mut file: PlanFile) -> anyhow::Result<Option<Warning>> {
    let mut warning = None;
    if let Some(signed) = read(path)
        .ok()
        .filter(|old| !old.proposal.signatures.is_empty())
    {
        if signed.proposal.approval().statement == file.proposal.approval().statement {
            file.proposal = signed.proposal;
        } else {
            let aside = path.with_extension(format!("{:.8}.json", signed.proposal.plan.hash()));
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
    write(path, &file).map(|()| warning)
}

/// Refuses to carry out anything but what `path` holds.
pub fn differs(path: &Path, approved: &Proposal) -> Refusal {
    let message = format!(
        "{} approves something other than this command asks for, so nothing was done. {}",
        path.display(),
        PlanFile::from(approved.clone()).in_words()
    );
    Refusal::new(Code::NotApproved, message)
}
