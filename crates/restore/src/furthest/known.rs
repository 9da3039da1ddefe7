//! Entries that this process has verified already, and so need neither fetch nor verify again.
//!
//! An open segment is tens of megabytes, and every source holds nearly the same one. A signed root
//! fixes all that comes before it. So a file that ends in a block which is known holds nothing new,
//! and one that goes on from a known block is read only from there.

use std::io;
use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kedge_reader::{Reader, Tree};
use kedge_store::{
    Entry, FileSource, Head, Index, OpenSegment, Sealed, SegmentName, Tail, Terms, Unsealed,
};
use kedge_trust::Seqno;
use parking_lot::Mutex;

use super::{Refuted, Search};
use crate::signed::{FalseBlock, check_blocks_after};

/// How much of a file's end is read to find its last block: usually the first, at most the second.
const ENDS: [u64; 2] = [128 << 10, 4 << 20];

pub(super) struct Known {
    segments: Mutex<Vec<OpenSegment>>,
    /// Of this node's own sealed segments.
    own: Reader,
    refuted: Vec<Refuted>,
}

impl Known {
    pub fn new(search: &Search) -> Arc<Self> {
        let known = Arc::new(Known {
            segments: Mutex::default(),
            own: Reader::new(Vec::from_iter(search.own_disk.clone())),
            refuted: search.refuted.clone(),
        });
        known.add(&search.known);
        known
    }

    /// Once a copy has been refuted, none stands in for another: they differ in what nobody signed.
    pub fn add(&self, verified: &[Tail]) {
        if !self.refuted.is_empty() {
            return;
        }
        let segments = verified.iter().flat_map(|log| log.segments.iter().cloned());
        self.segments.lock().extend(segments);
    }

    /// Checks that the identity of `segment` signed those of its blocks that are not known, and that
    /// it has not been refuted.
    pub fn check(&self, segment: &OpenSegment) -> Result<(), FalseBlock> {
        self.check_unrefuted(segment)?;
        let OpenSegment { head, entries } = segment;
        let all = self.segments.lock().clone();
        let shared = all.iter().filter(|known| known.head == *head).map(|known| {
            let pairs = known.entries.iter().zip(entries);
            pairs.take_while(|(known, entry)| known == entry).count()
        });
        check_blocks_after(head, entries, shared.max().unwrap_or(0), Terms::Signed)
    }

    pub fn check_unrefuted(&self, segment: &OpenSegment) -> Result<(), FalseBlock> {
        self.refuted.iter().try_for_each(|it| it.check(segment))
    }

    /// The longest copy at hand of the segment that begins at `first`. It is yet to be checked.
    pub fn segment(&self, first: Seqno) -> Option<OpenSegment> {
        let all = self.segments.lock().clone();
        let same = all.iter().filter(|known| known.head.first() == first);
        let sealed_since = || {
            let later = all.iter().find(|known| known.head.first() > first)?;
            let segment = self
                .own
                .segment(&Tree::committed(&later.head), first)
                .ok()?;
            let (_, entries) = self.own.all_entries(&segment, |_, _| Ok(())).ok()?;
            let head = segment.head().clone();
            (head.first() == first && head.key == later.head.key).then_some(OpenSegment {
                head,
                entries: entries.into(),
            })
        };
        (same.max_by_key(|known| known.entries.len()).cloned()).or_else(sealed_since)
    }

    /// The open segment `name` as far as it is known, and the file's bytes after that.
    fn split(&self, source: &dyn FileSource, name: &str) -> Option<(OpenSegment, Bytes)> {
        let open @ SegmentName::Open { first, .. } = SegmentName::parse(name)? else {
            return None;
        };
        let known = (self.segment(first)).filter(|known| known.head.open_name() == open)?;
        if let Some((same, length)) = as_far_as(source, name, known.clone()) {
            return (length_of(&same.head, &same.entries) == length)
                .then_some((same, Bytes::new()));
        }
        from_last_block(source, name, known, (0, u64::MAX))
    }

