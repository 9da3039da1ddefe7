//! Finds out whether the replicas are too far apart for any of them to lead, so that a status can
//! say so. Raft takes no entry unless a majority has answered within its lease.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kedge_books::Member;
use kedge_protocol::{CallRoll, Request as _};
use kedge_rules::quorum::Quorum;
use tokio::time::{Instant, sleep};

use super::Engine;

/// Replicas that are too far apart hold several elections in this time.
const INTERVAL: Duration = Duration::from_secs(10);
/// The fastest of this many calls counts, since load and handshakes only ever add to one.
const TRIES: usize = 3;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn run(engine: Arc<Engine>) {
    let mut term = engine.term();
    loop {
        sleep(INTERVAL).await;
        // One election is no sign of it.
        let before = std::mem::replace(&mut term, engine.term());
        let distance = match term.0 > before.0 + 1 {
            true => to_a_majority(&engine).await,
            false => None,
        };
        *engine.too_far.lock() = distance.filter(|distance| *distance >= engine.lease());
    }
}

async fn to_a_majority(engine: &Engine) -> Option<Duration> {
    let (membership, own) = (engine.membership(), engine.core.host.id);
    let others = membership.members.iter().filter(|(id, _)| **id != own);
    let mut answers = FuturesUnordered::from_iter(
        others.map(|(id, member)| async { (*id, round_trip(engine, member).await) }),
    );
    let (quorum, mut answered) = (Quorum::of(&membership), BTreeSet::from([own]));
    let mut furthest = Duration::ZERO;
    while !quorum.may_commit(|id| answered.contains(id)) {
        if let (id, Some(time)) = answers.next().await? {
            answered.insert(id);
            furthest = furthest.max(time);
        }
    }
    Some(furthest)
}

async fn round_trip(engine: &Engine, member: &Member) -> Option<Duration> {
    let connection = engine.core.host.connection(member);
    let (call, mut fastest) = (CallRoll.under(engine.core.identity), Duration::MAX);
    for _ in 0..TRIES {
        let began = Instant::now();
        connection.ask(&call, CALL_TIMEOUT).await.ok()?;
        fastest = fastest.min(began.elapsed());
    }
    Some(fastest)
}

impl Engine {
    /// Why this replica cannot lead, if that is for its distance and the elections go on.
    pub fn too_far(&self) -> Option<String> {
        self.too_far.lock().map(|distance| {
            format!(
                "a majority of the replicas is a round trip of {} ms from this one, and a leader \
                 needs one within {} ms. Mend the links, or raise leader_timeout",
                distance.as_millis(),
                self.lease().as_millis()
            )
        })
    }
}
