//! Every segment of a tree from some seqno on, oldest first, in bounded memory.
//!
//! Trust runs backwards and a replay forwards. So the walk keeps a row of trusted cuts, and splits
//! the stretches between the earliest of them, many at once, until each is a single segment.

use std::collections::VecDeque;

use kedge_trust::Seqno;

use crate::{Error, ProvenSegment, Reader, Tree, prefetch};

/// The stretches that are split in one round are among this many at the front.
const AHEAD: usize = 512;

/// Transactions that cannot be proved, because a segment that they rest on has no good copy.
#[derive(Debug)]
pub struct Gap {
    pub first: Seqno,
    pub last: Seqno,
    /// What is wrong with the segment that ends at `last`.
    pub error: Error,
}

/// See [`Reader::walk`].
pub struct Walk {
    reader: Reader,
    /// Everything up to here has been given out.
    reached: Seqno,
    /// In order. Each begins where the one before it ends.
    stretches: VecDeque<Stretch>,
}

enum Stretch {
    Unread(Unread),
    Segment(ProvenSegment),
    /// With the tree before it, if that is known.
    Gap(Gap, Option<Tree>),
}

struct Unread {
    end: Tree,
    /// No node that ends up to here splits the stretch: its first segment claims to reach this far.
    unsplit: Seqno,
    /// Whether a proved segment starts at `end`. Otherwise a file only claims that to be a cut.
    is_cut: bool,
}

impl Reader {
    /// The segments of `tree` that hold a transaction after `after`. A gap does not end the walk.
    pub fn walk(&self, tree: &Tree, after: Seqno) -> Walk {
        let whole = (tree.seqno() > after).then(|| unread(tree, after, true));
        Walk {
            reader: self.clone(),
            reached: after,
            stretches: whole.into_iter().collect(),
        }
    }

    /// Proves the last segment of the stretch that follows `low`, and splits the rest in two.
    fn split(&self, low: Seqno, stretch: &Unread) -> Vec<Stretch> {
        let segment = match self.last_segment(&stretch.end) {
            Ok(segment) => segment,
            Err(error) if stretch.is_cut => return self.around_gap(low, &stretch.end, error),
            // The next stretch takes this one in, and comes to the same place if it is a cut.
            Err(_) => return Vec::new(),
        };
        let (rest, mut unsplit) = (segment.start(), stretch.unsplit.max(low));
        let mut parts = Vec::new();
        let middle = rest.node_ends().find(|end| *end > unsplit);
        if let Some(middle) = middle.filter(|middle| *middle < rest.seqno()) {
            unsplit = middle;
            if let Ok(step) = self.step(rest, middle) {
                unsplit = step.last;
                parts.extend((step.start.seqno() > low).then(|| unread(&step.start, low, false)));
            }
        }
        parts.extend((rest.seqno() > low).then(|| unread(rest, unsplit, true)));
        parts.push(Stretch::Segment(segment));
        parts
    }

    /// Goes on from the latest of `end`'s nodes that ends in a segment with a good copy.
    fn around_gap(&self, low: Seqno, end: &Tree, error: Error) -> Vec<Stretch> {
        let last = end.seqno();
        let ends = end
            .node_ends()
            .filter(|end| (low.next()..=last).contains(end));
        let ends: Vec<_> = ends.collect();
        let before = ends
            .iter()
            .rev()
            .find_map(|node| self.step(end, *node).ok());
        let start = before.map(|step| step.start);
        let first = low.next();
        vec![Stretch::Gap(Gap { first, last, error }, start)]
    }
}

fn unread(end: &Tree, unsplit: Seqno, is_cut: bool) -> Stretch {
    Stretch::Unread(Unread {
        end: end.clone(),
        unsplit,
        is_cut,
    })
}

impl Stretch {
    fn last(&self) -> Seqno {
        match self {
            Stretch::Unread(unread) => unread.end.seqno(),
            Stretch::Segment(segment) => segment.last(),
            Stretch::Gap(gap, _) => gap.last,
        }
    }
}

impl Walk {
    fn round(&mut self) {
        let count = self.stretches.len().min(AHEAD);
        // The stretch after the last one that is split must be here too, in case that one goes.
        let front: Vec<_> = self
            .stretches
            .drain(..self.stretches.len().min(count + 1))
            .collect();
        let lows = [self.reached]
            .into_iter()
            .chain(front.iter().map(Stretch::last));
        let jobs: Vec<_> = (lows.zip(&front).take(count))
            .filter_map(|(low, stretch)| match stretch {
                Stretch::Unread(unread) => Some((low, unread)),
                _ => None,
            })
            .collect();
        let split = |(low, unread): &(Seqno, &Unread)| self.reader.split(*low, unread);
        let window = self.reader.windows().summaries;
        let parts: Vec<_> = prefetch(&jobs, window, |_| 0, split, |parts| parts.collect());

        let (mut parts, mut row) = (parts.into_iter(), Vec::<Stretch>::new());
        for stretch in front {
            let parts = matches!(stretch, Stretch::Unread(_)).then(|| parts.next());
            for mut part in parts.flatten().unwrap_or_else(|| vec![stretch]) {
                let low = row.last().map_or(self.reached, Stretch::last);
                match &mut part {
                    Stretch::Segment(next) if next.start().seqno() > low => {
                        row.push(unread(next.start(), low, true));
                    }
                    Stretch::Gap(gap, Some(start)) if start.seqno() > low => {
                        gap.first = start.seqno().next();
                        row.push(unread(start, low, true));
                    }
                    Stretch::Gap(gap, _) => gap.first = low.next(),
                    _ => {}
                }
                row.push(part);
            }
        }
        row.into_iter()
            .rev()
            .for_each(|stretch| self.stretches.push_front(stretch));
    }
}

impl Iterator for Walk {
    type Item = Result<ProvenSegment, Gap>;

    fn next(&mut self) -> Option<Self::Item> {
        while matches!(self.stretches.front()?, Stretch::Unread(_)) {
            self.round();
        }
        let stretch = self.stretches.pop_front()?;
        self.reached = stretch.last();
        match stretch {
            Stretch::Segment(segment) => Some(Ok(segment)),
            Stretch::Gap(gap, _) => Some(Err(gap)),
            Stretch::Unread(_) => unreachable!("the front has been read"),
        }
    }
}
