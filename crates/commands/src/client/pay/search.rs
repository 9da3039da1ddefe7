//! Finding given payments in the ledger. Every search is complete, or fails.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use kedge_api::query::Place;
use kedge_books::{Detail, RecordedPayment};
use kedge_client::wire::{MAX_PAGE, PageParameters, PaymentResult};
use kedge_client::{Client, Error, Payment};
use kedge_trust::{Code, Seqno, Time};

use crate::output::Output;

const MINUTE: u64 = 60 * 1000;
/// Spans a long weekend, and stops short of last week's run of the same rows.
const LATELY: u64 = 5 * 24 * 60 * MINUTE;
/// With more payers, reading all of the bank's payments takes fewer calls.
const MOST_PAYERS: usize = 64;
/// A payer whose payments take longer than this to read is busy.
const BUSY_AFTER: Duration = Duration::from_secs(2);
/// Any reference of this many bytes fits in a query.
const LONGEST_LOOKED_UP: usize = 512;

/// Is shown each payment that a search meets, perhaps more than once.
pub type Note<'a> = &'a (dyn Fn(&RecordedPayment, PaymentResult) + Sync);

/// The ledger's end at one moment.
pub struct End {
    /// Five days before its time.
    pub lately: Time,
    /// All that comes after it.
    pub beyond: PageParameters,
}

/// A payment as it is compared. Saving a file may change the line ends in a reference, and the
/// spaces around it.
pub fn compared(mut payment: Payment) -> Payment {
    if !is_plain(&payment.reference) {
        let text = payment.reference.trim();
        payment.reference = text.replace("\r\n", "\n").replace('\r', "\n");
    }
    payment
}

fn is_plain(reference: &str) -> bool {
    reference.trim() == reference && !reference.contains(['\r', '\n'])
}

/// Whether asking for its reference finds it, unless it was sent with spaces around that.
pub fn can_look_up(payment: &Payment) -> bool {
    (1..=LONGEST_LOOKED_UP).contains(&payment.reference.len()) && is_plain(&payment.reference)
}

pub fn since(time: Time) -> PageParameters {
    PageParameters {
        since: time.known(),
        ..PageParameters::default()
    }
}

/// A bank whose clock is six days fast would find nothing of a file that it paid a second ago. So
/// its clock only says where to begin looking for the ledger's time.
pub async fn end(client: &Client) -> anyhow::Result<End> {
    let Some(cursor) = place(client, Time::MAX.millis()).await? else {
        let (lately, beyond) = (Time::UNSET, PageParameters::default());
        return Ok(End { lately, beyond });
    };
    let last = position(&cursor)?;
    let has_reached = async |millis| {
        let found = place(client, millis).await?;
        anyhow::Ok(found.as_deref().map(position).transpose()? < Some(last))
    };
    let mut after = Time::from(SystemTime::now()).millis();
    let (mut reached, mut step) = (after.saturating_sub(MINUTE), MINUTE);
    while reached > 0 && !has_reached(reached).await? {
        step *= 4;
        (after, reached) = (reached, reached.saturating_sub(step));
    }
    while after - reached > 10 * MINUTE {
        let middle = reached.midpoint(after);
        match has_reached(middle).await? {
            true => reached = middle,
            false => after = middle,
        }
    }
    Ok(End {
        lately: Time::from_millis(reached.saturating_sub(LATELY)),
        beyond: PageParameters {
            cursor: Some(cursor),
            ..PageParameters::default()
        },
    })
}

/// The cursor at that time, unless the ledger cannot place it.
async fn place(client: &Client, millis: u64) -> Result<Option<String>, Error> {
    let time = Time::from_millis(millis);
    let which = PageParameters {
        until: Some(time),
        ..since(time)
    };
    match client.page(&which).await {
        Err(error) if error.code() == Code::BadRequest => Ok(None),
        page => Ok(Some(page?.cursor)),
    }
}

fn position(cursor: &str) -> anyhow::Result<Seqno> {
    let place: Place = cursor.parse().map_err(anyhow::Error::msg)?;
    Ok(place.cursor.position())
}

/// Shows every payment in `span` that equals one of `rows`, among others.
///
/// Looking up references would be quicker for a busy payer, but finds only the very same text. A
/// file sent with padded references, and saved without the spaces, would be paid twice.
pub async fn find(
    client: &Client,
    rows: &[Payment],
    span: &PageParameters,
    note: Note<'_>,
    out: Output,
) -> Result<(), Error> {
    let notice = async {
        tokio::time::sleep(BUSY_AFTER).await;
        out.say("Still looking for these payments in the ledger. For a busy payer that is slow.");
        std::future::pending().await
    };
    tokio::select! {
        found = by_payer(client, rows.iter().collect(), span, note) => found,
        never = notice => never,
    }
}

/// Shows every payment in `span` that is this very row, among others.
pub async fn find_one(
    client: &Client,
    row: &Payment,
    span: &PageParameters,
    note: Note<'_>,
) -> Result<(), Error> {
    match can_look_up(row) {
        true => look_up(client, &row.reference, span, note).await,
        false => by_payer(client, vec![row], span, note).await,
    }
}

async fn look_up(
    client: &Client,
    reference: &str,
    span: &PageParameters,
    note: Note<'_>,
) -> Result<(), Error> {
    let which = PageParameters {
        reference: Some(reference.into()),
        ..span.clone()
    };
    read(client, which, note).await
}

async fn by_payer(
    client: &Client,
    rows: Vec<&Payment>,
    span: &PageParameters,
    note: Note<'_>,
) -> Result<(), Error> {
    let payers = BTreeSet::from_iter(rows.into_iter().map(|row| &row.from));
    if payers.len() > MOST_PAYERS {
        return read(client, span.clone(), note).await;
    }
    for payer in payers {
        let which = PageParameters {
            account: Some(payer.clone()),
            ..span.clone()
        };
        match read(client, which, note).await {
            // The bank has no such account. Its rows were rejected, and are listed under no account.
            Err(error) if error.code() == Code::NotFound => {
                return read(client, span.clone(), note).await;
            }
            read => read?,
        }
    }
    Ok(())
}

/// Shows all of those pages' payments.
pub async fn read(client: &Client, mut which: PageParameters, note: Note<'_>) -> Result<(), Error> {
    which.limit = Some(MAX_PAGE);
    loop {
        let page = match client.page(&which).await {
            // The ledger cannot place the time, as just after the upgrade from 0.1.0.
            Err(error) if error.code() == Code::BadRequest && which.since.is_some() => {
                which.since = None;
                continue;
            }
            page => page?,
        };
        for each in &page.transactions {
            if let Detail::Payment(sent) = &each.detail {
                note(
                    sent,
                    PaymentResult::new(each.seqno, each.time, sent.outcome),
                );
            }
        }
        if page.next.is_none() {
            return Ok(());
        }
        which.go_on_from(page.cursor);
    }
}
