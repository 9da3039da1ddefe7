//! Work on files that is spread over a stretch of the ledger, so that the log never meets a burst.
//!
//! Transactions set the pace and no clock does: the work keeps up at any load, and comes in larger
//! steps only when its owner is behind.

use kedge_trust::Seqno;

/// Items that fall due evenly over the `span` transactions after `from`.
#[derive(Debug)]
pub(super) struct Trickle<T> {
    left: Vec<T>,
    total: u64,
    from: Seqno,
    span: u64,
}

impl<T> Trickle<T> {
    pub fn new(items: Vec<T>, from: Seqno, span: u64) -> Self {
        Self {
            total: items.len() as u64,
            left: items,
            from,
            span: span.max(1),
        }
    }

    /// Takes the items that are due once the ledger has reached `seqno`.
    pub fn take_due(&mut self, seqno: Seqno) -> Vec<T> {
        self.left
            .split_off(self.left.len().min(self.may_wait(seqno)))
    }

    pub fn has_due(&self, seqno: Seqno) -> bool {
        self.left.len() > self.may_wait(seqno)
    }

    fn may_wait(&self, seqno: Seqno) -> usize {
        let ahead = self
            .span
            .saturating_sub(seqno.0.saturating_sub(self.from.0));
        self.total.saturating_mul(ahead).div_ceil(self.span) as usize
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }
}
