//! A file of any length: read the ledger, [plan](super::plan), send, and on a conflict begin again.

use std::time::Duration;

use anyhow::bail;
use kedge_client::wire::{MAX_BODY_BYTES, MAX_ITEMS, PaymentResult};
use kedge_client::{Client, Error, Payment};
use kedge_trust::{Code, Seqno};
use serde_json::json;

use super::desk::{self, Desk};
use super::label::Labels;
use super::plan::{
    Asked, Channel, FORMER, Holds, Plan, Record, SHARED, Step, plan, runs, settled_since,
};
use super::record::Reader;
use super::respelled;
use super::results::Results;
use super::turn::Turn;
use crate::output::{Output, Refusal};

/// 0.3.0 takes a channel that begins with `file-` for a file's, and so heeds what settles here.
const SHARED_CHANNEL: &str = "file-shared";
/// Room in a request for all but its payments.
const ENVELOPE_BYTES: usize = 1024;
const SLOW_SEARCH: Duration = Duration::from_secs(5);

pub async fn pay(
    (client, desk): (&Client, &Desk),
    named: Option<&str>,
    (again, number): (bool, Option<u64>),
    results: &mut Results<'_>,
    out: Output,
) -> anyhow::Result<()> {
    let own = respelled::channel_of(results.payments.iter().cloned());
    let named = named.filter(|name| ![SHARED_CHANNEL, &own].contains(name));
    let names = [Some(SHARED_CHANNEL), named, Some(&own)];
    let channels = names.into_iter().flatten().map(|name| Channel {
        name: name.into(),
        last: 0,
        holds: match name == own {
            true => Holds::ThisFile,
            false => Holds::AnyFile,
        },
    });
    let requests = &requests(results.payments);
    let labels = &Labels::new(requests);
    let asked = Asked::new(again, number, number.is_some_and(|it| labels.is_run(it)));
    let reader = Reader::new(client, requests, labels, channels.collect());
    // The second of two long runs at once would be refused, since the first is unfinished.
    let _alone = match again {
        true => Some(desk.turn(client, &own).await?),
        false => None,
    };
    let mut sender = Sender {
        client,
        requests,
        labels,
        turn: Turn::new(client, desk.patience),
        out,
    };
    let sent = sender.send(reader, asked, results).await;
    if !sent.as_ref().is_err_and(anyhow::Error::is::<Error>) {
        sender.turn.give_back().await;
    }
    sent
}

struct Sender<'a> {
    client: &'a Client,
    requests: &'a [&'a [Payment]],
    labels: &'a Labels,
    turn: Turn<'a>,
    out: Output,
}

