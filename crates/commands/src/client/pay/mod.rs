//! `kedge pay`: one payment, or a file of any length, exactly once.
//!
//! A file has a channel of its own, named by the hash of its payments. So the ledger itself knows
//! whether the file was sent and how far it got, whichever machine asks, and forgets that only if
//! it loses the payments too. A file that was sorted or corrected since is known by its rows.

mod earlier;
mod results;

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, bail};
use kedge_books::limits::MAX_CHANNELS;
use kedge_client::wire::{MAX_BODY_BYTES, MAX_ITEMS, PaymentResult};
use kedge_client::{Client, Error, Payment};
use kedge_trust::{Code, Hash};
use serde_json::json;

use self::earlier::Earlier;
use self::results::Results;
use super::connection::Connection;
use super::rows::{self, Numbered, minor_units};
use crate::output::{Output, Refusal};

const DEFAULT_CHANNEL: &str = "command-line";
const OWN_CHANNEL: &str = "file-";
/// Files never take the last of a bank's channels, which its gateways may need.
const CHANNELS_FOR_FILES: usize = MAX_CHANNELS * 3 / 4;
/// Room in a request for all but its payments.
const ENVELOPE_BYTES: usize = 1024;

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
    /// CSV with the header from,to,amount,currency,reference, or a .json array of the same
    #[arg(long, conflicts_with_all = ["from", "to", "amount", "currency", "reference"])]
    file: Option<PathBuf>,
    /// Save the payments that were rejected, as a file to correct and pay
    #[arg(long, value_name = "FILE")]
    rejected: Option<PathBuf>,
    /// Pay a file once more, although it or some of its rows have been paid before
    #[arg(long, requires = "file", conflicts_with = "sequence")]
    again: bool,
    /// The bank's channel to use; give each machine its own [default: command-line, or for a file
    /// one of its own]
    #[arg(long)]
    channel: Option<String>,
    /// The request's number on the channel, to repeat one whose outcome is unknown [default: the next]
    #[arg(long)]
    sequence: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

/// Requests that go to one channel in order.
struct Sending<'a> {
    client: &'a Client,
    channel: String,
    requests: Vec<&'a [Payment]>,
    /// The number of the last request that the channel has taken.
    last: u64,
}

impl Pay {
    pub async fn run(self, out: Output) -> anyhow::Result<()> {
        let rows = match &self.file {
            Some(file) => rows::read_numbered(file)?,
            None => vec![self.typed()],
        };
        let (lines, payments): (Vec<_>, Vec<_>) =
            rows.into_iter().map(|each| (each.line, each.row)).unzip();
        if let Some(rejected) = &self.rejected {
            results::check_path(rejected, self.file.as_deref())?;
        }
        let settings = self.connection.settings()?;
        let client = Client::new(settings.clone())?;
        // Two equal payments made at once would take the same number, and count as one.
        let turn = File::open(&settings.key)?;
        turn.lock()
            .context("cannot wait for another `kedge pay` with this key")?;
        let channel = match (&self.channel, &self.file) {
            (Some(channel), _) => channel.clone(),
            (None, Some(_)) => own_channel(&payments),
            (None, None) => DEFAULT_CHANNEL.into(),
        };
        let sending = Sending {
            client: &client,
            last: client.sequence(&channel).await?,
            requests: requests(&payments),
            channel,
        };
        let first = match self.sequence {
            Some(sequence) => sequence,
            None if self.file.is_none() => sending.last + 1,
            None => self.place_file(&sending, &payments, &lines, out).await?,
        };
        let mut results = Results {
            channel: &sending.channel,
            first,
            payments: &payments,
            lines: self.file.as_ref().map(|_| &lines[..]),
            sent_before: sending
                .passed_over(first)
                .iter()
                .map(|sent| sent.len())
                .sum(),
            answers: Vec::new(),
        };
        let sent = sending.send(first, &mut results.answers, out).await;
        results.report(sent, self.rejected.as_deref(), out)
    }

    fn typed(&self) -> Numbered<Payment> {
        let row = Payment {
            from: self.from.clone().unwrap_or_default(),
            to: self.to.clone().unwrap_or_default(),
            amount: self.amount.unwrap_or_default(),
            currency: self.currency.clone().unwrap_or_default(),
            reference: self.reference.clone(),
        };
        Numbered { line: 1, row }
    }

