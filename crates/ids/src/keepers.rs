//! Asking keepers about the ids whose runs this node lacks, as after a recovery onto empty machines.
//! The keepers are warm, so a reopen need not wait for filters, which grow with the ledger.
//!
//! Invariants:
//! - A keeper answers only if its log has the asker's root, and it has itself searched all that the
//!   asker cannot. Otherwise: a keeper is down for an hour; it is the first to answer the new leader;
//!   and every payment of that hour is paid again.
//! - It gives only seqnos. The asker reads and verifies each transaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::select_ok;
use futures::stream::{self, StreamExt};
use futures::{FutureExt, TryFutureExt};
use kedge_books::{IdKey, Member};
use kedge_peer::{Network, Version};
use kedge_protocol::keeper::{FindIds, IdMatches};
use kedge_protocol::{Connections, Refusal, Request, TypedCall};
use kedge_tasks::offload;
use kedge_trust::{Checkpoint, Code, Fingerprint, Seqno};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::Ids;
use crate::follow::View;
use crate::search::Sought;

/// Look-ups that come within this time share a trip, up to about this many ids.
const GATHERING: Duration = Duration::from_millis(2);
const IDS_A_TRIP: usize = 16 << 10;
const TRIPS_AT_ONCE: usize = 64;
const WAITING: usize = 1 << 16;
/// The keeper that answered last is asked alone for this long, and then all are.
pub(crate) const HEAD_START: Duration = Duration::from_millis(250);
const TRIP_TIMEOUT: Duration = Duration::from_secs(2);
/// How a keeper refuses if it lacks a run, or cannot read it.
const BLIND: Code = Code::StorageFailed;

/// One look-up's part of a trip.
pub(crate) type Question = (FindIds, oneshot::Sender<Result<IdMatches, Unanswered>>);

/// Why no keeper has answered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unanswered {
    /// They are silent, or not ready for the question.
    Unheard,
    /// Some say that they lack what it takes.
    Blind,
}

struct Keepers<F> {
    identity: Fingerprint,
    named: F,
    connections: Connections,
    favourite: Mutex<Option<Member>>,
}

impl Ids {
    /// Lets look-ups ask the keepers that `named` gives, for as long as it is polled.
    pub async fn consult(
        &self,
        network: Arc<dyn Network>,
        identity: Fingerprint,
        named: impl Fn() -> Vec<Member> + Sync,
    ) {
        let keepers = Keepers {
            identity,
            named,
            connections: Connections::new(network),
            favourite: Mutex::default(),
        };
        let (sender, questions) = mpsc::channel::<Question>(WAITING);
        *self.0.questions.lock() = Some(sender);
        if !self.until(|_| true).await.cover.is_ready() {
            ((keepers.named)().iter()).for_each(|keeper| keepers.connections.to(keeper).warm());
        }
        let gather = |mut questions: mpsc::Receiver<Question>| async move {
            let mut trip = vec![questions.recv().await?];
            sleep(GATHERING).await;
            let mut ids = trip[0].0.ids.len();
            while ids < IDS_A_TRIP
                && let Ok(next) = questions.try_recv()
            {
                ids += next.0.ids.len();
                trip.push(next);
            }
            Some((trip, questions))
        };
        let trips = stream::unfold(questions, gather);
        (trips.for_each_concurrent(TRIPS_AT_ONCE, |trip| keepers.answer(trip))).await;
    }

    /// Where a keeper says that `ids` may have been used, having searched at least up to `through`.
    pub(crate) async fn ask_keepers(
        &self,
        view: &View,
        ids: Vec<Sought>,
        through: Seqno,
    ) -> Result<IdMatches, Unanswered> {
        let question = FindIds {
            ids: ids.into_iter().map(|(key, date)| (key.0, date)).collect(),
            through,
            history: view.cut,
        };
        let (answer, answered) = oneshot::channel();
        let questions = self.0.questions.lock().clone();
        drop(questions.map(|it| it.try_send((question, answer))));
        answered.await.unwrap_or(Err(Unanswered::Unheard))
    }

