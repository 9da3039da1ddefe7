//! A file of any length: read the ledger, [plan](super::plan), send, and on a conflict begin again.

use std::time::Instant;

use anyhow::bail;
use kedge_client::wire::{MAX_BODY_BYTES, MAX_ITEMS};
use kedge_client::{Client, Payment};
use kedge_trust::{Code, Hash, Seqno};
use serde_json::json;

use super::desk::{self, Desk};
use super::plan::{Asked, Channel, FORMER, Plan, SHARED, Step, plan, runs};
use super::record::Reader;
use super::results::Results;
use crate::output::{Output, Refusal};

/// 0.3.0 takes a channel that begins with `file-` for a file's, and so heeds what settles here.
const SHARED_CHANNEL: &str = "file-shared";
/// Room in a request for all but its payments.
const ENVELOPE_BYTES: usize = 1024;
const LINES_NAMED: usize = 10;

pub async fn pay(
    (client, desk): (&Client, &Desk),
    named: Option<&str>,
    mut asked: Asked,
    results: &mut Results<'_>,
    out: Output,
) -> anyhow::Result<()> {
    let (payments, own) = (results.payments, own_channel(results.payments));
    let named = named.filter(|name| ![SHARED_CHANNEL, &own].contains(name));
    let names = [Some(SHARED_CHANNEL), named, Some(&own)];
    let channels = names.into_iter().flatten().map(|name| Channel {
        name: name.into(),
        last: 0,
        is_own: name == own,
    });
    let requests = requests(payments);
    let mut reader = Reader::new(client, payments, &requests, channels.collect(), out);
    // Two runs of `--again` at once would take the same numbers, and count as one.
    let _turn = match asked.again {
        true => Some(desk.turn(client, &own).await?),
        false => None,
    };
    // Since when other files have taken every number that this one tried.
    let mut overtaken: Option<Instant> = None;
    'planning: loop {
        reader.read(asked).await?;
        let (parts, record) = (&reader.parts, &reader.record);
        if let Some((name, number)) = &results.request {
            // A request that met a conflict may have been applied before it, with its reply lost.
            let is_begun = runs(parts, record).iter().any(|run| {
                record.channels[run[0].channel].name == *name && run[0].sequence == *number
            });
            asked.sequence = is_begun.then_some(*number);
        }
        let Plan { run, step } = plan(parts, record, asked);
        let rows = run.iter().flat_map(|request| &request.rows);
        let answers = Vec::from_iter(rows.map(|(_, result)| *result));
        if results.answers.is_empty() && run.len() < parts.len() {
            results.sent_before = answers.len();
        }
        (results.answers, results.in_doubt) = (answers, false);
        let begun = run.first().map(|it| (it.channel, it.sequence));
        results.request = begun.map(|(at, number)| (record.channels[at].name.clone(), number));
        let channel = match step {
            Step::Send(channel) => &record.channels[channel],
            Step::VoidFormer => {
                let former = &record.channels[FORMER];
                results.in_doubt = true;
                desk::void(client, &former.name, former.last + 1).await?;
                continue;
            }
            refused => bail!(refusal(refused, results, record.channels[SHARED].last + 1)),
        };
        let (name, next) = (&channel.name, channel.last + 1);
        if run.len() < parts.len() && overtaken.is_some_and(|it| it.elapsed() > desk.patience) {
            bail!(crowded_out(name, results));
        }
        let first = results.request.get_or_insert((name.clone(), next)).1;
        for (number, request) in (next..).zip(&requests[run.len()..]) {
            out.say(format_args!(
                "Sending request {number} on the channel {name}. If this is cut short, run the \
                 same command with --sequence {first}."
            ));
            // Whatever this attempt meets, an earlier run's may be on its way under that number.
            results.in_doubt = true;
            match client.pay(name, number, request).await {
                Err(error) if error.code() == Code::SequenceConflict => {
                    overtaken.get_or_insert_with(Instant::now);
                    continue 'planning;
                }
                answers => results.answers.extend(answers?),
            }
            overtaken = None;
        }
        results.in_doubt = false;
        return Ok(());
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

fn refusal(step: Step, results: &Results<'_>, next: u64) -> Refusal {
    let (channel, first) = results.request.clone().unwrap_or_default();
    let message = match step {
        Step::Sent => format!(
            "these payments were sent before, on the channel {channel}, so nothing was paid now. \
             --sequence {first} shows what became of them. Only if they are due once more, give \
             --again and no number"
        ),
        Step::Unfinished => format!(
            "the first {} of these payments were sent before, by a run of this file that was cut \
             short or by another file that began alike, so nothing was paid now. --sequence {first} \
             {}sends the rest. Only if all are due once more, give --again with the number {next}",
            results.answers.len(),
            if channel == SHARED_CHANNEL {
                ""
            } else {
                "without --again "
            },
        ),
        Step::Settled(rows) => settled(&rows, results),
        Step::NumberGone => {
            let message = "the ledger has no run of this file under that number, and the number \
                cannot be taken now. Run the same command without --sequence";
            return Refusal::new(Code::SequenceConflict, message);
        }
        Step::Send(_) | Step::VoidFormer => unreachable!("those steps refuse nothing"),
    };
    Refusal::new(Code::AlreadySent, message)
}

fn settled(rows: &[(usize, Seqno)], results: &Results<'_>) -> String {
    let lines = results.lines.unwrap_or_default();
    let named = rows.iter().take(LINES_NAMED);
    let mut named =
        Vec::from_iter(named.map(|(at, seqno)| format!("line {} as seqno {seqno}", lines[*at])));
    named.extend((rows.len() > LINES_NAMED).then(|| "and more".into()));
    let unpaid = match &results.request {
        None => "nothing was paid now".into(),
        Some((_, first)) => format!(
            "none after the first {} was sent (if this is a run of --again that was cut short, \
             --sequence {first} finishes it)",
            results.answers.len()
        ),
    };
    format!(
        "{} of these {} payments equal ones that have settled already ({}), so {unpaid}. Take them \
         out of the file. Only if they are due once more, pay them with --again",
        rows.len(),
        lines.len(),
        named.join(", "),
    )
}

/// Where 0.3.0 and earlier releases sent this file, unless they were given a channel.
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
    format!("file-{}", hex::encode(&Hash::sha256(&text).0[..16]))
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
