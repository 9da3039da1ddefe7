//! Stands for election as soon as the others could vote, when a leader falls silent.
//!
//! Raft's own timer waits out the lease and then a random time longer than any round trip, so that
//! candidates rarely collide. Here the voters take turns instead, from the end of the lease. Each
//! only asks how the others would vote, so a false alarm disturbs nobody, and where round trips are
//! longer than a turn Raft's timer still follows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kedge_store::ReplicaId;
use tokio::time::{Instant, sleep, sleep_until};

use super::Engine;

/// Time for one candidate's questions and votes to arrive before the next begins.
const TURN: Duration = Duration::from_millis(20);

pub async fn run(engine: Arc<Engine>) {
    let last_heard = || *engine.core.contact.lock();
    let (lease, mut acted_on) = (engine.lease(), None);
    loop {
        let Some(heard) = last_heard().filter(|heard| Some(*heard) != acted_on) else {
            sleep(lease / 2).await;
            continue;
        };
        sleep_until(heard + lease).await;
        if last_heard() != Some(heard) {
            continue;
        }
        let (term, turn) = (engine.term(), turn(&engine));
        sleep_until(Instant::now().max(heard + lease + TURN / 2 + TURN * turn)).await;
        acted_on = Some(heard);
        let is_still_silent = last_heard() == Some(heard) && engine.term() == term;
        if is_still_silent && engine.may_stand.load(Relaxed) {
            let _ = engine.raft.trigger().elect(true).await;
        }
    }
}

/// How many voters go before this one. The leader's own site goes last, as it may have gone with it.
fn turn(engine: &Engine) -> u32 {
    let (membership, leader) = (engine.membership(), engine.candidacy().replica);
    let directory = engine.core.directory.load();
    let site = |id: &ReplicaId| Some(directory.site_of(&membership.members.get(id)?.name));
    let place = |id: &ReplicaId| (site(id) == site(&leader), *id);
    let voters = membership.voters.last().into_iter().flatten();
    voters
        .filter(|id| place(id) < place(&engine.core.host.id))
        .count() as u32
}

impl Engine {
    pub(super) fn lease(&self) -> Duration {
        self.core.host.setup.leader_timeout.get()
    }
}
