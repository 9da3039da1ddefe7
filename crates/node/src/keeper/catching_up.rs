//! How a keeper gets what the leader cannot bring it: entries from another keeper, or a whole log.
//!
//! Invariant: a listed keeper's sound log gives way only to one that holds it or [`outruns`] it, or to one
//! that a majority of counting keepers holds instead. No replica's word takes anything from it.

use std::cmp::Reverse;
use std::time::Duration;

use kedge_books::Member;
use kedge_local::end_of;
use kedge_peer::Version;
use kedge_protocol::Request;
use kedge_protocol::keeper::{AskEntries, AskWitnessed};
use kedge_rules::keepers::{End, Tally, outruns};
use kedge_store::{Entry, Index};
use kedge_trust::Checkpoint;

use super::fellows::Round;
use super::load::LogSource;
use super::{Held, Keeper};

/// The entries in one reply stop at this size, after the first.
const REPLY_BYTES: usize = 4 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

impl Held {
    pub(super) async fn entries(&self, AskEntries { first, last }: AskEntries) -> Vec<Entry> {
        let range = first.0..last.min(self.log.end().entry.index).0 + 1;
        let mut reader = self.reader.lock().await;
        reader.read_to_a_block(range, REPLY_BYTES).await
    }
}

impl Keeper {
    /// Fetches what the others knew to be released. No leader may be left to release a first listing,
    /// or the log under a record, and a keeper cannot wake without those.
    pub(super) async fn catch_up(&self, held: &Held, round: &Round) {
        let has_no_list = held.lists().voters().is_empty();
        let mut ends = Vec::from_iter(round.values().filter_map(|(fellow, greeted)| {
            let has_record = (greeted.ending.iter()).any(|it| it.fence.record.is_some());
            let end = if has_no_list || has_record {
                greeted.answer.end
            } else {
                greeted.released
            };
            Some((
                end.filter(|_| greeted.answer.identity == held.log.ledger.identity)?,
                fellow,
            ))
        }));
        ends.sort_by_key(|(end, _)| Reverse(*end));
        for (end, fellow) in ends {
            self.fetch(held, fellow, end).await;
        }
    }

    /// Syncs the log of `fellow` up to `wanted`, as far as that can be had and extends this one.
    /// A fence stops that only once the keeper counts: a recovery may then have its end.
    pub(super) async fn fetch(&self, held: &Held, fellow: &Member, wanted: End) {
        let may_append = || {
            let stance = self.stance();
            stance.note.standing.ending.is_none() || !stance.waking.counts()
        };
        self.fetch_if(held, fellow, wanted, may_append).await;
    }

    pub(super) async fn fetch_if(
        &self,
        held: &Held,
        fellow: &Member,
        wanted: End,
        may_append: impl Fn() -> bool,
    ) {
        let (ledger, connection) = (&held.log.ledger, self.host.forwarding_connection(fellow));
        let mut asked_after = None;
        loop {
            held.log.until_held().await;
            let end = held.log.end();
            if end.seqno >= wanted.seqno || asked_after.replace(end) == Some(end) {
                return;
            }
            let (first, last) = (Index::after(Some(end.entry)), wanted.entry.index);
            let call = AskEntries { first, last }.under(ledger.identity);
            let entries = connection
                .ask(&call, CALL_TIMEOUT)
                .await
                .unwrap_or_default();
            // A keeper gives only what it holds. A recovery may name other sources too.
            let given = (entries.last().and_then(end_of)).filter(|_| self.is_fellow(&fellow.key));
            if let Err(why) = held.log.append(entries, |_| may_append()).await {
                tracing::debug!("the entries of {} are not taken: {why}", fellow.name);
            } else if let Some(end) = given {
                held.log.note_held_by_a_fellow(end);
            }
        }
    }

    /// The log that is to take the place of this one. `round` was asked whether it holds `end`.
    pub(super) async fn better_log(
        &self,
        held: &Held,
        end: End,
        round: &Round,
    ) -> Option<LogSource> {
        let stranded_by = self.life.lock().stranded_by.take();
        if held.log.end() != end {
            return None;
        }
        // Before the first listing no keeper has vouched for anything, and only replicas can help.
        if held.lists().voters().is_empty() {
            let leader = self
                .contacts()
                .into_iter()
                .find(|it| Some(it.key) == stranded_by);
            return leader.map(LogSource::Instead);
        }
        let (mut rivals, mut donors) = (Vec::new(), Vec::new());
        for (fellow, greeted) in round.values() {
            let is_here = greeted.answer.identity == held.log.ledger.identity;
            let Some(theirs) = greeted.answer.end.filter(|_| is_here) else {
                continue;
            };
            let agrees = match theirs.seqno < end.seqno {
                true => held.holds_at_hand(theirs.checkpoint()).await,
                false => greeted.holds,
            };
            rivals.extend((agrees == Some(false)).then_some(theirs));
            if agrees != Some(false) && greeted.sealed > end.seqno {
                donors.push((agrees.is_some(), fellow, greeted.released.unwrap_or(theirs)));
            }
        }
        if let Some(rival) = rivals.into_iter().min()
            && let Some(holder) = self.give_way_to(held, rival).await
        {
            self.host.alarm(format!(
                "this keeper held a branch up to seqno {} that was never acknowledged, and has moved \
                 it to set-aside/. Replicas were cloned or rolled back: find them, and stop them",
                end.seqno
            ));
            return Some(LogSource::Instead(holder));
        }
        let &(holds_it, donor, released) = donors.iter().max_by_key(|it| it.0)?;
        self.fetch(held, donor, released).await;
        (held.log.end() == end).then_some(())?;
        if holds_it {
            return Some(LogSource::Beyond(donor.clone(), end));
        }
        // The others have dropped that part, or cannot read it.
        for (_, donor, _) in donors {
            if outruns(self.witnessed_by(held, round, donor).await, &end) {
                return Some(LogSource::Beyond(donor.clone(), end));
            }
        }
        (self.give_way_to(held, released).await).map(LogSource::Instead)
    }

    /// Only a listed keeper with a whole disk is believed.
    async fn witnessed_by(
        &self,
        held: &Held,
        round: &Round,
        fellow: &Member,
    ) -> Option<Checkpoint> {
        let connection = self.host.connection(fellow);
        let (_, greeted) = round.get(&connection.id())?;
        (greeted.answer.is_whole() && held.lists().contains(&connection.id())).then_some(())?;
        (connection.version().await.ok()? >= Version::V5).then_some(())?;
        let call = AskWitnessed.under(held.log.ledger.identity);
        connection.ask(&call, CALL_TIMEOUT).await.ok()?
    }

    /// Sets the log aside if a majority holds `rival` instead, and gives one of those.
    async fn give_way_to(&self, held: &Held, rival: End) -> Option<Member> {
        let mut round = self.greet_all(held, rival.checkpoint(), false).await;
        let (identity, lists) = (held.log.ledger.identity, held.lists());
        round.retain(|id, (_, greeted)| greeted.holds == Some(true) && lists.contains(id));
        let holders = Tally::of(identity, round.values().map(|(_, it)| it.answer.clone()));
        let decided = self.change_note(move |note, waking| {
            waking.set_aside(&mut note.standing, &lists, (rival.checkpoint(), &holders))
        });
        decided.await.ok()?.then_some(())?;
        round.into_values().next().map(|(holder, _)| holder)
    }
}
