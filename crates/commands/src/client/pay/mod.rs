//! `kedge pay`: one payment, or a file of any length, exactly once.
//!
//! Every row has an [id](ids), and the service makes one payment for each id. So any desk can finish
//! what another began.

mod duplicates;
mod equals;
mod ids;
mod packed;
mod report;
mod send;
mod sent;
mod terms;
pub(super) mod tries;

use std::path::PathBuf;

use kedge_client::wire::{PaymentResult, PaymentStatus};
use kedge_client::{Payment, StandIn, new_id};

use self::packed::Packed;
use self::report::Rejects;
use self::send::Job;
use self::sent::Sent;
use self::terms::Terms;
pub(super) use self::terms::hold_millis;
use self::tries::Try;
use super::connection::Connection;
use super::messages;
use super::rows::{self, minor_units};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Pay {
    /// The payer's account
    #[arg(long, required_unless_present = "file", requires_all = ["to", "amount", "currency"])]
    from: Option<String>,
    /// The payee's account
    #[arg(long)]
    to: Option<String>,
    /// In minor units: 1250 is EUR 12.50
    #[arg(long, value_parser = minor_units)]
    amount: Option<u64>,
    #[arg(long)]
    currency: Option<String>,
    /// Free text
    #[arg(long, default_value = "")]
    reference: String,
    /// The payment's name, of 1 to 64 bytes. An id pays once [default: a new UUID, printed first]
    #[arg(long)]
    id: Option<Try>,
    /// CSV with the header id,from,to,amount,currency,reference, or a .json array of the same. A row
    /// with no id gets one from its values
    #[arg(long, conflicts_with_all = ["from", "to", "amount", "currency", "reference", "id"])]
    file: Option<PathBuf>,
    /// Read --file as an ISO 20022 message, with this file of agents, as `kedge gateway` does
    #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "batch", "rejected"])]
    agents: Option<PathBuf>,
    /// A name, such as wages-2027-03, that tells rows with no id from equal ones of other batches
    #[arg(long, value_name = "NAME", conflicts_with = "from")]
    batch: Option<String>,
    /// Pay the rest of a file of which some rows have been sent, and report them all
    #[arg(long, conflicts_with = "from")]
    resume: bool,
    /// Save the payments that were rejected, as a file to correct and pay
    #[arg(long, value_name = "FILE")]
    rejected: Option<PathBuf>,
    /// Make all of a file's payments or none. It holds at most 8,192
    #[arg(long, conflicts_with = "from")]
    atomic: bool,
    #[command(flatten)]
    terms: Terms,
    #[arg(long, hide = true, num_args = 0, default_missing_value = "", value_parser = gone(AGAIN))]
    again: Option<String>,
    #[arg(long, hide = true, value_parser = gone(CHANNEL))]
    channel: Option<String>,
    #[arg(long, hide = true, value_parser = gone(SEQUENCE))]
    sequence: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

const AGAIN: &str = "To pay a file once more, give it a new name with --batch NAME";
const CHANNEL: &str =
    "Payments need no channel. Name one with --id ID, or a file's with a column id";
const SEQUENCE: &str = "Repeat a payment with --id ID, and finish a file with --resume. If an earlier \
    release printed this number for a single payment, or for a run of --again, finish that with \
    that release";

fn gone(instead: &'static str) -> impl Fn(&str) -> Result<String, String> + Clone {
    move |_| {
        Err(format!(
            "this flag is gone, and nothing was paid. {instead}"
        ))
    }
}

/// A payment, and what is known of it.
struct Row {
    payment: Packed,
    /// The try that was asked for.
    asked: Try,
    /// The one that has the result, or else the one to send.
    tried: Try,
    /// Where its file has it.
    line: Option<usize>,
    source: IdSource,
    result: Option<PaymentResult>,
    /// The number of the last try that this run sent, unless it was refused, and who sent it first.
    sending: Option<(u32, Sent)>,
    /// Whether later tries have been looked for since it got its result.
    is_followed: bool,
    /// Whether the result is an earlier try's, which is held or has settled with other values.
    is_overtaken: bool,
    /// Whether it may have been paid under another id or none, for all that a search has shown.
    is_unsearched: bool,
    /// The group in which it was last rejected, if it is to be tried again.
    rejected_in: Option<send::Group>,
}

#[derive(Clone, Copy, PartialEq)]
enum IdSource {
    /// The caller's word that equal ids are one payment.
    Given,
    /// From the row's values, so next week's equal row has it too.
    Derived,
    /// Made just now, so nobody else has sent it.
    New,
}

impl Row {
    fn new(payment: Payment, asked: Try, source: IdSource, line: Option<usize>) -> Self {
        Self {
            payment: Packed::new(payment),
            asked,
            tried: asked,
            line,
            source,
            result: None,
            sending: None,
            is_followed: false,
            is_overtaken: false,
            is_unsearched: false,
            rejected_in: None,
        }
    }

    /// Whether the try to send comes before the one that was asked for.
    fn needs_stand_in(&self) -> bool {
        self.result.is_none() && self.tried < self.asked
    }

    fn as_sent(&self) -> Payment {
        let passed = self.needs_stand_in().then(StandIn::not_after);
        let payment = self.payment.unpack();
        Payment {
            id: Some(self.tried.id()),
            not_after: passed.or(payment.not_after),
            ..payment
        }
    }

    fn is(&self, status: PaymentStatus) -> bool {
        self.result.is_some_and(|it| it.status == status)
    }

    /// Whether its result may be that of an equal payment, and this one still be due.
    fn may_be_anothers(&self) -> bool {
        self.source == IdSource::Derived && self.result.is_some() && self.sent() == Sent::Before
    }

    /// Who sent the try that has the result.
    fn sent(&self) -> Sent {
        match (self.sending, self.result) {
            (Some((tried, sent)), _) if tried == self.tried.number => sent,
            (_, Some(result)) if result.repeated => Sent::Before,
            _ => Sent::Now,
        }
    }

    fn note_earlier(&mut self, mut result: PaymentResult) {
        result.repeated = true;
        self.set_result(result);
    }

    fn set_result(&mut self, result: PaymentResult) {
        (self.result, self.is_followed) = (Some(result), false);
    }
}

impl Pay {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let batch = self.batch.as_deref().unwrap_or_default();
        let mut rows = match (&self.file, &self.agents) {
            (Some(file), Some(agents)) => {
                let agents = messages::agents(agents)?;
                let orders = messages::orders(file, &agents, &self.connection).await?;
                orders.into_iter().map(ids::namer(batch)).collect()
            }
            (Some(file), None) => rows::read_into(file, ids::namer(batch))?,
            (None, _) => vec![self.typed()],
        };
        ids::check_distinct(&rows)?;
        self.terms.add_to(&mut rows, self.agents.is_some())?;
        if let Some(rejected) = &self.rejected {
            report::check_path(rejected, self.file.as_deref())?;
        }
        let client = self.connection.client()?.trusting_no_mirror();
        let mut job = Job {
            client,
            rows,
            is_atomic: self.atomic,
            is_message: self.agents.is_some(),
            retries_group: false,
            has_cancelled_row: false,
            may_resume: self.resume,
            out,
        };
        if job.rows[0].source == IdSource::New {
            out.say(format_args!("This payment's id is {}.", job.rows[0].asked));
        }
        let paid = job.pay(!batch.is_empty(), self.resume).await;
        job.drop_unfollowed();
        let rejects = match (&self.rejected, &self.agents) {
            (Some(path), _) => Rejects::SavedIn(path),
            (None, Some(_)) => Rejects::InMessage,
            (None, None) => Rejects::Unsaved,
        };
        report::print(&job, paid, rejects)
    }

    fn typed(&self) -> Row {
        let payment = Payment {
            from: self.from.clone().unwrap_or_default(),
            to: self.to.clone().unwrap_or_default(),
            amount: self.amount.unwrap_or_default(),
            currency: self.currency.clone().unwrap_or_default(),
            reference: self.reference.clone(),
            ..Payment::default()
        };
        match self.id {
            Some(id) => Row::new(payment, id, IdSource::Given, None),
            None => Row::new(payment, new_id().into(), IdSource::New, None),
        }
    }
}
