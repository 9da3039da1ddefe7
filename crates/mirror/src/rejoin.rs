//! Rejoining after a disaster recovery, without a restart.
//!
//! A [`Mirror`] lives under one identity. When it finds a successor, or the operator puts another in
//! its anchor file, it is stopped and a new one started in the same [`Home`]. Stopping closes its
//! children's feeds, and asking its parent for the new feed tells that, so the news spreads both ways.
//!
//! Invariant: the books go on only if the successor has proved that its history holds their very
//! size and root, or goes at least as far, so that its next block's root will show it before any
//! read is answered. The same history executes to the same state, whoever signed it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kedge_books::Member;
use kedge_follow::{Proof, Search, Successor, members, read_parent, write_parent};
use kedge_tasks::offload;
use kedge_trust::{Anchor, Checkpoint, Code, Parent, Pins};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::anchor_file::Watched;
use super::backoff::{Backoff, jittered};
use super::home::Home;
use super::known::NOTED_STEPS;
use super::rounds::Rejoining;
use super::seen::Seen;
use super::{Mirror, MirrorNode};

/// During an outage, 500 mirrors then cost each of seven replicas 70 handshakes a second.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A successor's replicas may need a moment to sign that it has opened.
const LOOKS_AFTER_NEWS: usize = 5;
/// Looks under way at once, whatever news comes.
const MOST_LOOKS: usize = 3;
const NOTE_EVERY: Duration = Duration::from_secs(5);
/// Of the replicas and spares, so few are asked for the newest policy, since a whole fleet asks.
const WITNESSES: usize = 2;

/// One identity's search for the next.
struct Lookout<'a> {
    mirror: &'a Arc<Mirror>,
    search: &'a Search,
    noted: &'a Seen,
    parent: Option<Parent>,
}

impl MirrorNode {
    pub(super) async fn keep_rejoining(&self, mut file: Watched) {
        let mut seen = Seen::read(&*self.home.setup.disk, file.holds);
        loop {
            let (home, mirror) = (&self.home, self.mirror());
            let held = &mirror.swarm.anchor;
            let search = Arc::new(Search::new(
                home.setup.network.clone(),
                held.clone(),
                &mirror.key,
            ));
            *self.search.lock() = Some(search.clone());
            let parent = read_parent(&*home.setup.disk, held.fingerprint());
            let lookout = Lookout {
                mirror: &mirror,
                search: &search,
                noted: &seen,
                parent,
            };
            let (anchor, rejoining) = tokio::select! {
                anchor = file.replaced(held) => {
                    let has_forked = search.halt().is_some_and(|(code, _)| code == Code::HistoryDiverged);
                    mirror.stop();
                    home.drop_books(has_forked).await;
                    seen = Seen::default();
                    (anchor, None)
                }
                () = keep_noting(&mirror, &seen) => unreachable!("it has no end"),
                found = lookout.successor() => {
                    let rejoining;
                    (seen, rejoining) = self.adopt(&mirror, found, &mut file).await;
                    (rejoining.anchor.clone(), Some(rejoining))
                }
            };
            tracing::info!("rejoining under identity {}", anchor.fingerprint());
            home.named.lock().clear();
            self.mirror
                .send_replace(Mirror::start(home.clone(), anchor, rejoining));
        }
    }