impl Sender<'_> {
    async fn send(
        &mut self,
        mut reader: Reader<'_>,
        mut asked: Asked,
        results: &mut Results<'_>,
    ) -> anyhow::Result<()> {
        let mut may_try = true;
        loop {
            let notice = async {
                tokio::time::sleep(SLOW_SEARCH).await;
                self.out
                    .say("Still looking for these payments in the ledger.");
                std::future::pending().await
            };
            tokio::select! {
                read = reader.read(asked) => read?,
                () = notice => {}
            }
            let (parts, record) = (&reader.parts, &reader.record);
            if let Some((name, number)) = &results.request {
                // A request that met a conflict may have been applied before it, with its reply lost.
                let is_begun = runs(parts, record).iter().any(|run| {
                    let first = run.requests[0];
                    record.channels[first.channel].name == *name && first.sequence == *number
                });
                asked.run = Some(*number).filter(|it| self.labels.is_run(*it));
                asked.sequence = is_begun.then_some(*number);
            }
            let Plan { run, step } = plan(parts, record, asked);
            let (answers, sent) = (Vec::from_iter(run.results().copied()), run.requests.len());
            if results.answers.is_empty() && sent < parts.len() {
                results.sent_before = answers.len();
            }
            (results.answers, results.in_doubt) = (answers, false);
            results.settled_since = settled_since(parts, record, &run);
            results.lately = record.since;
            results.is_ambiguous = step == Step::Ambiguous;
            results.request = run.requests.first().map(|first| {
                let name = record.channels[first.channel].name.clone();
                (name, run.number.unwrap_or(first.sequence))
            });
            let (channel, run) = match step {
                Step::Send(channel) => (&record.channels[channel], None),
                Step::SendLabelled => {
                    let run = run.number.unwrap_or_else(|| self.labels.new_run());
                    (&record.channels[SHARED], Some(run))
                }
                Step::VoidFormer => {
                    let former = &record.channels[FORMER];
                    results.in_doubt = true;
                    desk::void(self.client, &former.name, former.last + 1).await?;
                    continue;
                }
                refused => {
                    let (is_own, new_run) =
                        (record.is_surely_of(parts, &run), self.labels.new_run());
                    bail!(refusal(refused, asked, record, results, is_own, new_run))
                }
            };
            if sent < parts.len() && !may_try {
                bail!(crowded_out(&channel.name, results));
            }
            // Whatever this attempt meets, an earlier run's may be on its way under that number.
            results.in_doubt = true;
            let known = results.answers.len();
            if self.send_rest(channel, run, sent, results).await? {
                results.in_doubt = false;
                return Ok(());
            }
            asked.is_under_way |= results.answers.len() > known;
            may_try = self.turn.note_overtaken().await?;
        }
    }

    /// Sends all but the first `sent` requests. False if another had one of their numbers first.
    async fn send_rest(
        &mut self,
        Channel { name, last, .. }: &Channel,
        run: Option<u64>,
        sent: usize,
        results: &mut Results<'_>,
    ) -> Result<bool, Error> {
        let mut next = last + 1;
        let first = (results.request)
            .get_or_insert((name.clone(), run.unwrap_or(next)))
            .1;
        for (part, request) in self.requests.iter().enumerate().skip(sent) {
            self.turn.wait().await?;
            if let Some(run) = run {
                let label = [self.labels.write(run, part)];
                if self.offer(name, next, &label).await?.is_none() {
                    return Ok(false);
                }
                next += 1;
            }
            let which = match (run, self.requests.len()) {
                (None, _) => next.to_string(),
                (Some(run), 1) => run.to_string(),
                (Some(_), count) => format!("{} of {count}", part + 1),
            };
            self.out.say(format_args!(
                "Sending request {which} on the channel {name}. If this is cut short, run the same \
                 command with --sequence {first}."
            ));
            let Some(answers) = self.offer(name, next, request).await? else {
                return Ok(false);
            };
            results.answers.extend(answers);
            self.turn.note_answer();
            next += 1;
        }
        Ok(true)
    }

    /// `None` if another request has the number.
    async fn offer(
        &self,
        channel: &str,
        sequence: u64,
        payments: &[Payment],
    ) -> Result<Option<Vec<PaymentResult>>, Error> {
        match self.client.pay(channel, sequence, payments).await {
            Err(error) if error.code() == Code::SequenceConflict => Ok(None),
            answers => answers.map(Some),
        }
    }
}

fn crowded_out(channel: &str, results: &Results<'_>) -> Refusal {
    let (unpaid, flag) = match &results.request {
        None => ("nothing was paid now".into(), "without --sequence".into()),
        Some((_, first)) => (
            format!("none after the first {} was sent", results.answers.len()),
            format!("with --sequence {first}"),
        ),
    };
    let message = format!(
        "other files took every number on the channel {channel} until the timeout, so {unpaid}. Run \
         the same command {flag} when the bank's other desks are quiet"
    );
    Refusal::new(Code::SequenceConflict, message)
}

