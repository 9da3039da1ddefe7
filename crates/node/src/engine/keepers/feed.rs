//! Feeds one keeper for one term.
//!
//! Each block leaves the moment that Raft commits it, whatever is still unanswered, so a payment
//! waits for one round trip and one sync. Nothing here is shared between keepers: a slow one fills
//! only its own pipeline.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryFutureExt};
use kedge_books::Member;
use kedge_local::{LogReader, end_of};
use kedge_peer::Version;
use kedge_protocol::keeper::{Delivery, HasHistory, Keep, KeepTimed, Pulse};
use kedge_protocol::{Connection, Reading, Refusal, Request};
use kedge_rules::keepers::{Answer, End};
use kedge_store::{Entry, EntryId};
use kedge_trust::{Checkpoint, Fingerprint, Format, Seqno, Term, Time};
use tokio::time::{Instant, sleep, sleep_until};

use crate::engine::release::{Lies, Turn};
use crate::engine::{Core, Engine};

/// Messages in flight: enough that none for a far keeper waits for an answer.
const PIPELINE: usize = 64;
/// No further message leaves while those in flight have this many bytes.
const PIPELINE_BYTES: usize = 32 << 20;
/// The entries in one message stop at this size, after the first.
const MESSAGE_BYTES: usize = 4 << 20;
const HEARTBEAT: Duration = Duration::from_millis(100);
/// The same for a listed keeper that does not count yet, since payments may wait for it to.
const WAKING_HEARTBEAT: Duration = Duration::from_millis(10);
/// Signs of life are at least this far apart, however many messages there are.
const PULSE_INTERVAL: Duration = Duration::from_millis(20);
/// How often the last release is told again.
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
const HISTORY_INTERVAL: Duration = Duration::from_millis(500);
/// A keeper whose clock is slow keeps pace with the ledger, a little behind it.
const BRIEF_WAIT_MILLIS: u64 = 2000;
const RETRY: Duration = Duration::from_millis(50);
/// Long enough for a keeper to sync a full pipeline on a slow disk.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn run(engine: Arc<Engine>, term: Term, keeper: Member) {
    let connection = Connection::new(engine.core.host.setup.network.clone(), keeper);
    tokio::join!(biased; keep_feeding(&engine, term, &connection), watch_history(&engine.core, &connection));
}

/// Learns whether a keeper that works could also give a recovery all the history.
async fn watch_history(core: &Core, connection: &Connection) {
    let (release, call) = (&core.log.release, HasHistory.under(core.identity));
    loop {
        let mut pause = HEARTBEAT;
        if let Some(start) = release.working_start(&connection.id())
            && let Ok(is_complete) = connection.ask(&call, CALL_TIMEOUT).await
        {
            release.note_history(connection.id(), start, is_complete);
            pause = if is_complete { HISTORY_INTERVAL } else { pause };
        }
        sleep(pause).await;
    }
}

async fn keep_feeding(engine: &Engine, term: Term, connection: &Connection) {
    let core = &*engine.core;
    loop {
        let feed = Feed {
            engine,
            core,
            term,
            connection,
            reader: core.ledger.reader(),
            sent: None,
            told_released: None,
            heartbeat: HEARTBEAT,
            pulsed: None,
        };
        let Err(why) = feed.run().await;
        tracing::debug!("{} is not being fed: {why}", connection.peer().name);
        sleep(RETRY).await;
    }
}

/// Gives the wait for the answer, and for the latest time and format that the keeper takes. One of 0.5.0
/// takes any time.
async fn send(
    connection: &Connection,
    identity: Fingerprint,
    keep: Keep,
) -> Result<impl Future<Output = Result<(Answer, Reading), Refusal>> + use<>, Refusal> {
    Ok(if connection.version().await? >= Version::V4 {
        let call = KeepTimed(keep).under(identity);
        Either::Left(connection.send(&call, CALL_TIMEOUT).await)
    } else {
        let answer = connection.send(&keep.under(identity), CALL_TIMEOUT).await;
        let reading = Reading {
            newest_format: Format::V4.into(),
            ..Reading::at(Time::MAX)
        };
        Either::Right(answer.map_ok(move |answer| (answer, reading)))
    })
}

struct Feed<'a> {
    engine: &'a Engine,
    core: &'a Core,
    term: Term,
    connection: &'a Connection,
    reader: LogReader,
    /// Where the keeper's log ends once it has all that is in flight, if it may be sent more.
    sent: Option<End>,
    told_released: Option<(Seqno, Instant)>,
    heartbeat: Duration,
    pulsed: Option<Instant>,
}

/// What a message stood for.
#[derive(Clone, Copy)]
struct Asked {
    turn: Turn,
    committed: Option<EntryId>,
    /// The last seqno in its entries.
    through: Option<Seqno>,
    bytes: usize,
}

