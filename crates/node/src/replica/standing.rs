//! What a replica must remember besides its log: its vote, its fences, and whether its disk counts.
//!
//! A disk without this note, or with another replica's, counts for no identity. So an emptied,
//! copied or damaged directory needs no special handling.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use kedge_store::{Disk, read_note, write_note};
use kedge_trust::Fingerprint;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Refusal;
use crate::protocol::Successor;
use crate::rules::clearance::Candidacy;
use crate::rules::fence::Fence;

const FILE: &str = "standing";

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Standing {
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

impl Standing {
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
    Refusal::new("stale_identity", message)
}

/// The note on disk, and a copy in memory that is never ahead of it.
pub struct StandingFile {
    disk: Arc<dyn Disk>,
    current: ArcSwap<Standing>,
    writing: Mutex<()>,
}

impl StandingFile {
    pub fn read(disk: Arc<dyn Disk>, owner: Fingerprint) -> Result<Self, Refusal> {
        let standing = match read_note::<Standing>(&*disk, FILE) {
            Ok(Some(own)) if own.owner == owner => own,
            Ok(Some(copied)) => Standing {
                owner,
                counts_for: BTreeSet::new(),
                vote: None,
                ..copied
            },
            Ok(None) => Standing::empty(owner),
            Err(error @ kedge_store::Error::Damaged { .. }) => {
                tracing::warn!("{error}; this disk does not count until it has caught up");
                Standing::empty(owner)
            }
            Err(error) => return Err(error.into()),
        };
        Ok(Self {
            disk,
            current: ArcSwap::from_pointee(standing),
            writing: Mutex::new(()),
        })
    }

    pub fn get(&self) -> Arc<Standing> {
        self.current.load_full()
    }

    /// Changes the note durably. Blocks.
    pub fn update<T>(&self, change: impl FnOnce(&mut Standing) -> T) -> Result<T, Refusal> {
        let _one_at_a_time = self.writing.lock();
        let mut standing = Standing::clone(&self.get());
        let result = change(&mut standing);
        if standing != *self.get() {
            write_note(&*self.disk, FILE, &standing)?;
            self.current.store(Arc::new(standing));
        }
        Ok(result)
    }
}
