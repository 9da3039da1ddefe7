//! Brings back a needed site whose nodes lack entries that the leader can no longer read.
//!
//! Raft would send them its snapshot, which it fetches behind the entries that wait for that very site.
//! So the leader sends them to restore itself. Raft learns how far that has brought them only in a
//! new term, so it then hands over. A sole voter hands over to itself: Raft lets a leader stand again
//! only once a hand-over has run out of time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kedge_books::Member;
use kedge_protocol::{LogStart, Request as _};
use kedge_store::ReplicaId;
use tokio::time::sleep;

use super::Engine;
use super::members::is_cleared;

const INTERVAL: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run(engine: Arc<Engine>) {
    let mut were_restored = false;
    loop {
        sleep(INTERVAL).await;
        let are_restored = send_to_restore(&engine).await;
        // Raft gets one interval to find that out by itself.
        if std::mem::replace(&mut were_restored, are_restored) && are_restored {
            hand_over(&engine).await;
            were_restored = false;
        }
    }
}

/// Says whether some node that Raft cannot supply holds all that is sealed by now.
async fn send_to_restore(engine: &Engine) -> bool {
    let (log, release) = (&engine.core.log, &engine.core.log.release);
    let unreadable = *log.last_unreadable.lock();
    let (Some(unreadable), Some((base, _))) = (unreadable, engine.sealed_end()) else {
        return false;
    };
    if engine.shortfall().is_none() || !engine.has_majority() {
        return false;
    }
    let mut stranded = engine.membership().members;
    stranded.retain(|id, _| {
        release.is_heard(id)
            && release
                .synced(*id)
                .is_none_or(|last| last.index < unreadable)
    });
    let vote = log.vote();
    let call = LogStart { vote, base }.under(engine.core.identity);
    let holds = async |node: &Member| {
        let connection = engine.core.host.connection(node);
        connection.ask(&call, CALL_TIMEOUT).await == Ok(vote)
    };
    engine.leads().is_some() && join_all(stranded.values().map(holds)).await.contains(&true)
}

/// Does nothing unless a successor can be elected.
async fn hand_over(engine: &Engine) {
    let (quorum, members) = (engine.log_summary().quorum, engine.membership().members);
    let own = engine.core.host.id;
    let ask = async |id: ReplicaId| match id == own {
        true => (engine.ping().is_ok()).then_some(id),
        false => is_cleared(engine, members.get(&id)?).await.then_some(id),
    };
    let cleared = join_all(quorum.voters().into_iter().map(ask)).await;
    let cleared = BTreeSet::from_iter(cleared.into_iter().flatten());
    let is_alone = quorum.voters() == BTreeSet::from([own]);
    let may_succeed =
        |id: &&ReplicaId| (**id != own || is_alone) && quorum.after_change().contains(id);
    let successor =
        (cleared.iter().filter(may_succeed)).max_by_key(|id| engine.core.log.release.synced(**id));
    if let Some(successor) = successor.filter(|_| quorum.may_elect(|id| cleared.contains(id))) {
        tracing::info!("a needed site has restored, so this replica hands over");
        let _ = engine.raft.trigger().transfer_leader(successor.0).await;
    }
}
