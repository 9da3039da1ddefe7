//! Tells beforehand that the service could not recover by itself if its replicas died now.
//!
//! The leader takes a recovery's first step with the replicas left out, and stops where the fence
//! would come. So the alarm has the recovery's own judgement, in its own words.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_peer::Network;
use kedge_recovery::{Kind, Plan, Unattended, foresee_unattended};
use kedge_rules::keepers::unattended::FEWEST_SEATS;
use tokio::time::{Instant, sleep, timeout};

use crate::replica::Replica;

const INTERVAL: Duration = Duration::from_secs(5);
/// The same after a failure, or while this node has nothing to try.
const RETRY: Duration = Duration::from_secs(1);
/// A spare or keeper that restarts raises no alarm within this time.
const GRACE: Duration = Duration::from_secs(3);
/// Longer than a recovery waits for a silent machine.
const LONGEST: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub(super) struct Obstacle {
    why: String,
    /// Those that it was found with. It says nothing of others, such as an operator has just added.
    spares: Vec<Member>,
    since: Instant,
    has_lasted: bool,
}

impl Replica {
    pub(super) async fn keep_forecasting(&self, network: Arc<dyn Network>) -> Infallible {
        let mut pause = RETRY;
        loop {
            sleep(std::mem::replace(&mut pause, RETRY)).await;
            let found = match self.plan_without_replicas() {
                Some(plan) => {
                    let spares = plan.spares.clone();
                    let why = obstacle_to(plan, network.clone()).await;
                    pause = why.as_ref().map_or(INTERVAL, |_| RETRY);
                    why.map(|why| (why, spares))
                }
                None => None,
            };
            let mut known = self.unattended.obstacle.lock();
            let before = known.take();
            *known = found.map(|(why, spares)| {
                let before = before.filter(|it| it.spares == spares);
                let since = before.map_or_else(Instant::now, |it| it.since);
                Obstacle {
                    why,
                    spares,
                    since,
                    has_lasted: since.elapsed() >= GRACE,
                }
            });
        }
    }

    pub(super) fn lasting_obstacle(&self) -> Option<String> {
        let known = self.unattended.obstacle.lock().clone()?;
        let is_current = self.known_directory()?.spares().eq(&known.spares);
        (known.has_lasted && is_current).then_some(known.why)
    }

    /// `None` unless this replica leads a service that takes payments, and is to recover by itself.
    fn plan_without_replicas(&self) -> Option<Plan> {
        let engine = self.open().ok()?.engine.clone();
        let directory = engine.core.directory.load();
        directory.recover_after()?;
        (!engine.keepers_heard()?.too_few && engine.is_at_work()).then_some(())?;
        let keepers = &directory.keeper_list(&engine.core.identity)?.keepers;
        Some(Plan {
            spares: directory.spares().cloned().collect(),
            keepers: keepers.iter().map(Member::from).collect(),
            kind: Kind::Unattended(Unattended {
                runner: self.host.id,
                silences: Vec::new(),
                looks: Vec::new(),
                dark: Default::default(),
                next_keepers: Vec::new(),
                makes_do: false,
            }),
            ..Plan::new((**self.anchor.load()).clone(), Vec::new(), self.random())
        })
    }
}

async fn obstacle_to(plan: Plan, network: Arc<dyn Network>) -> Option<String> {
    let spares = plan.spares.len();
    if spares < FEWEST_SEATS {
        return Some(format!(
            "it needs three spares, and has {spares}. Add more, or give replicas their seats back \
             with `kedge apply`"
        ));
    }
    match timeout(LONGEST, foresee_unattended(plan, network)).await {
        Ok(judged) => judged.err().map(|why| why.message),
        Err(_) => Some("its spares or keepers do not finish a recovery's first step".into()),
    }
}
