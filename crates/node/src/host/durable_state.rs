//! What a replica must remember besides its log: its vote, its fences, and whether its disk counts.
//!
//! A disk without this note, or with another replica's, counts for no identity. So an emptied,
//! copied or damaged directory needs no special handling.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use kedge_store::{Disk, read_note, write_note};
use kedge_trust::{Code, Fingerprint};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::protocol::Successor;
use crate::rules::clearance::Candidacy;
use crate::rules::fence::Fence;

const FILE: &str = "standing";

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct DurableState {
    /// The key of the replica whose disk this is.
    owner: Fingerprint,
    /// The identities of whose logs this disk holds everything that its replica acknowledged.
    pub counts_for: BTreeSet<Fingerprint>,
    pub vote: Option<(Fingerprint, Candidacy)>,
    pub fences: BTreeMap<Fingerprint, Fence<Successor>>,
    /// The newest identity that the replica saw open.
    pub opened: Option<Fingerprint>,
    /// That identity's ancestors. Being here is a fence for good, and replaces the one in `fences`.
    pub retired: BTreeSet<Fingerprint>,
}

impl DurableState {
    fn empty(owner: Fingerprint) -> Self {
        let (counts_for, vote, fences, opened, retired) = Default::default();
        Self {
            owner,
            counts_for,
            vote,
            fences,
            opened,
            retired,
        }
    }

    pub fn is_fenced(&self, identity: &Fingerprint) -> bool {
        self.fences.contains_key(identity) || self.retired.contains(identity)
    }

    /// Refuses an identity that a later one is known to have replaced.
    pub fn check_current(&self, identity: &Fingerprint) -> Result<(), Refusal> {
        match self.opened.filter(|_| self.retired.contains(identity)) {
            Some(newest) => Err(stale(identity, &newest)),
            None => Ok(()),
        }
    }

    /// Notes that `identity`, which descends from `ancestors`, has opened and that this disk counts.
    pub fn open(
        &mut self,
        identity: Fingerprint,
        ancestors: impl IntoIterator<Item = Fingerprint>,
    ) {
        self.retired.extend(ancestors);
        self.opened = Some(identity);
        self.counts_for.insert(identity);
        self.counts_for
            .retain(|earlier| !self.retired.contains(earlier));
        self.fences
            .retain(|earlier, _| !self.retired.contains(earlier));
    }
}

pub fn stale(supplied: &Fingerprint, found: &Fingerprint) -> Refusal {
    let message = format!(
        "the certificate supplied is identity {supplied}, but identity {found} has opened and is not \
         its ancestor; going on would drop payments, so supply the newest certificate"
    );
    Refusal::new(Code::StaleIdentity, message)
}

/// The note on disk, and a copy in memory that is never ahead of it.
pub struct DurableStateFile {
    disk: Arc<dyn Disk>,
    current: ArcSwap<DurableState>,
    writing: Mutex<()>,
}

impl DurableStateFile {
    pub fn read(disk: Arc<dyn Disk>, owner: Fingerprint) -> Result<Self, Refusal> {
        let durable_state = match read_note::<DurableState>(&*disk, FILE) {
            Ok(Some(own)) if own.owner == owner => own,
            Ok(Some(copied)) => DurableState {
                owner,
                counts_for: BTreeSet::new(),
                vote: None,
                ..copied
            },
            Ok(None) => DurableState::empty(owner),
            Err(error @ kedge_store::Error::Damaged { .. }) => {
                tracing::warn!("{error}; this disk does not count until it has caught up");
                DurableState::empty(owner)
            }
            Err(error) => return Err(error.into()),
        };
        Ok(Self {
            disk,
            current: ArcSwap::from_pointee(durable_state),
            writing: Mutex::new(()),
        })
    }

    pub fn get(&self) -> Arc<DurableState> {
        self.current.load_full()
    }

    /// Removes the disk's half-written files. A recovery may record a successor at any moment, so
    /// this waits for a note that is being written. Blocks.
    pub fn remove_partial_files(&self) -> Result<(), Refusal> {
        let _no_note_in_flight = self.writing.lock();
        Ok(kedge_store::remove_partial_files(&*self.disk)?)
    }

    /// Changes the note durably. Blocks.
    pub fn update<T>(&self, change: impl FnOnce(&mut DurableState) -> T) -> Result<T, Refusal> {
        let _one_at_a_time = self.writing.lock();
        let mut durable_state = DurableState::clone(&self.get());
        let result = change(&mut durable_state);
        if durable_state != *self.get() {
            write_note(&*self.disk, FILE, &durable_state)?;
            self.current.store(Arc::new(durable_state));
        }
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use kedge_books::Member;
    use kedge_store::{LocalDisk, ReplicaId};
    use kedge_trust::Term;

    use super::*;
    use crate::rules::fence::Ballot;

    const GOLDEN: &[u8] = include_bytes!("../../tests/golden/v1/standing");
    const OWNER: Fingerprint = Fingerprint([1; 32]);
    const PARENT: Fingerprint = Fingerprint([2; 32]);
    const IDENTITY: Fingerprint = Fingerprint([3; 32]);

    fn fill(durable_state: &mut DurableState) {
        durable_state.open(IDENTITY, [PARENT]);
        durable_state.vote = Some((
            IDENTITY,
            Candidacy {
                term: Term(7),
                replica: ReplicaId(9),
            },
        ));
        let replica = Member {
            name: "replica1".into(),
            url: "https://one.example:7100".into(),
            key: OWNER,
        };
        let successor = Successor {
            certificate: "a certificate".into(),
            replicas: vec![replica],
        };
        let fence = durable_state.fences.entry(IDENTITY).or_default();
        fence
            .record(
                Ballot {
                    round: 2,
                    attempt: 300,
                },
                successor,
            )
            .unwrap();
    }

    fn read(bytes: &[u8], owner: Fingerprint) -> Arc<DurableState> {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE), bytes).unwrap();
        DurableStateFile::read(Arc::new(LocalDisk::new(folder.path())), owner)
            .unwrap()
            .get()
    }

    #[test]
    fn the_golden_note_opens_whole_and_is_what_is_written_today() {
        let folder = tempfile::tempdir().unwrap();
        let file = DurableStateFile::read(Arc::new(LocalDisk::new(folder.path())), OWNER).unwrap();
        file.update(fill).unwrap();
        assert_eq!(std::fs::read(folder.path().join(FILE)).unwrap(), GOLDEN);
        assert_eq!(read(GOLDEN, OWNER), file.get());
    }

    #[test]
    fn a_copy_of_another_replicas_disk_keeps_its_fences_but_does_not_count() {
        let copied = read(GOLDEN, Fingerprint([8; 32]));
        assert!(copied.counts_for.is_empty() && copied.vote.is_none());
        assert!(copied.is_fenced(&IDENTITY) && copied.is_fenced(&PARENT));
    }

    #[test]
    fn a_disk_with_a_damaged_note_does_not_count() {
        let mut damaged = GOLDEN.to_vec();
        *damaged.last_mut().unwrap() ^= 1;
        assert!(read(&damaged, OWNER).counts_for.is_empty());
    }
}
