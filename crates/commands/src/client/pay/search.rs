//! Finding given payments among those that the bank has sent. A search says what it could not read.

mod former;

use std::collections::BTreeMap;
use std::time::SystemTime;

use kedge_books::{Detail, RecordedPayment, Transaction};
use kedge_client::wire::{MAX_PAGE, NamedChannel, PaymentResult, SearchRequest, Unread};
use kedge_client::{Client, Error, Payment};
use kedge_trust::{Code, Seqno, Time};

/// In milliseconds. Spans a long weekend, and stops short of last week's run of the same rows.
const LATELY: u64 = 5 * 24 * 60 * 60 * 1000;
/// How many of its rows lead to a file that is older than five days, and has no labels.
const PROBES: usize = 8;

/// Is shown each payment that a search meets, perhaps more than once.
pub type Note<'a> = &'a mut (dyn FnMut(&RecordedPayment, PaymentResult) + Send);

/// Where a search begins. It ends where the ledger does.
#[derive(Clone)]
pub enum Span {
    Since(Time),
    /// After that cursor.
    Beyond(Option<String>),
}

/// The ledger's end at one moment.
pub struct End {
    /// Five days before its time.
    pub lately: Time,
    pub beyond: Span,
    /// False for a replica that can only list all of the bank's payments.
    pub can_search: bool,
}

/// A payment as it is compared.
pub fn compared(mut payment: Payment) -> Payment {
    payment.reference = kedge_history::compared(&payment.reference).into_owned();
    payment
}

/// A bank whose clock is six days fast would find nothing of a file that it paid a second ago, and
/// so would any bank once the ledger's time had leapt. So the earlier of the two counts.
pub async fn end(client: &Client) -> anyhow::Result<End> {
    let now = Time::from(SystemTime::now());
    let found = client.search(&SearchRequest::default()).await;
    let can_search = found.is_ok();
    let (time, cursor) = match found {
        Err(error) if is_former(&error) => former::end(client, now).await?,
        found => found.map(|it| (it.time.unwrap_or(Time::UNSET), Some(it.cursor)))?,
    };
    Ok(End {
        lately: Time::from_millis(time.min(now).millis().saturating_sub(LATELY)),
        beyond: Span::Beyond(cursor),
        can_search,
    })
}

/// Shows every payment in `span` that any of `sought` matches, perhaps among others of the bank's.
pub async fn find(
    client: &Client,
    sought: impl IntoIterator<Item = SearchRequest>,
    span: &Span,
    note: Note<'_>,
) -> Result<Vec<Unread>, Error> {
    let mut unread = Vec::new();
    for mut which in sought {
        (which.since, which.cursor) = span.parameters();
        let is_one = which.limit == Some(1);
        which.limit.get_or_insert(MAX_PAGE);
        loop {
            let found = match client.search(&which).await {
                Err(error) if is_former(&error) => {
                    return former::read(client, span, note).await.map(|()| Vec::new());
                }
                found => found?,
            };
            show(&found.transactions, note);
            unread.extend(found.unread);
            if found.is_last || (is_one && !found.transactions.is_empty()) {
                break;
            }
            (which.since, which.cursor) = (None, Some(found.cursor));
        }
    }
    Ok(unread)
}

/// The payments of that request on a files' channel, in order; or at least the first.
pub async fn request(
    client: &Client,
    (channel, sequence): (&str, u64),
    span: &Span,
    only_first: bool,
) -> Result<BTreeMap<Seqno, Payment>, Error> {
    let which = SearchRequest {
        request: Some(NamedChannel {
            channel: channel.into(),
            sequence,
        }),
        limit: only_first.then_some(1),
        ..SearchRequest::default()
    };
    let mut rows = BTreeMap::new();
    let mut note = |sent: &RecordedPayment, result: PaymentResult| {
        if sent.channel == channel && sent.sequence == sequence {
            rows.insert(result.seqno, sent.payment());
        }
    };
    find(client, [which], span, &mut note).await?;
    Ok(rows)
}

/// A time before which a files' channel that is in use has no request.
///
/// Years of history may lie before that, and not be indexed yet. So it looks ever further back.
pub async fn first_use(client: &Client, channel: &str, lately: Time) -> Result<Time, Error> {
    let (mut since, mut step) = (lately, LATELY);
    while since > Time::UNSET
        && (request(client, (channel, 1), &Span::Since(since), true).await?).is_empty()
    {
        step *= 4;
        since = Time::from_millis(lately.millis().saturating_sub(step));
    }
    Ok(since)
}

/// Whether `hole` has no part of a request on a files' channel whose rows may all be `sought`. The
/// `last` requests are numbered without a gap, so none lies within it if the last before it and the
/// first after it are neighbours.
///
/// Rot takes a few hundred seqnos, so those two may reach into it. Last month's file begins before
/// it, is not found whole, and would be paid again.
pub async fn has_none_in(
    client: &Client,
    (channel, last): (&str, u64),
    span: &Span,
    hole: Unread,
    sought: impl Fn(Payment) -> bool,
) -> Result<bool, Error> {
    let (mut before, mut after) = (0, last + 1);
    while before + 1 < after {
        let sequence = before.midpoint(after);
        let rows = request(client, (channel, sequence), span, true).await?;
        match rows.into_keys().next() {
            Some(seqno) if seqno < hole.first => before = sequence,
            Some(seqno) if seqno > hole.last => after = sequence,
            _ => return Ok(false),
        }
    }
    let edges = [(before, Seqno(hole.first.0 - 1)), (after, hole.last.next())];
    for (sequence, edge) in edges.into_iter().filter(|it| (1..=last).contains(&it.0)) {
        let rows = request(client, (channel, sequence), span, false).await?;
        if rows.contains_key(&edge) && rows.into_values().all(&sought) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The failure of a search for one payment that met `hole`.
pub fn unknown(hole: &Unread) -> Error {
    let last = format!(
        "the service cannot read the seqnos from {} to {}, which may hold this payment",
        hole.first, hole.last
    );
    Error::OutcomeUnknown { last }
}

/// The places of the few rows by which a request of so many is looked for in all of history.
pub fn probes(rows: usize) -> impl Iterator<Item = usize> {
    (0..PROBES).map(move |at| at * (rows - 1) / (PROBES - 1))
}

impl Span {
    fn parameters(&self) -> (Option<Time>, Option<String>) {
        match self {
            Self::Since(time) => (time.known(), None),
            Self::Beyond(cursor) => (None, cursor.clone()),
        }
    }
}

fn show(transactions: &[Transaction], note: Note<'_>) {
    for each in transactions {
        if let Detail::Payment(sent) = &each.detail {
            note(
                sent,
                PaymentResult::new(each.seqno, each.time, sent.outcome),
            );
        }
    }
}

/// Whether the replica is of a release that has no search.
fn is_former(error: &Error) -> bool {
    error.code() == Code::NotFound
}
