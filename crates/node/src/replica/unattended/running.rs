//! Waits until a recovery is due and it is this node's turn, and runs it, until one succeeds.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use kedge_books::Member;
use kedge_peer::Network;
use kedge_protocol::Connections;
use kedge_protocol::keeper::Silent;
use kedge_protocol::steps::{Contact, KeeperReport};
use kedge_recovery::{Kind, Plan, Unattended, recover_unattended};
use kedge_rules::keepers::unattended::{FEWEST_SEATS, RUN_PATIENCE, backoff, may_be_seated};
use kedge_store::ReplicaId;
use kedge_trust::Anchor;
use tokio::time::{Instant, sleep, timeout};

use super::vigil::furthest;
use crate::keeper::LONG_WAIT;
use crate::replica::Replica;

/// How long each node gives the one before it to raise its fence.
const TURN: Duration = Duration::from_millis(400);
/// How long two replicas wait for a third node, before they finish a recovery by themselves.
const THIRD_SEAT: Duration = Duration::from_secs(3);
/// How often a node looks at its reports, if no new one comes.
const IDLE: Duration = Duration::from_millis(250);

impl Replica {
    pub(super) async fn take_turns(
        &self,
        network: Arc<dyn Network>,
        connections: &Arc<Connections>,
    ) -> Infallible {
        let (mut failures, mut due_since, mut waits_since) = (0, None, Instant::now());
        loop {
            let _either_way = timeout(IDLE, self.unattended.news.notified()).await;
            let _only_run = self.unattended.running.lock().await;
            let anchor = self.anchor.load_full();
            let is_due = || **self.anchor.load() == *anchor && self.signs().due().is_some();
            if !is_due() {
                (failures, due_since) = (0, None);
                self.note_calm(&mut waits_since);
                continue;
            }
            let Some(plan) = self.plan_if_own_turn(&anchor, &mut due_since) else {
                continue;
            };
            let identity = anchor.fingerprint();
            // It may have been off during a last resort, and has had no roll call to find that out.
            if self.lasting.lock().open_since.is_none() && !self.host.is_fenced(&identity) {
                self.look_for_recovery(Duration::ZERO).await;
            }
            let mut looks = plan.unattended().into_iter().flat_map(|it| &it.looks);
            if let Err(why) = self.check_not_ended(&identity, looks.any(|it| it.record.is_some())) {
                self.note_failure(&why.message);
                continue;
            }
            tracing::warn!("the keepers hear no leader of identity {identity}; recovering it");
            match recover_unattended(plan, network.clone(), connections.clone(), &is_due).await {
                Ok(outcome) => {
                    let steps =
                        (outcome.steps.iter()).map(|it| format!("{} {:.3}", it.name, it.seconds));
                    let steps = Vec::from_iter(steps).join(", ");
                    tracing::info!("recovered identity {identity} unattended; seconds: {steps}");
                    self.note_trouble(None);
                    waits_since = Instant::now();
                }
                Err(refused) => {
                    self.note_failure(&refused.refusal.message);
                    failures += 1;
                    let pause = backoff(failures, self.random());
                    let _either_way = timeout(pause, async {
                        while is_due() {
                            sleep(IDLE).await;
                        }
                    })
                    .await;
                }
            }
        }
    }

    fn note_failure(&self, why: &str) {
        self.note_trouble(Some(format!(
            "the keepers call for a recovery, which this node keeps trying: {why}"
        )));
    }

    /// No recovery is due. `waits_since` is when the service was last seen to need none.
    fn note_calm(&self, waits_since: &mut Instant) {
        let is_led = (self.running()).is_some_and(|it| it.engine.is_at_work());
        if is_led && self.open().is_ok() {
            self.signs().forget_reports();
        }
        let silence = self.known_directory().and_then(|it| it.recover_after());
        let expects_one = silence.is_some() || self.signs().is_unattended;
        let keepers = self.known_keepers().filter(|_| expects_one && !is_led);
        if keepers.is_none() {
            *waits_since = Instant::now();
        }
        let is_late = waits_since.elapsed() > silence.unwrap_or_default() + LONG_WAIT;
        self.note_trouble(keepers.filter(|_| is_late).map(|keepers| {
            format!(
                "this node hears no leader, and no recovery can start until a majority of the \
                 keepers reports that too. These do not: {}. Their status says why",
                self.signs().unreporting(&keepers).join(", ")
            )
        }));
    }

