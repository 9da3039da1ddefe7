//! `kedge verify`: what one snapshot, receipt or day's report proves under an anchor, with no ledger at hand.

use std::path::{Path, PathBuf};

use anyhow::Context;
use kedge_books::{ClosedDay, Transaction, item_of};
use kedge_client::wire::{ProvenDay, from_json};
use kedge_restore::{Candidate, Loss, verify_receipt};
use kedge_store::snapshot::SnapshotFile;
use kedge_trust::{Anchor, Chain, Code, Error, Fingerprint, Receipt, Sidecar};
use serde_json::json;

use crate::admin::folder::{anchor_in, read_at_most};
use crate::client::day;
use crate::output::{Output, Refusal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The service's newest certificate
    #[arg(long, value_name = "PEM")]
    identity: PathBuf,
    /// The chain for a receipt that an earlier identity signed; a snapshot's is found beside it
    #[arg(long, value_name = "FILE")]
    chain: Option<PathBuf>,
    /// A snapshot, a receipt, or a report from `kedge day report --out`
    file: PathBuf,
}

impl Arguments {
    pub fn run(self, out: Output) -> anyhow::Result<()> {
        let anchor = anchor_in(&self.identity)?;
        let read_chain =
            |path| read_at_most(path, Sidecar::MAX_LEN).map(|bytes| Sidecar::from_bytes(&bytes));
        let chain = self.chain.as_deref().map(read_chain).transpose()?;
        let bytes = read_at_most(&self.file, Receipt::MAX_LEN)?;
        let is_named_snapshot = self
            .file
            .extension()
            .is_some_and(|ending| ending == "snapshot");
        if SnapshotFile::is_one(&bytes) || is_named_snapshot {
            return snapshot(&self.file, &anchor, chain, out);
        }
        let does_not_verify = || format!("{} does not verify", self.file.display());
        if bytes.starts_with(b"{") {
            return closing(&self.file, &anchor, out).with_context(does_not_verify);
        }
        let receipt = Receipt::from_bytes(&bytes).with_context(does_not_verify)?;
        let losses = losses_since(&receipt, &anchor, chain.as_ref());
        let proven =
            verify_receipt(&receipt, &anchor, chain.clone()).with_context(does_not_verify)?;
        let sidecar = chain.and_then(Result::ok);
        let signed_by =
            author_in(&receipt, &anchor, sidecar.as_ref()).with_context(does_not_verify)?;
        let transaction = Transaction {
            signed_by,
            ..Transaction::decode(proven.bytes())?
        };
        let author = match signed_by {
            Some(key) => format!("Its author signed it, with the key {key}."),
            None => "The receipt shows no author's signature.".into(),
        };
        let text = format!(
            "Verified: transaction {} is committed in ledger {} of identity {}.\n{author}\n{}",
            proven.seqno(),
            proven.ledger(),
            anchor.fingerprint(),
            serde_json::to_string_pretty(&transaction)?
        );
        let proved = json!({
            "verified": true,
            "kind": "receipt",
            "identity": anchor.fingerprint(),
            "ledger": proven.ledger(),
            "seqno": proven.seqno(),
            "epoch": receipt.epoch(),
            "signer": receipt.signer().fingerprint(),
            "signed_by": signed_by,
            "transaction": transaction,
            "losses": losses,
        });
        out.print(&proved, with_losses(text, &losses))
    }
}

/// The key that signed the receipt's transaction, if the receipt has its signature.
pub fn author_in(
    receipt: &Receipt,
    anchor: &Anchor,
    sidecar: Option<&Sidecar>,
) -> Result<Option<Fingerprint>, Error> {
    let Some(authorship) = receipt.authorship() else {
        return Ok(None);
    };
    let authored = receipt.verify_author((anchor, sidecar), authorship, item_of)?;
    let unsigned = |fault| format!("it does not show who signed its transaction: {fault}");
    let authored = authored.map_err(|fault| Error::ReceiptInvalid(unsigned(fault)))?;
    Ok(Some(authored.author()))
}

fn closing(path: &Path, anchor: &Anchor, out: Output) -> anyhow::Result<()> {
    /// A `Value` has no room for totals of 128 bits.
    #[derive(serde::Serialize)]
    struct Proved<'a> {
        verified: bool,
        kind: &'a str,
        identity: Fingerprint,
        closing: &'a ClosedDay,
    }
    let file = from_json::<ProvenDay>(&read_at_most(path, ProvenDay::MAX_LEN)?);
    let file = file.map_err(|why| Error::ReceiptInvalid(why.to_string()))?;
    let (identity, date) = (anchor.fingerprint(), file.closing.date);
    let closing = &file.verify(anchor).map_err(|error| match error {
        Error::ChainMissing { signer, .. } => Refusal::new(
            error.code(),
            format!(
                "it is signed by identity {signer}, and not by {identity}. After a recovery, save it \
                 again with `kedge day report {date} --out FILE`"
            ),
        ),
        error => Refusal::new(error.code(), error.to_string()),
    })?;
    let text = format!(
        "Verified: the ledger of identity {identity} has this closing, with no other position of these banks.\n{}",
        day::table(closing)
    );
    let (verified, kind) = (true, "day");
    out.print(
        &Proved {
            verified,
            kind,
            identity,
            closing,
        },
        text,
    )
}

fn snapshot(
    path: &Path,
    anchor: &Anchor,
    chain: Option<kedge_trust::Result<Sidecar>>,
    out: Output,
) -> anyhow::Result<()> {
    let candidate = Candidate::at(path);
    let chain = chain.or_else(|| candidate.sidecar());
    let verdict = candidate.verify(anchor, chain.clone());
    let (receipt, evidence, state) = verdict.map_err(|rejected| {
        let verdict = match rejected.code {
            Code::CopyUnreadable => "could not be read",
            _ => "does not verify",
        };
        let message = format!("{} {verdict}: {}", rejected.file, rejected.message);
        Refusal::new(rejected.code, message)
    })?;
    let losses = losses_since(&receipt, anchor, chain.as_ref());
    let text = format!(
        "Verified: this snapshot, made in epoch {}, is the state at seqno {} of ledger {} of identity {}.\n\
         It holds {} accounts and has the state digest {}.",
        receipt.epoch(),
        evidence.seqno,
        receipt.ledger(),
        anchor.fingerprint(),
        state.account_count(),
        evidence.state
    );
    let proved = json!({
        "verified": true,
        "kind": "snapshot",
        "identity": anchor.fingerprint(),
        "ledger": receipt.ledger(),
        "seqno": evidence.seqno,
        "epoch": receipt.epoch(),
        "signer": receipt.signer().fingerprint(),
        "state_digest": evidence.state,
        "accounts": state.account_count(),
        "losses": losses,
    });
    out.print(&proved, with_losses(text, &losses))
}

/// The losses that were accepted after the receipt's transaction, as far as its chain verifies.
fn losses_since(
    receipt: &Receipt,
    anchor: &Anchor,
    chain: Option<&kedge_trust::Result<Sidecar>>,
) -> Vec<Loss> {
    let links = chain
        .and_then(|chain| chain.as_ref().ok())
        .map_or(&[][..], |chain| &chain.links);
    let chain = Chain::walk_to_seqno(anchor, links, receipt.seqno());
    chain.as_ref().map(Loss::all_in).unwrap_or_default()
}

fn with_losses(text: String, losses: &[Loss]) -> String {
    let lines = losses.iter().map(|loss| format!("\n{loss}"));
    [text].into_iter().chain(lines).collect()
}
