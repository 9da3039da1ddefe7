//! The pages that wait for a transaction.
//!
//! One task asks what each round of commits touched, and wakes only the feeds that it may concern.
//! So a feed with nothing to show costs no query, however fast the ledger grows.
//!
//! Invariant: a feed signs up before its first query, so the task has looked no further than that
//! query does, and misses nothing for it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Principal;
use kedge_trust::Seqno;
use kedge_wire::Kinds;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::Api;
use super::query::{Answer, HistoryQuery, Interest, News, Query};

/// The least time between two rounds. Feeds read together, so that they share one confirmation by
/// a majority, and payments do not wait behind their asking.
const ROUND_GAP: Duration = Duration::from_millis(15);
/// The same for feeds of holds, for which a payment is waiting (journal/decisions/reading-holds.md).
const HOLDS_ROUND_GAP: Duration = Duration::from_millis(5);
/// On an idle ledger, how often the task looks whether any feed is left.
const IDLE_GAP: Duration = Duration::from_secs(5);

pub(super) struct Feeds {
    holds: Arc<Rounds>,
    others: Arc<Rounds>,
}

/// The feeds that read at one pace.
struct Rounds {
    gap: Duration,
    waiting: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    round: Option<Instant>,
    feeds: HashMap<u64, (Interest, Arc<Notify>)>,
    last_id: u64,
    is_watched: bool,
}

/// One waiting page. Dropping it signs it off.
pub(super) struct Feed {
    rounds: Arc<Rounds>,
    id: u64,
    wake: Arc<Notify>,
}

impl Default for Feeds {
    fn default() -> Self {
        let [holds, others] = [HOLDS_ROUND_GAP, ROUND_GAP].map(|gap| {
            let waiting = Mutex::default();
            Arc::new(Rounds { gap, waiting })
        });
        Self { holds, others }
    }
}

impl Rounds {
    /// Wakes the feeds that are `concerned`. Gives whether any feed is left to watch for.
    fn wake(&self, concerned: impl Fn(&Interest) -> bool) -> bool {
        let mut waiting = self.waiting.lock();
        let woken = (waiting.feeds.values()).filter(|(interest, _)| concerned(interest));
        woken.for_each(|(_, wake)| wake.notify_one());
        waiting.is_watched = !waiting.feeds.is_empty();
        waiting.is_watched
    }

    /// Waits for the next round, which after a quiet spell is now.
    async fn next(&self) {
        let round = {
            let (round, now) = (&mut self.waiting.lock().round, Instant::now());
            *round.insert(match *round {
                Some(coming) if coming > now => coming,
                last => last.map_or(now, |last| now.max(last + self.gap)),
            })
        };
        sleep_until(round).await;
    }
}

impl Feed {
    /// Signs up, and waits for its first round.
    pub(super) async fn begin(api: &Arc<Api>, interest: Interest, kinds: Option<Kinds>) -> Self {
        let rounds = match kinds {
            Some(Kinds::Holds) => &api.feeds.holds,
            _ => &api.feeds.others,
        };
        let feed = Self::sign_up(api, rounds.clone(), interest);
        rounds.next().await;
        feed
    }

    fn sign_up(api: &Arc<Api>, rounds: Arc<Rounds>, interest: Interest) -> Self {
        let (wake, mut waiting) = (Arc::<Notify>::default(), rounds.waiting.lock());
        waiting.last_id += 1;
        let (id, was_watched) = (
            waiting.last_id,
            std::mem::replace(&mut waiting.is_watched, true),
        );
        waiting.feeds.insert(id, (interest, wake.clone()));
        drop(waiting);
        if !was_watched {
            tokio::spawn(watch(api.clone(), rounds.clone()));
        }
        Self { rounds, id, wake }
    }

    /// Returns once something may have been committed for it, since it signed up or last returned.
    pub(super) async fn woken(&self) {
        self.wake.notified().await;
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.rounds.waiting.lock().feeds.remove(&self.id);
    }
}

async fn watch(api: Arc<Api>, rounds: Arc<Rounds>) {
    let mut news = None;
    loop {
        // With no news to go by, every feed asks for itself, and so reads at least this far.
        let seen = news
            .as_ref()
            .map_or_else(|| api.service.status().commit, |news: &News| news.end);
        if !rounds.wake(|interest| news.as_ref().is_none_or(|news| news.may_concern(interest))) {
            return;
        }
        while timeout(IDLE_GAP, api.service.committed_beyond(seen))
            .await
            .is_err()
        {
            if !rounds.wake(|_| false) {
                return;
            }
        }
        rounds.next().await;
        news = news_after(&api, seen).await;
    }
}

async fn news_after(api: &Api, seen: Seqno) -> Option<News> {
    let query = Query::History(HistoryQuery::News(seen));
    match api
        .service
        .query_in_turn(Principal::Operator, query, Box::pin(async { Ok(()) }))
        .await
    {
        Ok(Answer::News(news)) => Some(news),
        _ => None,
    }
}