    /// A keeper's answer, from its own disk alone. `holds` says whether its log has passed a root.
    pub async fn find<F: Future<Output = bool>>(
        &self,
        asked: FindIds,
        holds: impl FnOnce(Checkpoint) -> F,
    ) -> Result<IdMatches, Refusal> {
        let lags = || Refusal::catching_up("this keeper has not come so far in that history");
        let view = timeout(HEAD_START, self.reaching(asked.through)).await;
        let view = view.map_err(|_| lags())?;
        if view.cut != asked.history && !holds(asked.history).await {
            return Err(lags());
        }
        let place = self.0.asked.clone().acquire_owned().await;
        let search = move || {
            let ids = asked.ids.into_iter().map(|(key, date)| (IdKey(key), date));
            let seqnos = view.matches(&view.screen(ids, Seqno(0)));
            drop(place);
            Ok(IdMatches {
                seqnos: seqnos.map_err(|why| Refusal::new(BLIND, why.to_string()))?,
                forgotten: view.cover.newest_forgotten(),
            })
        };
        offload(search).await
    }
}

impl<F: Fn() -> Vec<Member> + Sync> Keepers<F> {
    /// Makes one trip for all `questions`.
    async fn answer(&self, questions: Vec<Question>) {
        let asked = || questions.iter().map(|(asked, _)| asked);
        let history = asked().map(|it| it.history).max_by_key(|it| it.seqno);
        let call = FindIds {
            ids: asked().flat_map(|it| it.ids.iter().copied()).collect(),
            through: asked().map(|it| it.through).max().unwrap_or_default(),
            history: history.expect("a trip has a question"),
        };
        let call = call.under(self.identity);
        let is_any_blind = AtomicBool::new(false);
        let asking = self.ask_any(&call, &is_any_blind);
        let Ok(Some(mut all)) = timeout(TRIP_TIMEOUT, asking).await else {
            tracing::debug!("no keeper has answered for {} look-ups", questions.len());
            let why = match is_any_blind.load(Relaxed) {
                true => Unanswered::Blind,
                false => Unanswered::Unheard,
            };
            return (questions.into_iter()).for_each(|(_, answer)| drop(answer.send(Err(why))));
        };
        all.seqnos.sort_unstable();
        let (mut rest, mut start) = (all.seqnos.as_slice(), 0);
        for (asked, answer) in questions {
            let (end, own) = (start + asked.ids.len(), rest);
            rest = &rest[rest.partition_point(|(position, _)| *position < end)..];
            let own = own[..own.len() - rest.len()].iter();
            let _it_may_have_gone = answer.send(Ok(IdMatches {
                seqnos: own.map(|(at, seqno)| (at - start, *seqno)).collect(),
                forgotten: all.forgotten,
            }));
            start = end;
        }
    }

    async fn ask_any(
        &self,
        call: &TypedCall<IdMatches>,
        is_any_blind: &AtomicBool,
    ) -> Option<IdMatches> {
        let (mut others, favourite) = ((self.named)(), self.favourite.lock().clone());
        let first = others
            .extract_if(.., |it| Some(&*it) == favourite.as_ref())
            .next();
        let note = |why: &Refusal| _ = is_any_blind.fetch_or(why.is(BLIND), Relaxed);
        let ask = |keeper: Member| self.ask(keeper, call).inspect_err(note).boxed();
        let mut asking = Vec::new();
        if let Some(mut first) = first.map(ask) {
            match timeout(HEAD_START, &mut first).await {
                Ok(Ok((matches, _))) => return Some(matches),
                Ok(Err(_)) => {}
                Err(_) => asking.push(first),
            }
        }
        asking.extend(others.into_iter().map(ask));
        let asking = Some(asking).filter(|it| !it.is_empty())?;
        let (matches, keeper) = select_ok(asking).map_ok(|(first, _)| first).await.ok()?;
        *self.favourite.lock() = Some(keeper);
        Some(matches)
    }

    async fn ask(
        &self,
        keeper: Member,
        call: &TypedCall<IdMatches>,
    ) -> Result<(IdMatches, Member), Refusal> {
        let connection = self.connections.to(&keeper);
        if connection.version().await? < Version::V4 {
            return Err(Refusal::catching_up("its release looks up no ids"));
        }
        // A limit below the trip's own ends a connection that has fallen silent.
        let matches = connection.ask(call, TRIP_TIMEOUT / 2).await;
        let note = |why: &Refusal| tracing::debug!("{} looked up no ids: {why}", keeper.name);
        Ok((matches.inspect_err(note)?, keeper))
    }
}