/// Unless `is_own`, the run in question may be another file's.
fn refusal(
    step: Step,
    asked: Asked,
    record: &Record,
    results: &Results<'_>,
    is_own: bool,
    new_run: u64,
) -> Refusal {
    let (channel, first) = results.request.clone().unwrap_or_default();
    let when = results.answers.first().and_then(|it| it.time);
    let when = when.map_or(String::new(), |time| format!(" at {time}"));
    let since = match results.settled_since.len() {
        0 => String::new(),
        count => format!(
            "{count} of the file's rows equal other payments that have settled since ({}). ",
            results.name(&results.settled_since)
        ),
    };
    let message = match step {
        Step::Sent => format!(
            "these payments were sent before, on the channel {channel}{when}, so nothing was paid \
             now. --sequence {first} shows what became of them. {since}Only if all are due once \
             more, give --again and no number"
        ),
        Step::RejectedSince(rows) if rows.is_empty() => "these payments were paid as a file before, \
            so nothing was paid now. When they were last sent, all were rejected. If those are still \
            due, give --again and no number"
            .into(),
        Step::RejectedSince(rows) if rows.len() == results.payments.len() => format!(
            "these payments were paid as a file before, so nothing was paid now. All of them equal \
             other payments that have settled since ({}). Only if some are still due, pay those as a \
             file of their own, with --again",
            results.name(&rows),
        ),
        Step::RejectedSince(rows) => format!(
            "these payments were paid as a file before, so nothing was paid now. {} of them equal \
             other payments that have settled since ({}). The rest were rejected when they were last \
             sent, perhaps in another file. Only if those are still due, pay them as a file of their \
             own, with --again",
            rows.len(),
            results.name(&rows),
        ),
        Step::Ambiguous => format!(
            "these payments were sent under that number on more than one channel, and nothing was \
             paid now. The results are those of the last run, on the channel {channel}{when}. \
             `kedge transactions --reference` shows a row's others"
        ),
        Step::Unfinished => format!(
            "the first {} of these payments were sent{when} by a run that has not finished, so \
             nothing was paid now. {}--sequence {first} {}sends the rest. {since}Only if all are due \
             once more, give --again with the number {new_run}",
            results.answers.len(),
            match is_own {
                true => "",
                false => "It may be another file's, which began alike. If it is this one's, ",
            },
            match &*channel {
                SHARED_CHANNEL => "",
                _ => "without --again ",
            },
        ),
        Step::Settled(rows) => settled(&rows, asked, record, results, is_own),
        Step::Unread(seqnos) => {
            let message = format!(
                "the service cannot read the seqnos from {} to {}, which may hold some of these \
                 payments, so nothing was paid now. Try again later, or ask the operator to put that \
                 history back. Only if you know that all {} are due, pay them with --again and no \
                 number",
                seqnos.start(),
                seqnos.end(),
                match results.answers.len() {
                    0 => "of them".into(),
                    sent => format!("after the first {sent}, as a file of their own,"),
                }
            );
            return Refusal::new(Code::HistoryUnread, message);
        }
        Step::Send(_) | Step::SendLabelled | Step::VoidFormer => {
            unreachable!("those steps refuse nothing")
        }
    };
    Refusal::new(Code::AlreadySent, message)
}

/// Without the date, this week's rent would be taken out for last week's.
fn settled(
    rows: &[(usize, Seqno)],
    asked: Asked,
    record: &Record,
    results: &Results<'_>,
    is_own: bool,
) -> String {
    let lines = results.lines.unwrap_or_default();
    let sent = results.answers.len();
    let advice = match &results.request {
        None => {
            "nothing was paid now. Take them out of the file if those payments were for these rows. \
            Only if they are due once more, pay them with --again and no number"
                .into()
        }
        // A file with a row taken out is another, and --again would pay its beginning once more.
        Some((_, first)) => format!(
            "none after the first {sent} was sent. {}Copy the rows from line {} on to a file of their \
             own, and pay that: without those that are named, or with --again if they are due once \
             more{}",
            match asked.has_number() {
                true => String::new(),
                false => format!("If this is a run of --again, --sequence {first} may finish it. "),
            },
            lines[sent],
            match is_own {
                true => "",
                false =>
                    ". What was sent may be another file's, which began alike. If so, copy this \
                    one's first rows too",
            },
        ),
    };
    let when = match record.first_and_last_time(rows) {
        None => String::new(),
        Some((first, last)) if first == last => format!(", at {first}"),
        Some((first, last)) => format!(", between {first} and {last}"),
    };
    format!(
        "{} of these {} payments equal ones that have settled already{when} ({}), so {advice}",
        rows.len(),
        lines.len(),
        results.name(rows),
    )
}

/// Divides payments into the fewest requests, in order. A run is known by its requests, so another
/// division would make every long file that was sent look new.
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
