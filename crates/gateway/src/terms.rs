//! Holds a payment to its transfer's [`Terms`], or refuses it and names the element.

use chrono::{DateTime, NaiveDate, Utc};
use kedge_client::{Client, Error, Payment};
use kedge_iso20022::{Fault, Given, Item, Terms, Transfer};
use kedge_trust::{Code, Time};

use crate::Agents;

/// Whether its date has begun in no time zone. It may still be the ledger's.
pub fn is_dated_ahead(item: &Item<Transfer>) -> bool {
    let terms = item.content.as_ref().ok().map(|it| &it.terms);
    matches!(terms, Some(Ok(terms)) if terms.is_dated_after(Utc::now()))
}

/// The ledger's business date. It has one from format 5.
pub async fn open_day(client: &Client) -> Result<Option<NaiveDate>, Error> {
    match client.day().await {
        Err(error) if error.code() == Code::NotFound => Ok(None),
        day => Ok(day?.date.to_string().parse().ok()),
    }
}

pub(crate) fn apply(
    terms: &Terms,
    transfer: &Transfer,
    agents: &Agents,
    open_day: Option<NaiveDate>,
    payment: &mut Payment,
) -> Result<(), Fault> {
    let sides = [
        (&transfer.payer, &payment.from),
        (&transfer.payee, &payment.to),
    ];
    let of_parties = terms.parties.iter().filter_map(|party| {
        let given = (party.account.as_ref()).filter(|it| agents.owner(&it.value).is_some())?;
        let listed = agents.route(&party.agent, &payment.currency);
        let (_, used) = sides.iter().find(|(agent, used)| {
            party.agent.is(agent) || listed.as_ref().is_ok_and(|it| it.account == **used)
        })?;
        (given.value != **used).then_some(given)
    });
    let is_stray = |it: &&Given<String>| sides.iter().all(|(_, used)| it.value != **used);
    let mut strays = terms.settles_on.iter().filter(is_stray).chain(of_parties);
    if let Some(Given { element, .. }) = strays.next() {
        let text = format!("{element} is not the account that the file of agents gives");
        return Err(Fault::new("AC01", text));
    }
    let now = Utc::now();
    let day = (terms.is_dated_after(now) && terms.day > open_day).then_some("IntrBkSttlmDt");
    let time = terms.first.as_ref().filter(|it| it.value > now);
    if let Some(element) = day.or(time.map(|it| &*it.element)) {
        let text = format!("{element} is in the future, and the ledger settles at once");
        return Err(Fault::new("DT01", text));
    }
    if let Some(last) = &terms.last {
        set_deadline(payment, millis(last.value), terms.created.map(millis));
    }
    Ok(())
}

/// A hold may be confirmed until it expires, so it must be placed early enough to expire by `last`.
/// It takes at most three quarters of the message's life, and leaves the rest for the way here.
///
/// No clock goes into this, so that a message always becomes the same payment.
fn set_deadline(payment: &mut Payment, last: u64, created: Option<u64>) {
    let mut held = 0;
    if let Some(hold) = &mut payment.hold {
        let life = last.saturating_sub(created.unwrap_or(0));
        hold.ms = (life - life / 4).clamp(1, hold.ms.into()) as u32;
        held = hold.ms.into();
    }
    payment.not_after = Some(Time::from_millis(last.saturating_sub(held).max(1)));
}

/// Says which element the ledger's `too_late` is about.
pub(crate) fn too_late(terms: &Terms) -> Option<Fault> {
    let element = &terms.last.as_ref()?.element;
    let text = format!("too_late: {element} had passed, or left too little time for a hold");
    Some(Fault::new("TM01", text))
}

fn millis(time: DateTime<Utc>) -> u64 {
    time.timestamp_millis().try_into().unwrap_or(0)
}
