//! Finding a file that 0.3.0 sent with other spaces or line ends in its references.
//!
//! That release named a file's channel by a hash of its very text. The file comes back trimmed a
//! week later, its channel is unused, and it is paid again. So its rows must lead to the channel.

use std::collections::{BTreeMap, HashMap, HashSet};

use kedge_books::RecordedPayment;
use kedge_client::wire::{PaymentResult, SearchRequest, Unread};
use kedge_client::{Client, Error, Payment};
use kedge_history::FILE_CHANNELS;
use kedge_trust::Time;

use super::label::hash_of;
use super::plan::{Channel, Holds};
use super::search::{self, Span, compared};

/// Where 0.3.0 and earlier releases sent these rows, unless they were given a channel.
pub fn channel_of(rows: impl Iterator<Item = Payment>) -> String {
    format!("{FILE_CHANNELS}{}", hash_of(rows))
}

/// The channels of such files that have all of these `requests`, or were cut short after some;
/// and the holes that may hide one.
pub async fn channels(
    client: &Client,
    requests: &[&[Payment]],
) -> Result<(Vec<Channel>, Vec<Unread>), Error> {
    let listed = client.channels().await?.into_iter();
    let is_hash = |text: &str| text.len() == 32 && hex::decode(text).is_ok();
    let former = listed.filter(|it| it.channel.strip_prefix(FILE_CHANNELS).is_some_and(is_hash));
    let former = HashMap::<_, _>::from_iter(former.map(|it| (it.channel, it.sequence)));
    if former.is_empty() {
        return Ok(Default::default());
    }
    let probes = search::probes(requests[0].len()).map(|at| compared(requests[0][at].clone()));
    let probes = HashSet::<_>::from_iter(probes);
    let which = SearchRequest {
        payments: probes.iter().cloned().collect(),
        ..SearchRequest::default()
    };
    let mut alike = BTreeMap::<_, (Option<Time>, HashSet<_>)>::new();
    let mut note = |sent: &RecordedPayment, result: PaymentResult| {
        if sent.sequence == 1 && former.contains_key(&sent.channel) {
            let first = alike.entry(sent.channel.clone()).or_default();
            first.0 = result.time;
            first.1.insert(compared(sent.payment()));
        }
    };
    let (all, mut hiding) = (Span::Since(Time::UNSET), Vec::new());
    let rows = requests.iter().copied().flatten().cloned().map(compared);
    for hole in search::find(client, [which], &all, &mut note).await? {
        let rows = HashSet::<_>::from_iter(rows.clone());
        let is_own = |row| rows.contains(&compared(row));
        for (name, last) in &former {
            if !search::has_none_in(client, (name, *last), &all, hole, is_own).await? {
                hiding.push(hole);
                break;
            }
        }
    }
    let mut found = Vec::new();
    for (name, (time, _)) in alike.into_iter().filter(|it| it.1.1.is_superset(&probes)) {
        let (last, since) = (former[&name], Span::Since(time.unwrap_or(Time::UNSET)));
        let holds = holds(client, (&name, last), &since, requests).await?;
        found.extend(holds.map(|holds| Channel { name, last, holds }));
    }
    Ok((found, hiding))
}

/// What the channel has, unless that is another file.
async fn holds(
    client: &Client,
    (name, last): (&str, u64),
    since: &Span,
    requests: &[&[Payment]],
) -> Result<Option<Holds>, Error> {
    let mut sent = Vec::new();
    for (sequence, own) in (1..=last).zip(requests) {
        let rows = search::request(client, (name, sequence), since, false).await?;
        let theirs = rows.values().cloned().map(compared);
        if !theirs.eq(own.iter().cloned().map(compared)) {
            return Ok(None);
        }
        sent.extend(rows.into_values());
    }
    let is_whole = channel_of(sent.into_iter()) == name;
    Ok(match last < requests.len() as u64 {
        true => (!is_whole).then_some(Holds::OneAlike),
        false => is_whole.then_some(Holds::ThisFile),
    })
}