    /// The number of the file's first request, in the run that is unfinished or else in a new one.
    async fn place_file(
        &self,
        sending: &Sending<'_>,
        payments: &[Payment],
        lines: &[usize],
        out: Output,
    ) -> anyhow::Result<u64> {
        let reached = match self.channel {
            None => sending.reached_on_own_channel().await?,
            Some(_) => sending.reached_on_shared_channel(self.again).await?,
        };
        let (last, count) = (sending.last, sending.requests.len() as u64);
        match reached {
            Some(index) if index + 1 < count => return Ok(last - index),
            _ if self.again => return Ok(last + 1),
            _ => {}
        }
        let earlier = Earlier::find(sending.client, &sending.channel, payments, out).await?;
        match reached {
            Some(index) if !earlier.were_all_rejected() => {
                let message = format!(
                    "these payments were sent before, on the channel {}, so nothing was paid now. \
                     --sequence {} shows what became of them, and --again pays them once more",
                    sending.channel,
                    last - index
                );
                bail!(Refusal::new(Code::AlreadySent, message))
            }
            _ => earlier.check_none_settled(lines)?,
        }
        Ok(last + 1)
    }
}

impl Sending<'_> {
    /// Which of the file's requests the channel took last, if any.
    async fn reached_on_own_channel(&self) -> anyhow::Result<Option<u64>> {
        if self.last == 0 && self.client.channels().await?.len() >= CHANNELS_FOR_FILES {
            let message = format!(
                "this bank has {CHANNELS_FOR_FILES} channels or more, so a file gets none of its \
                 own; name one with --channel"
            );
            bail!(Refusal::new(Code::TooManyChannels, message));
        }
        let count = self.requests.len() as u64;
        Ok(self.last.checked_sub(1).map(|last| last % count))
    }

    /// The same for a channel that carries other requests too. Its last number can be offered
    /// again safely: only the same payments are taken, and they move no money.
    async fn reached_on_shared_channel(&self, again: bool) -> anyhow::Result<Option<u64>> {
        let mut reached = None;
        for (index, request) in (0..self.last).zip(&self.requests) {
            match self.client.pay(&self.channel, self.last, request).await {
                Ok(_) if reached.is_none() => reached = Some(index),
                Ok(_) if again => return Ok(None),
                Ok(_) => {
                    let message = "the channel's last request occurs more than once in this file. \
                        To finish an interrupted run give its --sequence; to pay anew, --again";
                    bail!(Refusal::new(Code::AlreadySent, message));
                }
                Err(error) if error.code() == Code::SequenceConflict => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(reached)
    }

    /// Only a channel's last request can be repeated, so those before it are not sent.
    fn passed_over(&self, first: u64) -> &[&[Payment]] {
        let taken = usize::try_from(self.last.saturating_sub(first)).unwrap_or(usize::MAX);
        &self.requests[..taken.min(self.requests.len() - 1)]
    }

    async fn send(
        &self,
        first: u64,
        answers: &mut Vec<PaymentResult>,
        out: Output,
    ) -> anyhow::Result<()> {
        let (channel, passed) = (&self.channel, self.passed_over(first));
        let sent_before: usize = passed.iter().map(|request| request.len()).sum();
        if sent_before > 0 {
            out.say(format_args!(
                "The first {sent_before} payments were sent by an earlier run; `kedge transactions` lists them."
            ));
        }
        for (index, request) in (0..).zip(&self.requests).skip(passed.len()) {
            let sequence = first.saturating_add(index);
            out.say(format_args!(
                "Sending request {sequence} on the channel {channel}."
            ));
            let repeat =
                format!("run the same command with --sequence {first}, which cannot pay twice");
            let sent = sent_before + answers.len();
            answers.extend(match self.client.pay(channel, sequence, request).await {
                Err(error @ Error::OutcomeUnknown { .. }) => Err(error).context(repeat)?,
                Err(error) if sent > sent_before => {
                    Err(error).context(format!("stopped after {sent} payments; {repeat}"))?
                }
                answers => answers?,
            });
        }
        Ok(())
    }
}

/// The name stays the same however the file is saved. Changing how it is made, or how a file is
/// divided, would make every file that was sent look new.
fn own_channel(payments: &[Payment]) -> String {
    let fields = payments.iter().map(|each| {
        (
            &each.from,
            &each.to,
            each.amount,
            &each.currency,
            &each.reference,
        )
    });
    let text = serde_json::to_vec(&Vec::from_iter(fields)).expect("payments are plain data");
    format!("{OWN_CHANNEL}{}", hex::encode(&Hash::sha256(&text).0[..16]))
}

/// Divides payments into the fewest requests, in order.
fn requests(mut payments: &[Payment]) -> Vec<&[Payment]> {
    let mut requests = Vec::new();
    while !payments.is_empty() {
        let mut bytes = ENVELOPE_BYTES;
        let fitting = payments.iter().take(MAX_ITEMS).take_while(|payment| {
            bytes += json!(payment).to_string().len() + 1;
            bytes <= MAX_BODY_BYTES
        });
        let request;
        (request, payments) = payments.split_at(fitting.count().max(1));
        requests.push(request);
    }
    requests
}
