//! The last orders of changes, by which none works twice, or after a later one.
//!
//! An intruder holds back an operator's "unfreeze A". Another operator freezes A, and the intruder then books
//! the first order. So an order names what its author had seen, and may undo nothing that came after that.
//!
//! It names a running hash of all the orders so far. A version would not do, since he can give the author
//! one that is yet to come. Nor would the last order's hash, since he can book that one last. But he cannot
//! work out a running hash that covers an order which nobody has made yet.

use std::collections::VecDeque;
use std::sync::Arc;

use kedge_trust::Hash;
use serde::{Deserialize, Serialize};

use crate::{Directory, Version};

const REMEMBERED: usize = 256;

/// It is part of the directory, and so is the order of its fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sequence {
    /// Each earlier running hash, oldest first, with the newest version before the next order.
    earlier: VecDeque<(Hash, Version)>,
    newest: Hash,
}

fn after(running: &Hash, order: &Hash) -> Hash {
    Hash::sha256([running.0, order.0].as_flattened())
}

impl Directory {
    /// What an order must name as `previous`, to be able to undo all that holds now.
    pub fn orders_so_far(&self) -> Hash {
        self.sequence.newest
    }

    /// The version up to which an order that names `previous` may undo things. One that names a forgotten
    /// hash may still undo what no request has touched, so no flood protects the keys of a ledger's start.
    pub(crate) fn seen_by(&self, previous: Hash) -> Version {
        if previous == self.sequence.newest {
            return self.newest_version();
        }
        let mut earlier = self.sequence.earlier.iter();
        (earlier.find(|(running, _)| *running == previous)).map_or(Version(0), |it| it.1)
    }

    pub(crate) fn has_carried_out(&self, order: &Hash) -> bool {
        let Sequence { earlier, newest } = &*self.sequence;
        let all = || earlier.iter().map(|(running, _)| running).chain([newest]);
        (all().zip(all().skip(1))).any(|(running, next)| after(running, order) == *next)
    }

    /// Takes up the order with that hash. `before` was the newest version until then.
    pub(crate) fn note_order(&mut self, order: &Hash, before: Version) {
        let sequence = Arc::make_mut(&mut self.sequence);
        if sequence.earlier.len() == REMEMBERED {
            sequence.earlier.pop_front();
        }
        sequence.earlier.push_back((sequence.newest, before));
        sequence.newest = after(&sequence.newest, order);
    }
}