impl Feed<'_> {
    /// Runs until the keeper fails to take a message.
    async fn run(mut self) -> Result<std::convert::Infallible, Refusal> {
        let release = &self.core.log.release;
        let (mut commits, mut questions) =
            (release.committed.subscribe(), release.question.subscribe());
        let (mut in_flight, mut bytes) = (FuturesOrdered::new(), 0);
        let mut last: Option<(Asked, Instant)> = None;
        loop {
            let committed = *commits.borrow_and_update();
            let question = *questions.borrow_and_update();
            let committed = committed.filter(|it| it.term == self.term);
            let has_room = in_flight.len() < PIPELINE && bytes < PIPELINE_BYTES;
            let delivery = match committed.filter(|_| has_room) {
                Some(committed) => self.next_delivery(committed).await,
                None => None,
            };
            // A keeper whose syncs are slow must not take its own delay for the leader's silence. A
            // call's timeout bounds the heartbeats that are in flight.
            let heartbeat = if in_flight.is_empty() {
                self.heartbeat
            } else {
                HEARTBEAT
            };
            let is_due = last.is_none_or(|(asked, when)| {
                has_room && (asked.committed < committed || asked.turn < question)
                    || when.elapsed() >= heartbeat
            });
            let sends = delivery.is_some() || is_due;
            if sends {
                let entries = delivery.as_ref().map_or(&[][..], |it| &it.entries);
                let asked = Asked {
                    turn: release.next_turn(),
                    committed,
                    through: entries.last().and_then(Entry::block).map(|it| it.last()),
                    bytes: entries.iter().map(Entry::encoded_len).sum(),
                };
                let released = delivery.is_none().then(|| self.news_of_release()).flatten();
                let keep = Keep {
                    released,
                    delivery,
                    pulse: self.pulse(),
                };
                let answer = send(self.connection, self.core.identity, keep).await?;
                in_flight.push_back(async move { (asked, answer.await) });
                (last, bytes) = (Some((asked, Instant::now())), bytes + asked.bytes);
            }
            let next_beat = last.map_or_else(Instant::now, |(_, when)| when + heartbeat);
            tokio::select! {
                biased;
                Some((asked, answer)) = in_flight.next() => {
                    bytes -= asked.bytes;
                    self.note(asked, answer?)?;
                }
                () = std::future::ready(()), if sends => {}
                _ = commits.changed(), if has_room => {}
                _ = questions.changed(), if has_room => {}
                () = sleep_until(next_beat) => {}
            }
        }
    }

    /// The next entries that the keeper lacks of those up to `committed`.
    async fn next_delivery(&mut self, committed: EntryId) -> Option<Delivery> {
        let (from, log) = (self.sent?, &self.core.log);
        let target = log.window.read().end_by(committed.index)?;
        (from.seqno < target.seqno && log.release.may_feed(self.term)).then_some(())?;
        let range = from.entry.index.0 + 1..target.entry.index.0 + 1;
        let entries = match self.place(&from, None) {
            Lies::Outside => Vec::new(),
            _ => self.reader.read_to_a_block(range, MESSAGE_BYTES).await,
        };
        self.sent = entries.last().and_then(end_of);
        let after = self.sent.map_or(target, |_| from).checkpoint();
        let entries = self.core.packer.pack(entries).await;
        Some(Delivery::new(after, entries, &self.core.signer()?.key))
    }

    fn pulse(&mut self) -> Option<Pulse> {
        (self
            .pulsed
            .is_none_or(|last| last.elapsed() >= PULSE_INTERVAL))
        .then_some(())?;
        let pulse = self.engine.pulse(self.term)?;
        self.pulsed = Some(Instant::now());
        Some(pulse)
    }

    /// What this leader has released, signed, unless the keeper has just been told.
    ///
    /// A keeper restarts or reloads between two messages, so no call fails. If it were told only once, it
    /// would not commit the last block before the next payment.
    fn news_of_release(&mut self) -> Option<Bytes> {
        let seqno = self.core.applied.borrow().seqno;
        let signer = self.core.signer()?;
        let is_known =
            |(told, when): (Seqno, Instant)| told >= seqno && when.elapsed() < RELEASE_INTERVAL;
        let is_news = seqno > Seqno(0) && !self.told_released.is_some_and(is_known);
        (is_news && seqno <= self.sent?.seqno).then_some(())?;
        let released: Checkpoint = self.core.ledger.checkpoint_at(seqno)?;
        self.told_released = Some((seqno, Instant::now()));
        Some(released.sign(&signer.key, signer.ledger, signer.epoch))
    }

    /// How `end` lies, as shown in answer to a message that left with the log `committed` so far.
    fn place(&self, end: &End, committed: Option<EntryId>) -> Lies {
        let window = self.core.log.window.read();
        match window.end_by(end.entry.index) {
            Some(own) if own == *end => {
                let adds_nothing = |last: &EntryId| window.end_by(last.index) == Some(own);
                Lies::Within(committed.filter(adds_nothing).unwrap_or(own.entry))
            }
            None if window
                .sealed_end()
                .is_some_and(|(_, sealed)| end.seqno < sealed) =>
            {
                Lies::Earlier
            }
            _ => Lies::Outside,
        }
    }

    fn note(&mut self, asked: Asked, (answer, reading): (Answer, Reading)) -> Result<(), Refusal> {
        let (log, end, latest) = (&self.core.log, answer.end, reading.time);
        if answer.keeper != self.connection.id() {
            return Err(Refusal::catching_up("it answers for another keeper"));
        }
        let lies = end.map_or(Lies::Outside, |end| self.place(&end, asked.committed));
        let is_waking = !answer.counts && log.release.keeper_lists().contains(&answer.keeper);
        self.heartbeat = if is_waking {
            WAKING_HEARTBEAT
        } else {
            HEARTBEAT
        };
        self.sent = self.sent.max(end).filter(|_| !answer.is_fenced);
        self.core.stamps.note_keeper(&answer, reading);
        let next = end.and_then(|it| log.window.read().time_after(it.entry.index));
        let waits = next.is_some_and(|it| it.millis() > latest.millis() + BRIEF_WAIT_MILLIS);
        log.release.note_waiting(answer.keeper, waits);
        log.note_kept(self.term, asked.turn, (answer, lies));
        match end.map(|end| end.seqno) < asked.through {
            true => Err(Refusal::catching_up("it did not take its entries")),
            false => Ok(()),
        }
    }
}
