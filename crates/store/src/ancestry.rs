//! The sealed segments that lead up to a log on one source, followed by their roots. A source may
//! also hold those of a lost branch, with the same seqnos.

use std::{collections::HashMap, ops::Range};

use kedge_trust::{BlockHeader, Checkpoint, Fingerprint, Seqno};

use crate::{
    entry::Entry,
    error::Result,
    segment::{Head, Prefix, Sealed, SegmentFile, SegmentName},
    source::FileSource,
    tail::Tail,
};

/// No more files are opened to find one that is sound, whatever a source lists.
const MOST_TRIED: usize = 256;

pub struct Ancestry<'a> {
    source: &'a dyn FileSource,
    by_end: HashMap<(Seqno, Prefix), Vec<SegmentFile>>,
}

impl<'a> Ancestry<'a> {
    pub fn list(source: &'a dyn FileSource) -> Result<Self> {
        let mut by_end = HashMap::<_, Vec<_>>::new();
        for file in SegmentFile::list(source)? {
            if let SegmentName::Sealed { last, root, .. } = file.name {
                by_end.entry((last, root)).or_default().push(file);
            }
        }
        Ok(Self { source, by_end })
    }

    /// The sealed segment that ends where `head` starts, unless it is missing or cannot be read.
    pub fn before(&self, head: &Head) -> Option<Sealed> {
        let end = (head.start.seqno(), (&head.start.root()).into());
        let mut segments = self.by_end.get(&end)?.iter().filter_map(|it| self.open(it));
        segments.find(|segment| segment.first() < head.first())
    }

    /// The newest sealed segment of `identity` that begins within `firsts`, and can be read.
    pub fn newest(&self, identity: &Fingerprint, firsts: Range<Seqno>) -> Option<Sealed> {
        let files = self.by_end.values().flatten();
        let mut files = Vec::from_iter(files.filter(|it| firsts.contains(&it.name.first())));
        files.sort_by_cached_key(|file| file.name.to_string());
        let tried = files.into_iter().rev().take(MOST_TRIED);
        (tried.filter_map(|file| self.open(file)))
            .find(|it| it.head().key.fingerprint() == *identity)
    }

    fn open(&self, file: &SegmentFile) -> Option<Sealed> {
        Sealed::open(self.source, &file.name.to_string(), file.length).ok()
    }

    /// Whether a block ends at `end` in `log` or the segments before it. `None` if the segments that
    /// would tell cannot be read.
    pub fn holds(&self, log: &Tail, end: Checkpoint) -> Option<bool> {
        if end.seqno >= log.head().start.seqno() {
            return Some(block_ends(log.head(), log.entries()).contains(&end));
        }
        let mut segment = self.before(log.head())?;
        while end.seqno < segment.head().start.seqno() {
            segment = self.before(segment.head())?;
        }
        if end.seqno == segment.head().start.seqno() {
            return Some(end == Checkpoint::of(&segment.head().start));
        }
        let entries = segment.entries(self.source).ok()?;
        Some(block_ends(segment.head(), entries.iter()).contains(&end))
    }
}

/// Where a segment starts, and where each of its blocks ends.
pub fn block_ends<'a>(head: &Head, entries: impl Iterator<Item = &'a Entry>) -> Vec<Checkpoint> {
    let blocks = (entries.filter_map(Entry::block)).filter(|block| block.count > 0);
    let headers = blocks.filter_map(|block| BlockHeader::peek(&block.signature).ok());
    let ends = headers.map(|header| Checkpoint {
        seqno: header.size,
        root: header.root,
    });
    [Checkpoint::of(&head.start)]
        .into_iter()
        .chain(ends)
        .collect()
}
