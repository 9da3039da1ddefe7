//! The segments whose index is known to tell the truth about which banks they concern.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use kedge_store::{SegmentName, Stripes};
use kedge_trust::Hash;
use parking_lot::Mutex;

/// Segments that were checked whole, or that this replica sealed itself. Clones share the record.
#[derive(Clone, Default)]
pub struct Vetted(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    /// The hash of each segment's true stripes.
    stripes: HashMap<SegmentName, Hash>,
    /// Those sealed here that no scrub has come to yet.
    fresh: HashSet<SegmentName>,
    /// Those of which a copy failed a read.
    doubted: HashSet<SegmentName>,
}

impl Vetted {
    /// Records a segment that this replica has just sealed from entries that it executed. Reading it
    /// back now would only hash the page cache again, so the disk's copy waits for the next scrub.
    pub fn add_own(&self, name: SegmentName, stripes: &Stripes) {
        self.add(name, stripes);
        self.0.lock().fresh.insert(name);
    }

    /// Has maintenance check a segment soon, since a copy of it failed a read.
    pub fn doubt(&self, name: SegmentName) {
        self.0.lock().doubted.insert(name);
    }

    pub(crate) fn take_doubted(&self) -> HashSet<SegmentName> {
        std::mem::take(&mut self.0.lock().doubted)
    }

    pub(crate) fn add(&self, name: SegmentName, stripes: &Stripes) {
        let hash = hash_of(stripes);
        self.0.lock().stripes.insert(name, hash);
    }

    pub(crate) fn has(&self, name: SegmentName, stripes: &Stripes) -> bool {
        let vetted = self.0.lock().stripes.get(&name).copied();
        vetted.is_some_and(|hash| hash == hash_of(stripes))
    }

    /// True once for a segment given to [`Self::add_own`].
    pub(crate) fn take_fresh(&self, name: SegmentName) -> bool {
        self.0.lock().fresh.remove(&name)
    }
}

fn hash_of(stripes: &Stripes) -> Hash {
    Hash::sha256(&postcard::to_stdvec(stripes).expect("stripes always encode"))
}
