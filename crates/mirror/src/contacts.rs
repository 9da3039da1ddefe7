//! Whom a mirror asks for an introduction.
//!
//! The replicas in its configuration may all have been replaced since it was set up. So it notes
//! the nodes that it last knew, and the note outlives restarts and recoveries. It lies beside its
//! key, where an emptied disk leaves it, and with its data, since that folder may be read-only. It is
//! only a hint: nothing that an introducer says is believed before it verifies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kedge_books::Member;
use kedge_store::{Disk, read_note, write_note};
use kedge_tasks::offload;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::position::Position;
use super::{Mirror, admitted};

/// Beside the key, where a replica has a `contacts` of its own, and in the data directory.
const NOTES: [&str; 2] = ["mirror-contacts", "contacts"];
/// Other mirrors in the note, for a mirror that sleeps while every replica is replaced.
const MIRRORS: usize = 8;
/// The books can catch up with no change to the fleet.
const NOTE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Note {
    replicas: Vec<Member>,
    mirrors: Vec<Member>,
}

pub struct Contacts {
    /// Beside the key, and the data directory.
    folders: [Arc<dyn Disk>; 2],
    is_written: AtomicBool,
    configured: Vec<Member>,
    /// The replicas that the service has last called to tell of.
    announced: Mutex<Vec<Member>>,
    noted: Mutex<Note>,
}

impl Contacts {
    pub fn read(folders: [Arc<dyn Disk>; 2], configured: Vec<Member>) -> Self {
        let read = |(folder, name): (&Arc<dyn Disk>, _)| {
            let noted = read_note(&**folder, name).inspect_err(|error| tracing::warn!("{error}"));
            noted.ok().flatten()
        };
        Self {
            noted: Mutex::new(
                folders
                    .iter()
                    .zip(NOTES)
                    .rev()
                    .find_map(read)
                    .unwrap_or_default(),
            ),
            is_written: false.into(),
            announced: Mutex::default(),
            folders,
            configured,
        }
    }

    /// The configured nodes and the noted ones, each once and at its noted address.
    ///
    /// Noted mirrors are left out `at_first`. When a whole fleet starts they keep each other
    /// waiting, and none would get to start from its own disk.
    pub fn to_ask(&self, at_first: bool) -> Vec<Member> {
        let Note { replicas, mirrors } = &*self.noted.lock();
        let noted = || replicas.iter().chain(mirrors.iter().filter(|_| !at_first));
        let configured = self.configured.iter().map(|member| {
            noted()
                .find(|known| known.key == member.key)
                .unwrap_or(member)
        });
        let mut seen = BTreeSet::new();
        let announced = self.announced.lock();
        let all = announced.iter().chain(configured).chain(noted());
        all.filter(|member| seen.insert(member.key))
            .cloned()
            .collect()
    }

    /// The noted mirrors, and every other address that is known.
    pub fn mirrors_and_others(&self) -> (Vec<Member>, Vec<Member>) {
        let Note { replicas, mirrors } = self.noted.lock().clone();
        let is_new = |member: &&Member| !replicas.iter().any(|known| known.url == member.url);
        let configured = self.configured.iter().filter(is_new);
        let announced = self.announced.lock();
        let others = announced.iter().chain(configured).chain(&replicas);
        (mirrors, others.cloned().collect())
    }

    pub fn hear_of(&self, replicas: Vec<Member>) {
        *self.announced.lock() = replicas;
    }

    pub fn replicas(&self) -> Vec<Member> {
        self.noted.lock().replicas.clone()
    }

    pub async fn note_replicas(&self, replicas: Vec<Member>) {
        let mirrors = self.noted.lock().mirrors.clone();
        self.write(Note { replicas, mirrors }).await;
    }

    async fn note(&self, position: &Position) {
        let known = Note {
            replicas: position.replicas.clone(),
            mirrors: position.neighbours.iter().take(MIRRORS).cloned().collect(),
        };
        self.write(known).await;
    }

    async fn write(&self, known: Note) {
        let is_same = std::mem::replace(&mut *self.noted.lock(), known.clone()) == known;
        if self.is_written.swap(true, Ordering::Relaxed) && is_same {
            return;
        }
        let write = |place: usize| {
            let (folder, known) = (self.folders[place].clone(), known.clone());
            offload(move || {
                let written = write_note(&*folder, NOTES[place], &known);
                written.unwrap_or_else(|error| tracing::warn!("{}: {error}", folder.label()));
            })
        };
        tokio::join!(write(0), write(1));
    }
}

impl Mirror {
    pub(super) async fn keep_noting_contacts(&self) {
        let mut fleet = self.fleet.subscribe();
        loop {
            if let Some(position) = self.position().filter(|_| !self.may_be_outdated()) {
                self.home.contacts.note(&position).await;
            }
            let _ = timeout(NOTE_EVERY, fleet.changed()).await;
        }
    }

    /// Whether the position may name replicas that have been replaced since.
    ///
    /// Every replica is replaced after the last snapshot, and all nodes restart. That snapshot, and a
    /// replica that is not open yet, name only the old ones. The mirror would call those for ever.
    fn may_be_outdated(&self) -> bool {
        let (identity, applied) = (self.swarm.anchor.fingerprint(), self.books.applied());
        applied
            .is_none_or(|it| !it.is_own() || self.home.known.borrow().is_after(identity, it.seqno))
    }

    /// Whom to ask for the feed: also the contacts, once a position that may be outdated has failed.
    pub(super) fn position_to_follow(&self) -> Option<Arc<Position>> {
        let (mut position, has_trouble) = (self.position()?, self.mirror_status.lock().has_trouble);
        if let Some(applied) = self.books.applied()
            && has_trouble
            && self.may_be_outdated()
        {
            let mut others = self.home.contacts.to_ask(true);
            others.retain(|it| {
                !position.replicas.contains(it) && admitted(&applied.directory, &it.key).is_none()
            });
            Arc::make_mut(&mut position).replicas.extend(others);
        }
        Some(position)
    }
}
