//! Guesses where something that only grows, such as the time, passes a value.
//!
//! Proving a segment takes a descent, so a bisection of proved segments takes dozens of round trips.
//! This one follows the heads' pointers and believes the summaries, several at once. What it gives
//! is a hint, and the summaries on its way are those that the proof then needs.

use kedge_store::SegmentName;
use kedge_trust::{Seqno, leaf};

use crate::copy::last_of;
use crate::{Reader, Tree, read_all};

/// Each round looks at most this many times as far back as the last, so what is recent needs no
/// old segment.
const GROWTH: u64 = 16;

impl Reader {
    /// The seqnos of the neighbouring evidence records between which `is_late` seems to turn true.
    pub fn bracket(&self, tree: &Tree, is_late: impl Fn(&[u8]) -> bool) -> Vec<Seqno> {
        let (top, mut names) = (tree.seqno(), tree.pointers().to_vec());
        let (mut low, mut high, mut found) = (Seqno(0), top.next(), [None; 2]);
        // True pointers halve the distance in each round. False ones must not lead on for ever.
        for _ in 0..u64::BITS {
            let reach = (top.next().0 - high.0).saturating_mul(GROWTH);
            names.retain(|name| {
                (low.next()..high).contains(&name.first())
                    && last_of(*name).0.saturating_add(reach) >= top.0
            });
            names.sort_by_key(SegmentName::first);
            let read = read_all(&std::mem::take(&mut names), |name| self.describe_any(*name));
            for description in read.into_iter().flatten() {
                let (first, Some(record)) =
                    (description.copy.name.first(), description.evidence.first())
                else {
                    continue;
                };
                if is_late(&record.leaf) {
                    (high, found[1]) = (first, leaf::seqno(&record.leaf));
                    names.clone_from(&description.head.earlier);
                    break;
                }
                (low, found[0]) = (first, leaf::seqno(&record.leaf));
            }
        }
        found.into_iter().flatten().collect()
    }
}
