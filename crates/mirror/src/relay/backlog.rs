//! The recent part of the committed ledger, kept in memory for those who are behind.
//!
//! It has no gaps. It reaches back to the oldest snapshot that the node still serves, so that
//! whoever fetches that snapshot can go on from it, but never holds more than [`MOST_BYTES`]: a
//! reader that falls further behind is told so, and never holds the writer up.

use std::collections::VecDeque;

use kedge_trust::Seqno;

/// At 30,000 payments of 300 bytes a second, about 28 seconds of a replica's blocks, and four times
/// that of a mirror's packed runs.
const MOST_BYTES: usize = 256 << 20;
/// With a snapshot for every few payments, a reader that is a moment behind is behind the oldest.
/// Without this much to go on from, it would start again from a snapshot for ever.
const LEAST_BYTES: usize = 8 << 20;

/// A stretch of the ledger.
pub trait Span: Clone {
    fn first(&self) -> Seqno;
    fn last(&self) -> Seqno;
    fn bytes(&self) -> usize;
}

/// The backlog no longer holds, or never held, what was asked for.
#[derive(Debug, PartialEq)]
pub struct Gone;

pub struct Backlog<T> {
    spans: VecDeque<T>,
    bytes: usize,
    /// The backlog holds the transactions after this one...
    start: Seqno,
    /// ...up to this one.
    end: Seqno,
}

impl<T: Span> Backlog<T> {
    pub fn after(seqno: Seqno) -> Self {
        Self {
            spans: VecDeque::new(),
            bytes: 0,
            start: seqno,
            end: seqno,
        }
    }

    pub fn end(&self) -> Seqno {
        self.end
    }

    /// Whether a reader that has everything up to `seqno` can go on from here.
    pub fn continues(&self, seqno: Seqno) -> bool {
        self.start <= seqno
    }

    /// Adds `span`, unless it brings nothing new. After a gap, the backlog starts again.
    pub fn push(&mut self, span: T) {
        if span.last() <= self.end {
            return;
        }
        let before = Seqno(span.first().0.saturating_sub(1));
        if before > self.end {
            *self = Self::after(before);
        }
        self.end = span.last();
        self.bytes += span.bytes();
        self.spans.push_back(span);
        while self.bytes > MOST_BYTES && self.spans.len() > 1 {
            self.drop_oldest();
        }
    }

    /// Forgets what only a reader from before `seqno` would need, down to [`LEAST_BYTES`].
    pub fn trim(&mut self, seqno: Seqno) {
        while self.bytes > LEAST_BYTES && self.spans.front().is_some_and(|it| it.last() <= seqno) {
            self.drop_oldest();
        }
    }

    /// The spans that follow `seqno`, up to about `bytes`. The first may begin earlier.
    pub fn read(&self, seqno: Seqno, bytes: usize) -> Result<Vec<T>, Gone> {
        if !self.continues(seqno) {
            return Err(Gone);
        }
        let from = self.spans.partition_point(|span| span.last() <= seqno);
        Ok(up_to(bytes, self.spans.range(from..).cloned()))
    }

    fn drop_oldest(&mut self) {
        if let Some(span) = self.spans.pop_front() {
            self.bytes -= span.bytes();
            self.start = span.last();
        }
    }
}

/// The first of `spans`, up to and including the one that reaches `bytes`.
pub fn up_to<T: Span>(bytes: usize, spans: impl Iterator<Item = T>) -> Vec<T> {
    let mut taken = 0;
    let fits = |span: &T| {
        let room = taken < bytes;
        taken += span.bytes();
        room
    };
    spans.take_while(fits).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Span for (u64, u64, usize) {
        fn first(&self) -> Seqno {
            Seqno(self.0)
        }
        fn last(&self) -> Seqno {
            Seqno(self.1)
        }
        fn bytes(&self) -> usize {
            self.2
        }
    }

    #[test]
    fn a_reader_never_sees_a_gap() {
        let mut backlog = Backlog::after(Seqno(10));
        for span in [(8, 12, 1), (11, 12, 1), (13, 20, 1)] {
            backlog.push(span);
        }
        assert_eq!(backlog.read(Seqno(9), 9), Err(Gone));
        assert_eq!(
            backlog.read(Seqno(11), 9),
            Ok(vec![(8, 12, 1), (13, 20, 1)])
        );
        assert_eq!(backlog.read(Seqno(25), 9), Ok(vec![]));

        backlog.push((30, 31, 1));
        assert_eq!(backlog.read(Seqno(20), 9), Err(Gone));
        assert_eq!(backlog.read(Seqno(29), 9), Ok(vec![(30, 31, 1)]));
    }

    #[test]
    fn a_stalled_reader_cannot_make_the_backlog_grow() {
        let mut backlog = Backlog::after(Seqno(0));
        (1..=10).for_each(|seqno| backlog.push((seqno, seqno, MOST_BYTES / 4)));
        assert_eq!(backlog.read(Seqno(5), 1), Err(Gone));
        assert_eq!(backlog.read(Seqno(6), usize::MAX).unwrap().len(), 4);
    }
}