    /// The head of the segment after `sealed`, if what is known goes on from that very segment.
    pub fn head_after(&self, sealed: &Sealed) -> Option<Head> {
        let (all, first) = (self.segments.lock().clone(), sealed.last().next());
        let heads =
            (all.iter()).flat_map(|known| once(known.head.clone()).chain(known.next_head()));
        let sealed_since = all.iter().filter_map(|later| {
            let segment = self.own.segment(&Tree::committed(&later.head), first);
            Some(segment.ok()?.head().clone())
        });
        heads.chain(sealed_since).find(|head| {
            (head.key, head.previous) == (sealed.head().key, Some(sealed.summary().last_id))
                && (head.first(), head.start.root()) == (first, sealed.root())
        })
    }

    /// `source`, on which a whole open segment is read only as far as it is not known.
    pub fn spare(self: &Arc<Self>, source: &Arc<dyn FileSource>) -> Arc<dyn FileSource> {
        Arc::new(Spared(source.clone(), self.clone()))
    }
}

/// `known` cut back to where the file `name` ends, if it holds that file's last block, and the
/// file's length.
pub(super) fn as_far_as(
    source: &dyn FileSource,
    name: &str,
    mut known: OpenSegment,
) -> Option<(OpenSegment, u64)> {
    let read_end = |count| {
        let (end, length) = source.read_end(name, count).ok()?;
        let last = Entry::all_within(&end);
        (last.iter().any(|entry| entry.block().is_some())).then_some((last, length))
    };
    let (last, length) = ENDS.into_iter().find_map(read_end)?;
    let start = (last[0].id.index.0).checked_sub(Index::after(known.head.previous).0)? as usize;
    known.entries.truncate(start.saturating_add(last.len()));
    (known.entries.get(start..)? == last).then_some((known, length))
}

/// `known` up to its last block, and the bytes of the file `name` from that block on, if it is there.
/// The file lacks the first `skipped` entries of its segment, and is read no further than `longest`.
pub(super) fn from_last_block(
    source: &dyn FileSource,
    name: &str,
    mut known: OpenSegment,
    (skipped, longest): (usize, u64),
) -> Option<(OpenSegment, Bytes)> {
    let last = (known.entries.iter()).rposition(|entry| entry.block().is_some())?;
    let block = known.entries.split_off(last).swap_remove(0);
    let start = length_of(&known.head, known.entries.get(skipped..)?);
    let rest = source.read(name, start..longest).ok()?;
    (Entry::take(&mut rest.clone()).ok()? == block).then_some((known, rest))
}

fn length_of(head: &Head, entries: &[Entry]) -> u64 {
    (head.encode().len() + entries.iter().map(Entry::encoded_len).sum::<usize>()) as u64
}

struct Spared(Arc<dyn FileSource>, Arc<Known>);

impl Spared {
    fn whole(&self, name: &str) -> Option<Bytes> {
        let (OpenSegment { head, entries }, rest) = self.1.split(&*self.0, name)?;
        Some(
            [
                Unsealed {
                    head,
                    entries: entries.into(),
                }
                .encode(),
                rest,
            ]
            .concat()
            .into(),
        )
    }
}

impl FileSource for Spared {
    fn label(&self) -> String {
        self.0.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.0.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.0.list_after(folder, after, limit)
    }

    fn list_unsealed(&self) -> io::Result<Vec<String>> {
        self.0.list_unsealed()
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let whole = (range == (0..u64::MAX)).then(|| self.whole(name));
        whole.flatten().map_or_else(|| self.0.read(name, range), Ok)
    }

    fn read_end(&self, name: &str, count: u64) -> io::Result<(Bytes, u64)> {
        self.0.read_end(name, count)
    }

    fn is_object_store(&self) -> bool {
        self.0.is_object_store()
    }

    fn is_archive(&self) -> bool {
        self.0.is_archive()
    }
}
