//! What became of each row, what to do next, and the file of the rows that were rejected.

use std::io;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use kedge_client::Error;
use kedge_client::wire::files::{self, Readers};
use kedge_client::wire::{PaymentResult, PaymentStatus, Unread};
use kedge_trust::Code;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use super::send::{Job, Stop};
use super::sent::Sent;
use super::{IdSource, Row, tries};
use crate::admin::folder;
use crate::client::rows::{Order, payments_file};
use crate::client::table::{self, word};
use crate::output::Refusal;

/// The results list them all.
const LINES_NAMED: usize = 10;
const COLUMNS: [&str; 8] = [
    "seqno",
    "status",
    "reason",
    "sent",
    "time",
    "id",
    "line",
    "reference",
];

#[derive(Serialize)]
struct Report<'a> {
    results: Results<'a>,
    /// How many of those this run is known not to have paid.
    sent_before: usize,
}

/// Those of these rows. They are written one by one: a desk that ran out of memory only once it had
/// paid would get no results from any rerun either.
#[derive(Clone, Copy)]
struct Results<'a>(&'a [Row]);

impl<'a> Results<'a> {
    fn iter(self) -> impl Iterator<Item = Listed<'a>> + Clone {
        self.0.iter().filter_map(|row| {
            let (mut result, sent) = (row.result?, row.sent());
            result.repeated = sent == Sent::Before;
            Some(Listed {
                result,
                sent,
                line: row.line,
                reference: row.payment.reference(),
            })
        })
    }
}

impl Serialize for Results<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}

#[derive(Serialize)]
struct Listed<'a> {
    #[serde(flatten)]
    result: PaymentResult,
    #[serde(skip_serializing_if = "Sent::is_known")]
    sent: Sent,
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<usize>,
    reference: &'a str,
}

/// What becomes of the rows that were rejected.
#[derive(Clone, Copy)]
pub enum Rejects<'a> {
    SavedIn(&'a Path),
    Unsaved,
    /// They are an ISO 20022 message's, which cannot be saved as rows.
    InMessage,
}

