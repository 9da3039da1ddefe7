//! Copies that a search has taken, and that then did not execute.
//!
//! Whoever can write to the archive adds a blank entry to a segment whose evidence is recorded. Every signature holds, so its
//! log wins each search, and each recovery fails beside an honest copy.

use kedge_store::{Entry, OpenSegment, Tail};

use crate::Error;
use crate::signed::FalseBlock;

/// One segment of such a copy, up to the block at which it failed. A search cuts any copy that begins
/// just so before that block, as it cuts one whose signature is false.
#[derive(Clone, Debug)]
pub struct Refuted {
    segment: OpenSegment,
    block: FalseBlock,
}

impl Refuted {
    /// `failure` is that of executing `log` from a verified state. `None` if it blames no block.
    pub fn of(log: &Tail, failure: &Error) -> Option<Self> {
        let Error::Diverged { seqno, problem } = failure else {
            return None;
        };
        let holds = |entry: &Entry| entry.block().is_some_and(|block| block.last() >= *seqno);
        log.segments.iter().find_map(|segment| {
            let (mut segment, at) = (segment.clone(), segment.entries.iter().position(holds)?);
            segment.entries.truncate(at + 1);
            let block = FalseBlock {
                index: segment.entries[at].id.index,
                seqno: *seqno,
                problem: format!("it does not execute as it is stored there: {problem}"),
            };
            Some(Self { segment, block })
        })
    }

    pub(super) fn check(&self, other: &OpenSegment) -> Result<(), FalseBlock> {
        match other.head == self.segment.head && other.entries.starts_with(&self.segment.entries) {
            true => Err(self.block.clone()),
            false => Ok(()),
        }
    }

    /// Whether `log` would fail in the same way.
    pub fn is_in(&self, log: &Tail) -> bool {
        log.segments.iter().any(|it| self.check(it).is_err())
    }
}
