//! The search on a replica that is not upgraded yet, and only lists all of the bank's payments.

use kedge_api::query::Place;
use kedge_books::{Outcome, RecordedPayment};
use kedge_client::wire::{AccountsParameters, MAX_PAGE, PageParameters};
use kedge_client::{Client, Error};
use kedge_trust::{Code, Seqno, Time};

use super::{Note, Span, show};

const MINUTE: u64 = 60 * 1000;

/// A time, up to `now`, that the ledger has reached, and the cursor at its end.
pub async fn end(client: &Client, now: Time) -> anyhow::Result<(Time, Option<String>)> {
    let Some(cursor) = place(client, Time::MAX.millis()).await? else {
        return Ok((Time::UNSET, None));
    };
    let last = position(&cursor)?;
    let has_reached = async |millis| {
        let found = place(client, millis).await?;
        anyhow::Ok(found.as_deref().map(position).transpose()? < Some(last))
    };
    let mut after = now.millis();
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
    Ok((Time::from_millis(reached), Some(cursor)))
}

/// The cursor at that time, unless the ledger cannot place it.
async fn place(client: &Client, millis: u64) -> Result<Option<String>, Error> {
    let time = Time::from_millis(millis);
    let which = PageParameters {
        since: time.known(),
        until: Some(time),
        ..PageParameters::default()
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

/// Shows all that the bank sent in `span`.
pub async fn read(client: &Client, span: &Span, note: Note<'_>) -> Result<(), Error> {
    let first = AccountsParameters {
        after: None,
        limit: Some(1),
    };
    let own = client.accounts(&first).await?.accounts.pop();
    // Other banks' payments to it are listed too, and have channels of the same names.
    let mut note = |sent: &RecordedPayment, result| {
        if sent.outcome != Outcome::Settled || own.as_ref().is_some_and(|it| it.bank == sent.bank) {
            note(sent, result);
        }
    };
    let (since, cursor) = span.parameters();
    let mut which = PageParameters {
        since,
        cursor,
        limit: Some(MAX_PAGE),
        ..PageParameters::default()
    };
    loop {
        let page = match client.page(&which).await {
            // The ledger cannot place the time, as just after the upgrade from 0.1.0.
            Err(error) if error.code() == Code::BadRequest && which.since.is_some() => {
                which.since = None;
                continue;
            }
            page => page?,
        };
        show(&page.transactions, &mut note);
        if page.next.is_none() {
            return Ok(());
        }
        which.go_on_from(page.cursor);
    }
}