/// Fails, before anything is paid, unless the rejected rows can be saved at `path`.
pub fn check_path(path: &Path, paid: Option<&Path>) -> anyhow::Result<()> {
    let found = path.canonicalize().ok();
    ensure!(
        !path.is_dir()
            && (found.is_none() || found != paid.and_then(|paid| paid.canonicalize().ok())),
        "--rejected would replace {}; name a new file",
        path.display()
    );
    files::check_writable(&folder::destination(path)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// How to finish this job, or learn what became of it.
///
/// April's wages equal March's, and their run fails before it has looked. A resumed one would take
/// March's payments for its own, and leave April's unpaid.
pub fn way_on(job: &Job) -> String {
    let how = match job.rows[0].line {
        Some(_) if job.may_resume => "with --resume".into(),
        Some(_) => "again".into(),
        None => format!("with --id {}", word(job.rows[0].asked)),
    };
    format!("run the same command {how} to finish; that cannot pay twice")
}

pub fn print(job: &Job, paid: Result<(), Stop>, rejects: Rejects) -> anyhow::Result<()> {
    let (rows, out) = (&job.rows, job.out);
    let mut fields = json!({});
    let stop = paid.err().map(|stop| explain(stop, job, &mut fields));
    let code = stop.as_ref().map_or(Code::PaymentRejected, |it| it.code);
    let problems = [
        stop.map(|it| it.message),
        save_rejected(job, rejects),
        not_to_retry(job),
        not_taken(rows),
    ];
    let message = Vec::from_iter(problems.into_iter().flatten()).join(". ");

    let results = Results(rows);
    let cells = |it: Listed| {
        [
            word(Some(it.result.seqno).filter(|seqno| seqno.0 > 0)),
            word(it.result.status),
            word(it.result.reason),
            word(it.sent),
            word(it.result.time),
            word(it.result.id),
            word(it.line),
            it.reference.into(),
        ]
    };
    let text = table::streamed(COLUMNS, results.iter().map(cells));
    let report = Report {
        sent_before: results.iter().filter(|it| it.result.repeated).count(),
        results,
    };
    let printed = if message.is_empty() {
        out.print(&report, text)
    } else if results.iter().next().is_none() && !out.is_json() {
        bail!(Refusal::new(code, message))
    } else {
        let text = format_args!("{text}\nerror ({code}): {message}");
        (fields["code"], fields["message"]) = (json!(code), json!(message));
        out.print_failing(&report, text, fields)
    };
    // The command fails, and whoever takes that for "not paid" pays again.
    if printed.as_ref().is_err_and(anyhow::Error::is::<io::Error>) {
        out.say(format_args!(
            "Money may have moved, but the results cannot be printed. So {}.",
            way_on(job)
        ));
    }
    printed
}

fn explain(stop: Stop, job: &Job, fields: &mut Value) -> Refusal {
    let rows = &job.rows;
    let sent = rows.iter().filter(|row| match stop {
        Stop::Overtaken => row.is_overtaken,
        _ => row.may_be_anothers(),
    });
    let times = sent.clone().filter_map(|row| row.result?.time);
    let when = match times.clone().min().zip(times.max()) {
        None => String::new(),
        Some((first, last)) if first == last => format!(", at {first}"),
        Some((first, last)) => format!(", between {first} and {last}"),
    };
    let lines = sent.clone().map(|row| format!("line {}", word(row.line)));
    let (count, lines) = (
        sent.count(),
        Vec::from_iter(lines.take(LINES_NAMED)).join(", "),
    );
    let more = if count > LINES_NAMED { " and more" } else { "" };
    let some = format!("{count} of these {} payments ({lines}{more})", rows.len());
    let message = match stop {
        Stop::Failed(error) => return failure(error, job, fields),
        Stop::Unread(Unread { first, last, .. }) => {
            let message = format!(
                "the service cannot read the seqnos from {first} to {last}, where a batch or an \
                 earlier release may have paid these rows, so nothing was paid now. Try again later. \
                 Only if you know that all are due, name them with --batch NAME"
            );
            return Refusal::new(Code::HistoryUnread, message);
        }
        Stop::TooLarge => {
            let message = "--atomic takes at most 8,192 rows and 16 MiB, so nothing was paid";
            return Refusal::new(Code::TooLarge, message);
        }
        Stop::Ungrouped => {
            let message = "some of these payments failed as part of a group, so they were not tried \
                 again. Give --atomic to send them together, or new ids to send them one by one";
            return Refusal::new(Code::BadRequest, message);
        }
        Stop::PartOfGroup(group) => {
            let message = format!(
                "some of these {} payments were rejected in a group of {}, so nothing was paid. Send \
                 the whole group, or give new ids to pay only these",
                rows.len(),
                group.size
            );
            return Refusal::new(Code::BadRequest, message);
        }
        Stop::Overtaken => format!(
            "{some} were not sent, because an earlier try of each is held, or has settled with other \
             values. That try is listed in the row's place. If it is held, run this again once it has \
             ended, and after a loss ask its decider to refuse it. If it has settled, see what it paid \
             with `kedge payment ID`, and put any difference right with a new payment or a return"
        ),
        Stop::Divided => "only the listed payments were sent before, so these cannot all go \
             together, and nothing was paid now. Take out those that are settled or held. If any \
             of the others is listed, give every row that is left a new id"
            .into(),
        Stop::SentBefore => format!(
            "{some} were sent before{when}, so nothing was paid now. They are listed with their \
             results. If those are the same payments, --resume pays the rest. Only if all are due \
             once more, give a new --batch NAME"
        ),
        Stop::SentInABatch => format!(
            "{some} were sent before{when}, some or all under a batch's name, so nothing was paid \
             now. They are listed with their results. To pay the rest, give that --batch and \
             --resume. Only if all are due once more, give a new --batch NAME"
        ),
        Stop::Unclear => format!(
            "{some} equal ones that were sent before{when}, some of them more often than this file \
             has them, and with no id. Nothing shows whether these rows are among those, so nothing \
             was paid now. Find in your statements which are still due, and pay only those, under a \
             new --batch NAME"
        ),
        Stop::SentMeanwhile => format!(
            "every row has now been sent once, but {some} had just arrived from elsewhere{when}. \
             They are listed as sent before. Only if another file has equal rows that are other \
             payments, pay those rows under a new --batch NAME"
        ),
    };
    Refusal::new(Code::AlreadySent, message)
}

/// Says what a failure means for these payments, which the client cannot know. Its own words are
/// for one call: "nothing was applied" after 8,192 rows have settled, or "send it again" to a clerk
/// who then pays under a new id.
fn failure(error: Error, job: &Job, fields: &mut Value) -> Refusal {
    let rows = &job.rows;
    let is_new = rows[0].source == IdSource::New;
    let error = if is_new { error } else { error.in_doubt() };
    let code = error.code();
    let (in_doubt, mut cause) = match error {
        Error::Unavailable { last } => (false, last),
        Error::OutcomeUnknown { last } => (true, last),
        Error::Halted(mut halted) => (std::mem::take(&mut halted.in_doubt), halted.to_string()),
        Error::Refused { problem, .. } => {
            *fields = json!(problem);
            (!is_new, problem.message)
        }
        other => (true, other.to_string()),
    };
    if code == Code::NotFound {
        cause += ". Until every replica is upgraded from 0.4.0, pay with that release";
    }
    fields["in_doubt"] = in_doubt.into();
    if rows[0].line.is_none() {
        fields["id"] = json!(rows[0].asked);
    }
    let advice = match in_doubt {
        true => format!(
            "Any outcome that is not listed is unknown, so {}",
            way_on(job)
        ),
        false => "Nothing was paid".into(),
    };
    Refusal::new(code, format!("{cause}. {advice}"))
}

/// Saves even an empty list, so that the rows of an earlier file are not paid by mistake. Says
/// what was rejected, if anything was.
fn save_rejected(job: &Job, rejects: Rejects) -> Option<String> {
    let (rows, is_part) = (&job.rows, is_rejected_in_part(job));
    let rejected = (rows.iter()).filter(|row| has_failed(row) && !row.is_unsearched && !is_part);
    let rejected = rejected.map(|row| Order {
        id: Some(row.tried.next()),
        payment: row.payment.unpack(),
    });
    let save = |path| {
        let bytes = payments_file(path, &rejected)?;
        anyhow::Ok(files::replace(
            &folder::destination(path)?,
            &bytes,
            Readers::Owner,
        )?)
    };
    // The payments are made, so their results are shown whatever becomes of the file.
    let saved = match rejects {
        Rejects::SavedIn(path) => match save(path) {
            Ok(()) => format!("they are in {}, to correct and pay", path.display()),
            Err(why) => format!("they could not be saved in {}: {why}", path.display()),
        },
        Rejects::Unsaved => "--rejected FILE saves them".into(),
        Rejects::InMessage => "to try again, send only those in a new message, with new ids".into(),
    };
    let (count, of) = (rejected.clone().count(), rows.len());
    let how = match rejected.clone().any(|it| it.payment.hold.is_some()) {
        true => "rejected, released or expired",
        false => "rejected",
    };
    (count > 0).then(|| format!("{count} of {of} payments were {how}, and moved no money; {saved}"))
}

/// Says why some rows that failed are not saved.
fn not_to_retry(job: &Job) -> Option<String> {
    let failed = job.rows.iter().filter(|row| has_failed(row));
    let (count, why) = match is_rejected_in_part(job) {
        true => (
            failed.count(),
            "are only a part of their group. To try all of it again, give every row a new id",
        ),
        false => (
            failed.filter(|row| row.is_unsearched).count(),
            "may have been paid since",
        ),
    };
    let of = job.rows.len();
    (count > 0).then(|| {
        format!("{count} of {of} payments were rejected, but are not saved, because they {why}")
    })
}

fn has_failed(row: &Row) -> bool {
    row.result.is_some_and(tries::has_failed)
}

/// A group is rejected, and one row is mended where it stands. Now only the others have a rejection,
/// and a file of those would be half of the group.
fn is_rejected_in_part(job: &Job) -> bool {
    let is_any_rejected = job.rows.iter().any(|row| row.is(PaymentStatus::Rejected));
    job.is_atomic && is_any_rejected && !job.rows.iter().all(has_failed)
}

fn not_taken(rows: &[Row]) -> Option<String> {
    let is_out = |row: &&Row| row.is(PaymentStatus::Refused) || row.is(PaymentStatus::Cancelled);
    let (count, of) = (rows.iter().filter(is_out).count(), rows.len());
    (count > 0).then(|| {
        format!(
            "{count} of {of} payments were turned away because of their ids. After id_conflict or \
             id_too_old, an earlier payment with that id may have settled, so check with `kedge \
             payment ID` or a statement before you pay it anew"
        )
    })
}
