//! What became of each row, what to do next, and the file of the rows that were rejected.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use kedge_client::wire::files::{self, Readers};
use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Error, Payment};
use kedge_trust::{Code, Seqno, Time};
use serde::Serialize;
use serde_json::{Value, json};

use super::plan::Equals;
use crate::client::rows::payments_file;
use crate::client::table::{layout, word};
use crate::output::{Output, Refusal};

const SEQNOS_NAMED: usize = 10;

#[derive(Default)]
pub(super) struct Results<'a> {
    pub(super) payments: &'a [Payment],
    /// Each payment's line, if they came from a file.
    pub(super) lines: Option<&'a [usize]>,
    /// The channel, and the number for `--sequence`.
    pub(super) request: Option<(String, u64)>,
    /// For the first payments, whichever run sent them.
    pub(super) answers: Vec<PaymentResult>,
    /// How many of those an earlier run sent, if it left any to this one.
    pub(super) sent_before: usize,
    /// Whether this run or an earlier one may have applied more than those.
    pub(super) in_doubt: bool,
    /// The rows that equal other payments, which settled after their run began.
    pub(super) settled_since: Equals,
    /// Whether an earlier run has the same number as the one that gave the answers.
    pub(super) is_ambiguous: bool,
    /// A new file is compared with the payments from this time on.
    pub(super) lately: Time,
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
        let rejections = self.save_rejected(save_in);
        let mut fields = json!({});
        let refusal = match (sent, rejections) {
            (Ok(()), rejections) => rejections.map(|it| Refusal::new(Code::PaymentRejected, it)),
            (Err(error), rejections) => {
                let mut refusal = self.explain(error, &mut fields)?;
                let rejections = rejections.map(|it| format!(". So far {it}"));
                refusal.message.extend(rejections);
                Some(refusal)
            }
        };
        let listed = Vec::from_iter(self.answers.iter().enumerate().map(|(at, answer)| Listed {
            answer,
            line: self.lines.map(|lines| lines[at]),
            reference: &self.payments[at].reference,
        }));
        let cells = listed.iter().map(|each| {
            [
                word(each.answer.seqno),
                word(each.answer.status),
                word(each.answer.reason),
                word(each.line),
                word(each.reference),
            ]
        });
        let text = layout(["seqno", "status", "reason", "line", "reference"], cells);
        let mut report = json!({});
        if let Some((channel, number)) = &self.request {
            report = json!({"channel": channel, "sequence": number, "results": listed});
        }
        if self.sent_before > 0 {
            report["sent_before"] = self.sent_before.into();
        }
        let printed = match refusal {
            None => out.print(&report, text),
            Some(refusal) if listed.is_empty() && !out.is_json() => bail!(refusal),
            Some(Refusal { code, message }) => {
                let text = format!("{text}\nerror ({code}): {message}");
                (fields["code"], fields["message"]) = (json!(code), json!(message));
                out.print_failing(&report, text, fields)
            }
        };
        // The command fails, and whoever takes that for "not paid" pays again.
        if let (Err(error), Some((_, number))) = (&printed, &self.request)
            && error.is::<io::Error>()
        {
            out.say(format_args!(
                "Money may have moved, but the results cannot be printed. To see them, run the \
                 same command with --sequence {number}, which cannot pay twice."
            ));
        }
        printed
    }

    /// Says what a failure means for these payments, which the client cannot know. Its own words are
    /// for one call: "nothing was applied" after 8,192 rows have settled, or "send it again" to a
    /// clerk who then pays under a new number.
    fn explain(&self, error: anyhow::Error, fields: &mut Value) -> anyhow::Result<Refusal> {
        let error = match error.downcast::<Error>() {
            Ok(error) => error,
            Err(other) => return other.downcast(),
        };
        let is_untouched = !self.in_doubt && self.answers.is_empty();
        let (code, cause) = match (error.code(), error) {
            (_, Error::Unavailable { last } | Error::OutcomeUnknown { last }) => match is_untouched
            {
                true => (Code::Unavailable, last),
                false => (Code::OutcomeUnknown, last),
            },
            (code, Error::Halted(mut halted)) => {
                halted.in_doubt = false;
                (code, halted.to_string())
            }
            (code, Error::Refused { problem, .. }) => {
                *fields = json!(problem);
                (code, problem.message)
            }
            (code, other) => (code, other.to_string()),
        };
        fields["in_doubt"] = self.in_doubt.into();
        let advice = match (&self.request, self.answers.len()) {
            _ if is_untouched => "Nothing was paid".into(),
            (None, _) => "This run paid nothing, and could not learn whether an earlier one did. \
                Run the same command later"
                .into(),
            (Some((_, number)), known) => format!(
                "The outcome is unknown{}. To finish, run the same command with --sequence \
                 {number}, which cannot pay twice",
                match known {
                    0 => String::new(),
                    _ => format!(" after the first {known} payments"),
                }
            ),
        };
        Ok(Refusal::new(code, format!("{cause}. {advice}")))
    }

    /// Names every line. One that is left out stays in the file, and after five days nothing refuses it.
    pub(super) fn name(&self, rows: &[(usize, Seqno)]) -> String {
        let line = |row: &(usize, Seqno)| self.lines.unwrap_or_default()[row.0];
        let (first, rest) = rows.split_at(rows.len().min(SEQNOS_NAMED));
        let first = (first.iter()).map(|row| format!("line {} as seqno {}", line(row), row.1));
        let spans = rest.chunk_by(|one, next| one.0 + 1 == next.0);
        let rest = spans.map(|span| match span {
            [from, .., to] => format!("lines {} to {}", line(from), line(to)),
            _ => format!("line {}", line(&span[0])),
        });
        let named = Vec::from_iter(first.chain(rest)).join(", ");
        match BTreeSet::from_iter(rows.iter().map(|row| row.1)).len() == rows.len() {
            true => named,
            false => format!(
                "{named}; some of these rows equal each other, and fewer may have settled, so count \
                 those with `kedge transactions`"
            ),
        }
    }

    /// Why the rejected rows may be due no longer.
    ///
    /// A row is rejected, and paid some other way. A week later its file comes back, the row is saved
    /// "to correct and pay", and is paid again. Yet an equal payment may be another week's, so only
    /// the bank can tell, and every row is saved.
    fn doubt_of_rejected(&self) -> Option<String> {
        let is_rejected = |answer: &&PaymentResult| answer.status == PaymentStatus::Rejected;
        let paid = self.settled_since.iter().copied().filter(|(place, seqno)| {
            (self.answers.get(*place).filter(is_rejected)).is_some_and(|it| it.seqno < *seqno)
        });
        let paid = Vec::from_iter(paid);
        if !paid.is_empty() {
            let (count, lines) = (paid.len(), self.name(&paid));
            return Some(format!(
                "{count} of those, by their lines in --file, equal payments that have settled since \
                 ({lines})"
            ));
        }
        if self.is_ambiguous {
            return Some("the earlier run with that number may have paid them".into());
        }
        let time = self.answers.iter().find(is_rejected)?.time?;
        (time < self.lately)
            .then(|| format!("that was at {time}, and they may have been paid since"))
    }

    /// Saves even an empty list, so that the rows of an earlier file are not paid by mistake. Says
    /// what was rejected, if anything was.
    fn save_rejected(&self, path: Option<&Path>) -> Option<String> {
        let rows = self.payments.iter().zip(&self.answers);
        let rejected = rows.filter(|(_, answer)| answer.status == PaymentStatus::Rejected);
        let rejected = Vec::from_iter(rejected.map(|(row, _)| row.clone()));
        let save = |path| {
            let bytes = payments_file(path, &rejected)?;
            anyhow::Ok(files::replace(path, &bytes, Readers::Owner)?)
        };
        let doubt = self.doubt_of_rejected();
        let mut saved = match path.filter(|_| !self.answers.is_empty()) {
            None => "--rejected FILE saves them".into(),
            // The payments are made, so their results are shown whatever becomes of the file.
            Some(path) => match save(path) {
                Ok(()) if doubt.is_some() => format!("they are in {}", path.display()),
                Ok(()) => format!("they are in {}, to correct and pay", path.display()),
                Err(why) => format!("they could not be saved in {}: {why}", path.display()),
            },
        };
        saved.extend(doubt.map(|it| format!(". But {it}. Pay only those that are still due")));
        let (count, of) = (rejected.len(), self.answers.len());
        (count > 0)
            .then(|| format!("{count} of {of} payments were rejected, and moved no money; {saved}"))
    }
}
