//! The snapshots that a node can serve, and which of them it recommends.
//!
//! A newer snapshot appears every few seconds, and a fleet must fetch the same one. So a node
//! recommends the snapshot that others have just begun to fetch, and keeps any snapshot for as
//! long as a stream holds it. A hold ends with its stream, which ends when the peer falls silent.

use std::sync::Arc;
use std::time::Duration;

use kedge_tasks::watch;
use kedge_trust::Seqno;
use tokio::time::Instant;

use super::HeldSnapshot;

/// Always kept, since a peer's newest may be this node's second newest.
const NEWEST: usize = 2;
/// For how long after its first use a snapshot is kept and recommended in place of newer ones.
const RALLY: Duration = Duration::from_secs(15);

struct Entry {
    held_snapshot: Arc<HeldSnapshot>,
    /// The snapshot before it.
    previous: Option<Seqno>,
    first_used: Option<Instant>,
}

impl Entry {
    fn rallies(&self) -> bool {
        self.first_used.is_some_and(|since| since.elapsed() < RALLY)
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Stock(watch::Sender<Vec<Entry>>);

impl Stock {
    /// Adds a snapshot, and lets go of those that nobody needs.
    pub fn add(&self, held_snapshot: Arc<HeldSnapshot>) {
        self.0.send_modify(|all| {
            all.retain(|entry| entry.held_snapshot.seqno() != held_snapshot.seqno());
            let seqnos = all.iter().map(|entry| entry.held_snapshot.seqno());
            let previous = seqnos.filter(|seqno| *seqno < held_snapshot.seqno()).max();
            all.push(Entry {
                held_snapshot,
                previous,
                first_used: None,
            });
            all.sort_by_key(|entry| entry.held_snapshot.seqno());
            thin(all, NEWEST);
        });
    }

    /// Lets go early of the snapshot that the next will displace, so that copying the state at a
    /// cut reuses its memory.
    pub fn make_room(&self) {
        self.0.send_modify(|all| thin(all, NEWEST - 1));
    }

    pub fn remove(&self, seqno: Seqno) {
        self.0
            .send_modify(|all| all.retain(|entry| entry.held_snapshot.seqno() != seqno));
    }

    pub fn clear(&self) {
        self.0.send_modify(Vec::clear);
    }

    pub fn newest(&self) -> Option<Arc<HeldSnapshot>> {
        self.0
            .borrow()
            .last()
            .map(|entry| entry.held_snapshot.clone())
    }

    /// The oldest snapshot that is kept, if only for one slow peer.
    pub fn oldest(&self) -> Option<Seqno> {
        self.0
            .borrow()
            .first()
            .map(|entry| entry.held_snapshot.seqno())
    }

    /// The oldest snapshot that is still worth starting on. Another node may have rallied a moment
    /// before this one, to the previous snapshot, so that will do too.
    pub fn floor(&self) -> Option<Seqno> {
        let all = self.0.borrow();
        let worth = |(age, entry): (usize, &Entry)| {
            let own = entry.held_snapshot.seqno();
            match entry.rallies() {
                true => entry.previous.or(Some(own)),
                false => (age < NEWEST).then_some(own),
            }
        };
        all.iter().rev().enumerate().filter_map(worth).min()
    }

    /// Settles on the snapshot to offer, because a fetch is about to begin somewhere.
    pub fn rally(&self) {
        self.take_now(recommend);
    }

    /// The snapshot to offer, once there is one.
    pub async fn recommended(&self) -> Arc<HeldSnapshot> {
        self.take(recommend).await
    }

    /// That snapshot, once it is in stock.
    pub async fn hold(&self, seqno: Seqno) -> Arc<HeldSnapshot> {
        self.take(|all| {
            all.iter()
                .position(|entry| entry.held_snapshot.seqno() == seqno)
        })
        .await
    }

    async fn take(&self, choose: impl Fn(&[Entry]) -> Option<usize>) -> Arc<HeldSnapshot> {
        let mut changes = self.0.subscribe();
        loop {
            match self.take_now(&choose) {
                Some(held_snapshot) => return held_snapshot,
                None => changes.changed().await.expect("the sender is self"),
            }
        }
    }

    fn take_now(&self, choose: impl Fn(&[Entry]) -> Option<usize>) -> Option<Arc<HeldSnapshot>> {
        let mut taken = None;
        self.0.send_if_modified(|all| {
            if let Some(index) = choose(all) {
                all[index].first_used.get_or_insert_with(Instant::now);
                taken = Some(all[index].held_snapshot.clone());
            }
            false
        });
        taken
    }
}

fn recommend(all: &[Entry]) -> Option<usize> {
    all.iter()
        .rposition(Entry::rallies)
        .or(all.len().checked_sub(1))
}

fn thin(all: &mut Vec<Entry>, newest: usize) {
    let mut newer = all.len();
    all.retain(|entry| {
        newer -= 1;
        newer < newest || entry.rallies() || Arc::strong_count(&entry.held_snapshot) > 1
    });
}
