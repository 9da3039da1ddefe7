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

use kedge_node_follow::{Proof, Search, members, read_parent, write_parent};
use kedge_tasks::offload;
use kedge_trust::Checkpoint;
use tokio::time::{Instant, sleep, timeout};

use super::anchor_file::Watched;
use super::home::Home;
use super::known::NOTED_STEPS;
use super::lookout::{Found, Lookout};
use super::rounds::Rejoining;
use super::seen::Seen;
use super::{Mirror, MirrorNode};

/// A mirror that is handed a certificate gives up its books if that identity is not open by then.
const CHOSEN_WITHIN: Duration = Duration::from_secs(2);
const DRAIN_WITHIN: Duration = Duration::from_secs(1);
const NOTE_EVERY: Duration = Duration::from_secs(5);

impl MirrorNode {
    pub(super) async fn keep_rejoining(&self, mut file: Watched) {
        let mut seen = Seen::read(&*self.home.setup.disk, &self.mirror().swarm.anchor);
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
            let found = tokio::select! {
                chosen = file.replaced(held) => {
                    let found = timeout(CHOSEN_WITHIN, lookout.chosen(&chosen)).await;
                    found.ok().flatten().ok_or(chosen)
                }
                () = keep_noting(&mirror, &seen) => unreachable!("it has no end"),
                found = lookout.successor() => Ok(found),
            };
            let (anchor, rejoining) = match found {
                Ok(found) => {
                    let rejoining;
                    (seen, rejoining) = self.adopt(&mirror, found, &mut file).await;
                    (rejoining.anchor.clone(), Some(rejoining))
                }
                Err(chosen) => {
                    mirror.stop();
                    home.drop_books().await;
                    // The recovery may have left none of the noted replicas.
                    let mut machines = Vec::from(home.named.lock().clone());
                    let noted = home.contacts.replicas();
                    machines.retain(|named| !noted.contains(named));
                    home.contacts
                        .note_replicas([machines, noted].concat())
                        .await;
                    seen = Seen::default();
                    (chosen, None)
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
        // What it has received and not executed would have to be sent again, perhaps by a replica.
        if proof == Proof::Holds {
            let _ = timeout(DRAIN_WITHIN, mirror.books.reached(mirror.follower.end())).await;
        }
        mirror.stop();
        home.known
            .send_modify(|known| known.lineage = Some(successor.lineage.last(NOTED_STEPS)));
        let stopped = home.clone();
        // The books may have gone beyond what was proved.
        let executed = offload(move || stopped.executed()).await;
        let end = successor.first_link().claims().last;
        let is_within =
            |checkpoint: Option<Checkpoint>| checkpoint.is_some_and(|it| it.seqno <= end);
        if proof == Proof::Lacks || executed != seen && !is_within(executed) {
            home.drop_books().await;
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

impl Home {
    /// Where the books stand, once no run is being executed. Blocks.
    fn executed(&self) -> Option<Checkpoint> {
        let (_turn, books) = (self.executing.lock(), self.books.lock().clone()?);
        books.read().committed().checkpoint()
    }

    async fn drop_books(self: &Arc<Self>) {
        let home = self.clone();
        offload(move || {
            let _turn = home.executing.lock();
            *home.books.lock() = None;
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
