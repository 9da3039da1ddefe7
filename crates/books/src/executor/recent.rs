//! The ids in the blocks that this executor has lately made, uncommitted ones too.
//!
//! Without them: two workers send one payment at once; each look-up finds nothing in the committed
//! ledger; and both are paid.
//!
//! Invariant: every id that is used after `floor`, up to `end`, is here.

use foldhash::{HashMap, HashSet};
use kedge_trust::Seqno;

use crate::id_check::IdUse;
use crate::id_key::IdKey;

/// At least this many ids are remembered, so that few look-ups are too old when they are done.
const GENERATION: usize = 50_000;

#[derive(Clone, Default)]
pub(super) struct RecentIds {
    floor: Seqno,
    older: HashMap<IdKey, IdUse>,
    /// Where `older` ends.
    middle: Seqno,
    newer: HashMap<IdKey, IdUse>,
    /// The furthest that any look-up has seen.
    seen: Seqno,
    /// How far the look-up has seen that was joined last.
    joined: Seqno,
    end: Seqno,
    /// The ids that an open hold kept from channels' requests, each with its request's first seqno.
    /// No leaf shows that, and the hold may end before the request is sent again.
    barred: HashSet<(IdKey, Seqno)>,
}

impl RecentIds {
    /// Knows of nothing up to `tip`.
    pub fn after(tip: Seqno) -> Self {
        Self {
            floor: tip,
            middle: tip,
            end: tip,
            ..Self::default()
        }
    }

    /// Gets ready for the block after `tip`, which others may have led to.
    pub fn begin_block(&mut self, tip: Seqno) {
        if self.end != tip {
            *self = Self::after(tip);
        } else if self.newer.len() >= GENERATION && self.seen >= self.middle {
            std::mem::swap(&mut self.older, &mut self.newer);
            self.newer.clear();
            self.newer.shrink_to(2 * GENERATION);
            (self.floor, self.middle) = (self.middle, tip);
        }
    }

    pub fn end_block(&mut self, tip: Seqno) {
        self.end = tip;
    }

    /// Checks that nothing lies between a look-up and these, or says how far it must see.
    pub fn join(&mut self, through: Seqno) -> Result<(), Seqno> {
        (self.seen, self.joined) = (self.seen.max(through), through);
        (through >= self.floor).then_some(()).ok_or(self.floor)
    }

    #[inline]
    pub fn get(&self, key: &IdKey) -> Option<IdUse> {
        self.newer.get(key).or_else(|| self.older.get(key)).copied()
    }

    /// A use that the last look-up could not see. It alone answers for the others, which may have
    /// been forgotten since.
    #[inline]
    pub fn since_lookup(&self, key: &IdKey) -> Option<IdUse> {
        self.get(key).filter(|used| used.placed.seqno > self.joined)
    }

    pub fn note_barred(&mut self, key: IdKey, request: Seqno) {
        if self.barred.len() >= GENERATION {
            self.barred.clear();
        }
        self.barred.insert((key, request));
    }

    pub fn was_barred(&self, key: IdKey, request: Seqno) -> bool {
        self.barred.contains(&(key, request))
    }

    #[inline]
    pub fn insert(&mut self, key: IdKey, used: IdUse) {
        self.newer.insert(key, used);
    }
}
