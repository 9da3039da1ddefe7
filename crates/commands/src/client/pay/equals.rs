//! Finds, by their values, the rows of a file with no name that were sent under other ids or none.
//!
//! Releases up to 0.4.0 sent rows with no id, and a batch's name gives them other ids. A clerk runs
//! such a file again, none of its ids is used, and it would be paid twice.

use std::collections::{HashMap, VecDeque};

use kedge_books::limits::MAX_CHANNELS;
use kedge_client::wire::{
    MAX_PAGE, NamedChannel, PaymentResult, PaymentStatus, PaymentsRequest, SearchRequest, Unread,
};
use kedge_client::{Client, Transaction};
use kedge_history::FILE_CHANNELS;
use kedge_trust::Hash;

use super::send::{Stop, requests};
use super::{IdSource, Row, ids, tries};

/// Where 0.1.0 sent files, and how later releases began the channels of single payments.
const OLDEST_CHANNEL: &str = "command-line";

/// Equal rows, and the payments that equal them. Most rows have none.
#[derive(Default)]
struct Equals {
    rows: Vec<usize>,
    found: Option<Box<Found>>,
}

/// The newest of each kind, and no more than there are rows.
#[derive(Default)]
struct Found {
    settled: VecDeque<PaymentResult>,
    rejected: VecDeque<PaymentResult>,
    in_batches: VecDeque<PaymentResult>,
    /// How many there are with no id.
    nameless: usize,
}

/// Gives a result to each row with a derived id that equals such a payment. One that has a result
/// gives it up only for a later batch's.
///
/// March's wages go with no name, and April's equal ones under a name. April's run is cut short, and
/// resumed without the name. March's results would say that all is paid.
pub async fn find(client: &Client, rows: &mut [Row]) -> Result<(), Stop> {
    let (all, unread) = search(client, rows).await?;
    // An old row's rejection is found, and its retry is not. Saved as due, it would be paid again.
    for row in &mut *rows {
        row.is_unsearched &= unread.is_some();
    }
    let unclear = all.values().filter(|it| it.is_unclear(rows));
    let unclear = Vec::from_iter(unclear.flat_map(|it| it.rows.iter().copied()));
    for &at in &unclear {
        rows[at].is_unsearched = true;
    }
    let in_batches: usize = all.into_values().map(|it| it.assign(rows)).sum();
    match unread {
        _ if in_batches > 0 => Err(Stop::SentInABatch),
        _ if !unclear.is_empty() => Err(Stop::Unclear),
        Some(unread) => Err(Stop::Unread(unread)),
        None => Ok(()),
    }
}

/// What the ledger has for each of the rows' values, and any part of it that may hide more.
async fn search(
    client: &Client,
    rows: &[Row],
) -> Result<(HashMap<Hash, Equals>, Option<Unread>), Stop> {
    let derived = (rows.iter().enumerate()).filter(|(_, row)| row.source == IdSource::Derived);
    let mut all = HashMap::<Hash, Equals>::new();
    if derived.clone().next().is_none() {
        return Ok((all, None));
    }
    // Payments with no id leave a channel, and so does a bank's first batch.
    let channels = client.channels().await?;
    if channels.is_empty() {
        return Ok((all, None));
    }
    all.reserve(derived.clone().count());
    for (at, row) in derived {
        let equals = all.entry(ids::values(&row.payment.unpack())).or_default();
        equals.rows.push(at);
    }
    let has_such_files = may_have_files(&channels);
    all.retain(|_, it| has_such_files || it.rows.iter().any(|&at| rows[at].result.is_none()));
    let is_any_due = (all.values().flat_map(|it| &it.rows))
        .any(|&at| rows[at].result.is_none_or(tries::has_failed));
    let sought = Vec::from_iter(all.values().map(|it| &rows[it.rows[0]].payment));
    let mut unread = None;
    for part in requests(&sought, |it| [it.unpack()]) {
        let mut which = SearchRequest {
            payments: part.iter().map(|it| it.unpack()).collect(),
            limit: Some(MAX_PAGE),
            ..SearchRequest::default()
        };
        loop {
            let found = client.search(&which).await?;
            for transaction in &found.transactions {
                note(&mut all, transaction);
            }
            // An earlier release sent files on any channel that it was told to.
            let may_hide_rows = |it: &Unread| is_any_due && (has_such_files || it.may_predate_ids);
            unread = unread.or(found.unread.filter(may_hide_rows));
            if found.is_last {
                break;
            }
            which.cursor = Some(found.cursor);
        }
    }
    Ok((all, unread))
}

impl Equals {
    /// March's wages were paid, and April's equal ones were cut short. Or of two equal rows one
    /// settled, and the other was saved. Taking the settled ones for these would leave rows unpaid.
    fn is_unclear(&self, rows: &[Row]) -> bool {
        let is_any_unsent = self.rows.iter().any(|&at| rows[at].result.is_none());
        let are_too_many = |it: &Found| !it.settled.is_empty() && it.nameless > self.rows.len();
        is_any_unsent && self.found.as_deref().is_some_and(are_too_many)
    }

    /// Returns how many of the rows get a batch's result.
    fn assign(self, rows: &mut [Row]) -> usize {
        let mut found = self.found.map(|it| *it).unwrap_or_default();
        let own = self
            .rows
            .iter()
            .map(|&at| rows[at].result.map(|it| it.seqno));
        let oldest = own.min().flatten();
        found.in_batches.retain(|it| Some(it.seqno) > oldest);
        let results = found
            .in_batches
            .iter()
            .chain(&found.settled)
            .chain(&found.rejected);
        for (&at, &result) in self.rows.iter().zip(results) {
            let row = &mut rows[at];
            if result.id.is_some() || row.result.is_none() {
                row.tried = result
                    .id
                    .and_then(|it| it.as_str().parse().ok())
                    .unwrap_or(row.tried);
                row.note_earlier(result);
            }
        }
        found.in_batches.len()
    }
}

/// Whether history that cannot be read may hide a file that this bank sent in either way.
pub fn may_have_files(channels: &[NamedChannel]) -> bool {
    let is_a_files = |name: &str| name.starts_with(FILE_CHANNELS) || name == OLDEST_CHANNEL;
    channels.len() >= MAX_CHANNELS || channels.iter().any(|it| is_a_files(&it.channel))
}

/// Puts a request of a bank's first batch on a channel of its own, so that the bank
/// [`may_have_files`] from then on.
pub fn mark_first_batch(request: &mut PaymentsRequest) {
    let channel = format!("{FILE_CHANNELS}batches-{:x}", rand::random::<u64>());
    (request.channel, request.sequence) = (Some(channel.into()), Some(1));
}

fn note(all: &mut HashMap<Hash, Equals>, transaction: &Transaction) -> Option<()> {
    let (sent, result) = (transaction.payment()?, PaymentResult::of(transaction)?);
    let equals = all.get_mut(&ids::values(&sent.payment()))?;
    let found = equals.found.get_or_insert_default();
    // A single payment that equals a rejected row is that row's retry.
    if sent.id.is_none()
        && !(sent.channel.starts_with(OLDEST_CHANNEL)
            && result.status == PaymentStatus::Settled
            && found.rejected.pop_front().is_some())
    {
        found.nameless += 1;
    }
    let kind = match (result.id, result.status) {
        (Some(id), _) => ids::is_of_a_batch(id).then_some(&mut found.in_batches)?,
        (None, PaymentStatus::Settled) => &mut found.settled,
        (None, _) => &mut found.rejected,
    };
    if kind.len() == equals.rows.len() {
        kind.pop_front();
    }
    kind.push_back(result);
    Some(())
}