    async fn adopt(
        &self,
        mirror: &Arc<Mirror>,
        found: Found,
        file: &mut Watched,
    ) -> (Seen, Rejoining) {
        let Found {
            successor,
            seen,
            proof,
        } = found;
        let (home, followed) = (&self.home, successor.followed.clone());
        let (anchor, replicas) = (followed.anchor().clone(), members(followed.roster()));
        home.known
            .send_modify(|known| known.lineage = Some(successor.lineage.last(NOTED_STEPS)));
        mirror.stop();
        let stopped = home.clone();
        // A run that was under way may have taken the books beyond what was proved.
        let executed = offload(move || stopped.executed()).await;
        let end = successor.first_link().claims().last;
        let is_within =
            |checkpoint: Option<Checkpoint>| checkpoint.is_some_and(|it| it.seqno <= end);
        if proof == Proof::Lacks || executed != seen && !is_within(executed) {
            home.drop_books(proof == Proof::Lacks && is_within(seen))
                .await;
        } else if executed != seen || !home.log.is_level() {
            let home = home.clone();
            offload(move || home.log.doubt(false)).await;
        }
        let disk = home.setup.disk.clone();
        let roster = Some(followed.roster().clone());
        tokio::join!(
            home.contacts.note_replicas(replicas.clone()),
            offload(move || write_parent(&*disk, &followed)),
            file.store(&anchor),
        );
        let checkpoint = seen.filter(|_| proof == Proof::Holds);
        let last = successor
            .lineage
            .links
            .last()
            .unwrap_or(successor.first_link());
        let (at, after) = (Instant::now(), last.claims().last);
        (
            Seen { roster, checkpoint },
            Rejoining {
                anchor,
                at,
                after,
                replicas,
            },
        )
    }
}

/// A successor that is open, with what it says of the checkpoint that the mirror had `seen`.
struct Found {
    successor: Successor,
    seen: Option<Checkpoint>,
    proof: Proof,
}

impl Lookout<'_> {
    /// Replicas, mirrors and the bearers of news are asked side by side, so that dark machines among
    /// one kind, or liars, do not keep the mirror from the others.
    async fn successor(&self) -> Found {
        let home = &self.mirror.home;
        let replicas = || {
            let named = Vec::from_iter(home.named.lock().iter().cloned());
            [self.voters_and_spares(), named].concat()
        };
        let looks = [
            self.while_not_current(replicas).boxed(),
            self.while_not_current(|| home.contacts.mirrors_and_others().0)
                .boxed(),
            self.after_news().boxed(),
        ];
        select_all(looks).await.0
    }

    async fn while_not_current(&self, nodes: impl Fn() -> Vec<Member>) -> Found {
        loop {
            sleep(jittered(LOOK_EVERY)).await;
            let is_current = self.mirror.mirror_status.lock().current;
            if !is_current && let Some(found) = self.look(&nodes()).await {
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
        witnesses.shuffle(&mut rand::rng());
        witnesses.truncate(WITNESSES);
        witnesses.extend(self.mirror.home.contacts.mirrors_and_others().0);
        let successor = self.search.look(nodes, &witnesses, &self.pins()).await?;
        let seen = self.noted.or_later(self.mirror).checkpoint;
        let proof = self.search.prove(&successor, seen).await?;
        (proof != Proof::Unlisted).then_some(Found {
            successor,
            seen,
            proof,
        })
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
        Pins {
            roster: self.noted.or_later(self.mirror).roster,
            policy: own.and_then(|own| own.policy().cloned()),
            parent: self.parent.clone(),
        }
    }
}

impl Home {
    /// Where the books stand, once no run is being executed. Blocks.
    fn executed(&self) -> Option<Checkpoint> {
        let (_turn, books) = (self.executing.lock(), self.books.lock().clone()?);
        books.read().committed().checkpoint()
    }

    async fn drop_books(self: &Arc<Self>, has_forked: bool) {
        let home = self.clone();
        offload(move || {
            let _turn = home.executing.lock();
            *home.books.lock() = None;
            home.log.doubt(has_forked);
        })
        .await;
    }
}

async fn keep_noting(mirror: &Mirror, since: &Seen) {
    let mut noted = Seen::default();
    loop {
        let now = since.or_later(mirror);
        if now != noted && now.checkpoint >= noted.checkpoint {
            noted = now.clone();
            now.write(
                mirror.home.setup.disk.clone(),
                mirror.swarm.anchor.fingerprint(),
            )
            .await;
        }
        sleep(NOTE_EVERY).await;
    }
}
