//! When a mirror looks for the successor of its identity, and whom it asks.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kedge_books::Member;
use kedge_node_follow::{AFTER_SLEEP, CANVASS, Proof, Search, Successor};
use kedge_trust::{Anchor, Checkpoint, Parent, Pins};
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::Mirror;
use super::backoff::{Backoff, jittered};
use super::chance;
use super::position::GATEWAYS;
use super::seen::Seen;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A fleet that loses the service all at once looks about this often a second, however large it is.
/// Keepers and spares are busy recovering just then, and whoever finds the successor tells the tree.
const LOOKS_A_FLEET: usize = 32;
/// A successor's replicas may need a moment to sign that it has opened.
const LOOKS_AFTER_NEWS: usize = 5;
/// Looks under way at once, whatever news comes.
const MOST_LOOKS: usize = 3;
/// Of the replicas and spares, so few are asked for the newest policy, since a whole fleet asks.
const WITNESSES: usize = 2;

/// One identity's search for the next.
pub(super) struct Lookout<'a> {
    pub mirror: &'a Arc<Mirror>,
    pub search: &'a Search,
    pub noted: &'a Seen,
    pub parent: Option<Parent>,
}

/// A successor that is open, with what it says of the checkpoint that the mirror had `seen`.
pub(super) struct Found {
    pub successor: Successor,
    pub seen: Option<Checkpoint>,
    pub proof: Proof,
}

impl Lookout<'_> {
    /// Replicas, mirrors and the bearers of news are asked side by side, so that dark machines among
    /// one kind, or liars, do not keep the mirror from the others.
    pub async fn successor(&self) -> Found {
        let home = &self.mirror.home;
        let looks = [
            self.while_in_trouble(|| self.machines()).boxed(),
            self.while_in_trouble(|| home.contacts.mirrors_and_others().0)
                .boxed(),
            self.after_news().boxed(),
        ];
        select_all(looks).await.0
    }

    /// A mirror that is only starting does not look. Looks would warm its paths to the replicas, whose
    /// slowness tells a gateway how long to wait for the offer that the whole fleet takes.
    async fn while_in_trouble(&self, nodes: impl Fn() -> Vec<Member>) -> Found {
        loop {
            let mirror = self.mirror;
            let was_current = mirror.mirror_status.lock().open_since.is_some();
            let position = mirror
                .position()
                .filter(|it| was_current && it.place >= GATEWAYS);
            let turns = position.map_or(1, |it| it.fleet.div_ceil(LOOKS_A_FLEET));
            sleep(jittered(LOOK_EVERY * turns as u32)).await;
            let has_trouble = mirror.mirror_status.lock().has_trouble;
            let is_stalled = mirror.is_rejoining() && !mirror.mirror_status.lock().current;
            if (has_trouble || is_stalled)
                && let Some(found) = self.look(&nodes()).await
            {
                return found;
            }
        }
    }

    async fn after_news(&self) -> Found {
        let (mut news, mut looks) = (self.mirror.home.news.subscribe(), FuturesUnordered::new());
        loop {
            tokio::select! {
                _ = news.changed(), if looks.len() < MOST_LOOKS => {
                    self.mirror.doubt.notify_waiters();
                    looks.push(self.look_after(news.borrow_and_update().clone()));
                }
                Some(found) = looks.next() => if let Some(found) = found {
                    return found;
                }
            }
        }
    }

    async fn look_after(&self, bearers: Vec<Member>) -> Option<Found> {
        let mut backoff = Backoff::up_to(LOOK_EVERY);
        // One bearer is a peer, which knows already or not at all.
        for _ in 0..if bearers.len() > 1 {
            LOOKS_AFTER_NEWS
        } else {
            1
        } {
            if let Some(found) = self.look(&bearers).await {
                return Some(found);
            }
            backoff.wait().await;
        }
        None
    }

    async fn look(&self, nodes: &[Member]) -> Option<Found> {
        let mut witnesses = self.voters_and_spares();
        witnesses.shuffle(&mut chance::random());
        witnesses.truncate(WITNESSES);
        witnesses.extend(self.mirror.home.contacts.mirrors_and_others().0);
        let was_current = self.mirror.mirror_status.lock().open_since.is_some();
        let within = if was_current { CANVASS } else { AFTER_SLEEP };
        let successor = self
            .search
            .look(nodes, (&witnesses, within), &self.pins())
            .await?;
        self.prove(successor).await
    }

    pub async fn chosen(&self, anchor: &Anchor) -> Option<Found> {
        let mirrors = self.mirror.home.contacts.mirrors_and_others().0;
        let nodes = [self.machines(), mirrors].concat();
        self.prove(self.search.look_for(anchor, &nodes).await?)
            .await
    }

    async fn prove(&self, successor: Successor) -> Option<Found> {
        let seen = self.noted.or_later(self.mirror).checkpoint;
        let proof = self.search.prove(&successor, seen).await?;
        (proof != Proof::Unlisted).then_some(Found {
            successor,
            seen,
            proof,
        })
    }

    /// Every machine on which a successor may have opened.
    fn machines(&self) -> Vec<Member> {
        let named = Vec::from_iter(self.mirror.home.named.lock().iter().cloned());
        [self.voters_and_spares(), named].concat()
    }

    fn voters_and_spares(&self) -> Vec<Member> {
        let home = &self.mirror.home;
        let spares = home.known.borrow().spares.clone();
        [home.contacts.mirrors_and_others().1, spares].concat()
    }

    fn pins(&self) -> Pins {
        let anchor: &Anchor = &self.mirror.swarm.anchor;
        let own = self.mirror.home.known.borrow().lineage.clone();
        let own = own.and_then(|own| own.accept(anchor).ok());
        let (own, seen) = (
            own.map(|own| own.pins()).unwrap_or_default(),
            self.noted.or_later(self.mirror),
        );
        let rosters = own.roster.into_iter().chain(seen.roster);
        Pins {
            roster: rosters.max_by_key(|roster| roster.version),
            policy: own.policy,
            keepers: own.keepers,
            parent: self.parent.clone(),
        }
    }
}