    /// `due_since` is since when a recovery has been due with no run at work.
    fn plan_if_own_turn(&self, anchor: &Anchor, due_since: &mut Option<Instant>) -> Option<Plan> {
        let (signs, since) = (self.signs(), due_since.take());
        let reports = signs.due()?;
        let is_rivals = |it: &&Silent| {
            it.last_step.is_some_and(|ago| ago < RUN_PATIENCE)
                && it.look.word.statement.runner != Some(self.host.setup.key)
        };
        (!reports.iter().any(is_rivals)).then_some(())?;
        let since = *due_since.insert(since.unwrap_or_else(Instant::now));
        let dark = signs
            .links()
            .into_iter()
            .filter(|(_, it)| *it != Contact::Works);
        let dark = BTreeSet::from_iter(dark.map(|(id, _)| id).filter(|id| *id != self.host.id));
        let look = furthest(&reports)?;
        let listed = look.replicas.iter().chain(&look.outlook.spares);
        let live = Vec::from_iter(listed.filter(|node| !dark.contains(&ReplicaId::of(&node.key))));
        let ids = |nodes: &[&Member]| nodes.iter().map(|it| ReplicaId::of(&it.key)).collect();
        let makes_do = since.elapsed() >= THIRD_SEAT
            && reports.iter().any(|it| it.look.is_in_mid_recovery())
            && may_be_seated(&ids(&Vec::from_iter(&look.replicas)), &ids(&live));
        if live.len() < FEWEST_SEATS && !makes_do {
            let names = Vec::from_iter(live.iter().map(|node| &*node.name)).join(" and ");
            self.note_failure(&format!(
                "it needs three listed replicas or spares, and hears only {names}. Bring more back, or \
                 run a recovery by hand"
            ));
            return None;
        }
        // A rival that has begun is only slow. One that keeps looking in vain delays this node once.
        let has_rival = self
            .unattended
            .looked_at
            .lock()
            .is_some_and(|it| it.elapsed() < RUN_PATIENCE);
        let wait = TURN * turn_of(self.host.id, &live, look)? + RUN_PATIENCE * u32::from(has_rival);
        (since.elapsed() >= wait).then_some(())?;
        let behind_fence = (reports.iter().map(|it| &it.fenced_by)).max_by_key(|it| it.len());
        let silences = (reports.iter().map(|it| &it.word)).chain(behind_fence?);
        Some(Plan {
            spares: look.outlook.spares.clone(),
            keepers: BTreeSet::from_iter(look.keepers.clone())
                .into_iter()
                .collect(),
            kind: Kind::Unattended(Unattended {
                runner: self.host.id,
                silences: silences.cloned().collect(),
                looks: reports.iter().map(|it| it.look.clone()).collect(),
                dark,
                next_keepers: Vec::new(),
                makes_do,
            }),
            ..Plan::new(anchor.clone(), look.replicas.clone(), self.random())
        })
    }

    pub(super) fn random(&self) -> u64 {
        u64::from_le_bytes((self.host.setup.entropy)().as_chunks().0[0])
    }
}

/// How many of the `live` nodes go before `own`. Those in the fullest site are nearest to the seats.
fn turn_of(own: ReplicaId, live: &[&Member], look: &KeeperReport) -> Option<u32> {
    let sites = BTreeMap::from_iter(look.settings.sites.iter().map(|(id, site)| (id, site)));
    let live = Vec::from_iter(live.iter().map(|node| ReplicaId::of(&node.key)));
    let place = |id: &ReplicaId| {
        let beside = live.iter().filter(|it| sites.get(it) == sites.get(id));
        (Reverse(beside.count()), *id)
    };
    let before = live.iter().filter(|id| place(id) < place(&own));
    live.contains(&own).then_some(before.count() as u32)
}
