//! Shortens a descent through a distant store from one round trip a step to two in all.
//!
//! Each summary names the next, so a descent is sequential. But the seqnos that it will ask for
//! follow from its target alone. Their names are guessed by short listings, all at once, and their
//! summaries read into memory. A wrong guess costs nothing but its requests.

use kedge_store::{Extent, FileSource, Image, LEDGER, Manifest, SegmentName};
use kedge_trust::Seqno;

use crate::search::Wanted;
use crate::{Reader, SegmentCopy, Window, prefetch};

/// A listing begins this many segments early, since their widths vary.
const MARGIN: u64 = 8;
const PAGE: usize = 32;
/// Fewer steps than this are as quick one after another.
const FEWEST_STEPS: usize = 4;

impl Reader {
    /// Reads ahead for a descent to `target` from `size`. `near` is a copy on the store to ask, of a
    /// segment with about `width` transactions.
    pub(crate) fn foresee(&self, near: &SegmentCopy, width: u64, target: Seqno, size: Seqno) {
        let levels = width.max(1).ilog2()..u64::BITS - 1;
        let ends = levels.map(|level| Seqno(target.0.next_multiple_of(1 << level)));
        let mut ends: Vec<Seqno> = ends.filter(|end| *end < size).collect();
        ends.dedup();
        if ends.len() < FEWEST_STEPS {
            return;
        }
        ends.extend([target, Seqno(target.0 + width)]);
        let read = |seqno: &Seqno| {
            if let Some(name) = guess(&*near.source, *seqno, width) {
                _ = self.describe_any(name);
            }
        };
        let window = Window::new(ends.len(), u64::MAX);
        prefetch(&ends, window, |_| 0, read, |done| done.for_each(drop));
    }

    /// Reads ahead for a walk from `after` to the cut of `manifest`, which names those segments.
    pub fn foresee_rotation(&self, manifest: &Manifest, after: Seqno) {
        let extents = Image::new(manifest, after, u32::MAX).map(|mut image| image.wanted());
        let (extents, window) = (extents.unwrap_or_default(), self.windows().summaries);
        let read = |extent: &Extent| _ = self.describe_any(extent.name);
        prefetch(&extents, window, |_| 0, read, |done| done.for_each(drop));
    }
}

fn guess(store: &dyn FileSource, seqno: Seqno, width: u64) -> Option<SegmentName> {
    let from = seqno.0.saturating_sub(width.saturating_mul(MARGIN));
    let page = store.list_after(LEDGER, &format!("{LEDGER}/{from:020}"), PAGE);
    let mut names = page
        .ok()?
        .into_iter()
        .filter_map(|name| SegmentName::parse(&name));
    names.find(|name| Wanted::holding(seqno).fits(name))
}
