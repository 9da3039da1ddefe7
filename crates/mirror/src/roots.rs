//! Holds a commit point that the replicas confirm against what this mirror has executed.
//!
//! Without this: every replica is put back from an image; the mirror is beyond their commit point,
//! so it counts as current; and it gives banks the balances of payments that the service has lost.

use std::collections::VecDeque;

use kedge_trust::{Checkpoint, Hash, Seqno};

/// Far more blocks than are executed while one commit point is on its way.
const KEPT: usize = 1 << 14;

/// A place to reach, with the root there if the replicas have confirmed one.
#[derive(Clone, Copy)]
pub(super) struct Point {
    pub seqno: Seqno,
    pub root: Option<Hash>,
}

/// Where the newest executed blocks end, oldest first.
#[derive(Default)]
pub(super) struct Roots(VecDeque<Checkpoint>);

impl Roots {
    pub fn note(&mut self, end: Checkpoint) {
        if self.0.len() == KEPT {
            self.0.pop_front();
        }
        self.0.push_back(end);
    }

    /// Whether `point`, which the books have reached, is on their history. `None` if it is too old
    /// to tell.
    pub fn hold(&self, point: Point) -> Option<bool> {
        let Some(root) = point.root else {
            return Some(true);
        };
        let before = self.0.iter().rfind(|end| end.seqno <= point.seqno)?;
        Some((before.seqno, before.root) == (point.seqno, root))
    }
}
