//! What a replica has lately learned of single segments. All of it may be forgotten.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::Arc;

use kedge_store::{OpenPart, SegmentName, Stripes};
use kedge_trust::{Hash, Seqno};
use lru::LruCache;
use parking_lot::Mutex;

/// A few megabytes.
const INDEXES_KEPT: NonZeroUsize = NonZeroUsize::new(32 << 10).unwrap();
const NAMES_KEPT: usize = 1024;
/// About a second of payments at the peak.
const BYTES_IN_HAND: u64 = 256 << 20;

/// Segments that were checked whole, sealed here, or failed a read. Clones share the record.
#[derive(Clone)]
pub struct Vetted(Arc<Mutex<Record>>);

struct Record {
    /// The hash of each segment's true stripes, which say which banks they concern.
    stripes: LruCache<SegmentName, Hash>,
    /// Those sealed here that maintenance has not come to yet, oldest first.
    fresh: VecDeque<SegmentName>,
    doubted: Vec<SegmentName>,
    /// Those sealed here that the index has not come to yet, oldest first.
    in_hand: VecDeque<Arc<OpenPart>>,
}

impl Default for Vetted {
    fn default() -> Self {
        let mut stripes = LruCache::unbounded();
        // Unlike `new`, this reserves no memory.
        stripes.resize(INDEXES_KEPT);
        Self(Arc::new(Mutex::new(Record {
            stripes,
            fresh: VecDeque::new(),
            doubted: Vec::new(),
            in_hand: VecDeque::new(),
        })))
    }
}

impl Vetted {
    /// Records a segment that this replica has just sealed from entries that it executed. Hashing
    /// those again would show nothing new, so maintenance reads back only the checksums.
    pub fn add_own(&self, name: SegmentName, stripes: &Stripes) {
        self.add(name, stripes);
        let fresh = &mut self.0.lock().fresh;
        fresh.extend(Some(name).filter(|_| fresh.len() < NAMES_KEPT));
    }

    /// Keeps a segment that was just sealed in memory until it has been indexed, which then needs no
    /// read and no hash.
    pub fn keep_in_hand(&self, segment: &OpenPart) {
        let segment = Arc::new(segment.clone());
        let in_hand = &mut self.0.lock().in_hand;
        in_hand.push_back(segment);
        while in_hand.len() > NAMES_KEPT
            || in_hand.iter().map(|part| part.body().end).sum::<u64>() > BYTES_IN_HAND
        {
            in_hand.pop_front();
        }
    }

    pub(crate) fn in_hand(&self, seqno: Seqno) -> Option<Arc<OpenPart>> {
        let in_hand = &self.0.lock().in_hand;
        let part = in_hand.get(in_hand.partition_point(|part| part.seqno() < seqno));
        part.filter(|part| part.head().first() <= seqno).cloned()
    }

    /// Lets go of the segments that end by `seqno`. They are freed once the lock is released.
    pub(crate) fn let_go(&self, seqno: Seqno) {
        let mut record = self.0.lock();
        let done = record.in_hand.partition_point(|part| part.seqno() <= seqno);
        let done = Vec::from_iter(record.in_hand.drain(..done));
        drop((record, done));
    }

    /// Has maintenance check the disk's copy of a segment soon, since it failed a read.
    pub fn doubt(&self, name: SegmentName) {
        let doubted = &mut self.0.lock().doubted;
        doubted.extend(Some(name).filter(|_| doubted.len() < NAMES_KEPT));
    }

    pub(crate) fn add(&self, name: SegmentName, stripes: &Stripes) {
        let hash = hash_of(stripes);
        self.0.lock().stripes.put(name, hash);
    }

    pub(crate) fn has(&self, name: SegmentName, stripes: &Stripes) -> bool {
        let vetted = self.0.lock().stripes.get(&name).copied();
        vetted.is_some_and(|hash| hash == hash_of(stripes))
    }

    /// The oldest segment given to [`Self::add_own`], once, if it is `wanted`.
    pub(crate) fn take_fresh(&self, wanted: impl Fn(&SegmentName) -> bool) -> Option<SegmentName> {
        self.0.lock().fresh.pop_front_if(|name| wanted(name))
    }

    pub(crate) fn take_doubted(&self) -> Vec<SegmentName> {
        std::mem::take(&mut self.0.lock().doubted)
    }
}

fn hash_of(stripes: &Stripes) -> Hash {
    Hash::sha256(&postcard::to_stdvec(stripes).expect("stripes always encode"))
}
