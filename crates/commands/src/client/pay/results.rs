//! What became of each row, and the file of those that were rejected.

use std::path::Path;

use anyhow::{Context, ensure};
use kedge_client::Payment;
use kedge_client::wire::files::{self, Readers};
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_trust::Code;
use serde::Serialize;
use serde_json::json;

use crate::client::rows::{Row, csv_writer, is_json};
use crate::client::table::{layout, word};
use crate::output::{Output, Refusal};

pub(super) struct Results<'a> {
    pub(super) channel: &'a str,
    /// The number of the first request.
    pub(super) first: u64,
    pub(super) payments: &'a [Payment],
    /// Each payment's line, if they came from a file.
    pub(super) lines: Option<&'a [usize]>,
    /// How many an earlier run sent. The answers are for those after them.
    pub(super) sent_before: usize,
    pub(super) answers: Vec<PaymentResult>,
}

#[derive(Serialize)]
struct Listed<'a> {
    #[serde(flatten)]
    answer: &'a PaymentResult,
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<usize>,
    reference: &'a str,
}

/// Fails, before anything is paid, unless the rejected rows can be saved at `path`.
pub(super) fn check_path(path: &Path, paid: Option<&Path>) -> anyhow::Result<()> {
    let found = path.canonicalize().ok();
    ensure!(
        !path.is_dir()
            && (found.is_none() || found != paid.and_then(|paid| paid.canonicalize().ok())),
        "--rejected would replace {}; name a new file",
        path.display()
    );
    files::check_writable(path).with_context(|| format!("cannot write {}", path.display()))
}

impl Results<'_> {
    /// `sent` says whether every request was answered.
    pub(super) fn report(
        &self,
        sent: anyhow::Result<()>,
        save_in: Option<&Path>,
        out: Output,
    ) -> anyhow::Result<()> {
        let answered = || (self.sent_before..).zip(&self.answers);
        let rejected = answered().filter(|(_, answer)| answer.status == PaymentStatus::Rejected);
        let rejected = Vec::from_iter(rejected.map(|(index, _)| &self.payments[index]));
        let saved = match save_in.filter(|_| !self.answers.is_empty()) {
            None => "--rejected FILE saves them".into(),
            // The payments are made, so their results are shown whatever becomes of the file.
            Some(path) => match save(path, &rejected) {
                Ok(()) => format!("they are in {}, to correct and pay", path.display()),
                Err(why) => format!("they could not be saved in {}: {why}", path.display()),
            },
        };
        let (count, of) = (rejected.len(), self.answers.len());
        let summary =
            format!("{count} of {of} payments were rejected, and moved no money; {saved}");
        if sent.is_err() && count > 0 {
            out.say(format_args!("So far {summary}."));
        }
        sent?;
        let listed = Vec::from_iter(answered().map(|(index, answer)| Listed {
            answer,
            line: self.lines.map(|lines| lines[index]),
            reference: &self.payments[index].reference,
        }));
        let cells = listed.iter().map(
            |Listed {
                 answer,
                 line,
                 reference,
             }| {
                [
                    word(answer.seqno),
                    word(answer.status),
                    word(answer.reason),
                    word(line),
                    word(reference),
                ]
            },
        );
        let text = layout(["seqno", "status", "reason", "line", "reference"], cells);
        let mut report =
            json!({"channel": self.channel, "sequence": self.first, "results": listed});
        if self.sent_before > 0 {
            report["sent_before"] = self.sent_before.into();
        }
        if count == 0 {
            return out.print(&report, text);
        }
        let error = Refusal::new(Code::PaymentRejected, summary);
        out.print_failing(
            &report,
            format!("{text}\nerror ({}): {error}", error.code),
            error,
        )
    }
}

/// Writes even an empty list, so that the rows of an earlier run are not paid by mistake.
fn save(path: &Path, payments: &[&Payment]) -> anyhow::Result<()> {
    let bytes = if is_json(path) {
        serde_json::to_vec_pretty(payments)?
    } else {
        let mut file = csv_writer(Vec::new())?;
        file.write_record(Payment::COLUMNS.iter().map(|(name, _)| name))?;
        for each in payments {
            let amount = each.amount.to_string();
            file.write_record([
                &each.from,
                &each.to,
                &amount,
                &each.currency,
                &each.reference,
            ])?;
        }
        file.into_inner()?
    };
    Ok(files::replace(path, &bytes, Readers::Owner)?)
}
