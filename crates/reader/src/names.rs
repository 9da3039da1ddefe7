//! Finds a segment's name where no pointer gives it, as in format 1, by a few pages of a listing.
//!
//! A name begins with the segment's first seqno, which is what the searcher does not know. So a
//! page is aimed by the width of the segments seen so far, and by bisection if that misses.
//! Nothing here is verified.

use std::collections::BTreeSet;
use std::io;

use kedge_store::{FileSource, LEDGER, Prefix, SegmentName};
use kedge_trust::{Hash, Seqno};

use crate::copy::last_of;
use crate::meter::OBJECT_PAGE;

/// A folder is passed over whole for each page, so its pages are long.
const FOLDER_PAGE: usize = 16 << 10;
/// About 5 MB.
const NAMES_KEPT: usize = 128 << 10;
/// Other branches' segments may end between a seqno and the end of the segment that holds it.
const NEIGHBOURS: usize = 16;

fn page_length(source: &dyn FileSource) -> usize {
    match source.is_object_store() {
        true => OBJECT_PAGE,
        false => FOLDER_PAGE,
    }
}

/// The segments on `source` that begin at `from` or later, in order, listed a page at a time.
pub fn segment_names(
    source: &dyn FileSource,
    from: Seqno,
) -> impl Iterator<Item = io::Result<SegmentName>> {
    pages(source, from).flat_map(|page| match page {
        Ok((names, _)) => names.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

/// Each page's segments, and whether it is the last.
fn pages(
    source: &dyn FileSource,
    from: Seqno,
) -> impl Iterator<Item = io::Result<(Vec<SegmentName>, bool)>> {
    let mut after = Some(format!("{LEDGER}/{:020}", from.0));
    std::iter::from_fn(move || {
        let (previous, length) = (after.take()?, page_length(source));
        Some(source.list_after(LEDGER, &previous, length).map(|page| {
            after = page
                .get(length - 1)
                .filter(|last| **last > previous)
                .cloned();
            let names = page.iter().filter_map(|name| SegmentName::parse(name));
            (names.collect(), after.is_none())
        }))
    })
}

/// A page of the names on `source` that spans `seqno`. `width` is a guess at the number of
/// transactions in a segment.
pub(crate) fn around(
    source: &dyn FileSource,
    seqno: Seqno,
    mut width: Option<u64>,
) -> io::Result<Vec<SegmentName>> {
    let half = page_length(source) as u64 / 2;
    // The page that begins at `low` starts early enough, and the one at `high` too late.
    let (mut low, mut high) = (0, seqno.0.saturating_add(1));
    for round in 0.. {
        let aimed = width.map_or(0, |width| {
            seqno.0.saturating_sub(width.saturating_mul(half))
        });
        let from = match aimed.max(low) {
            aimed if aimed < high && round < 3 => aimed,
            _ => low.midpoint(high),
        };
        let (names, is_last) = first_page(source, Seqno(from))?;
        let firsts = names.first().zip(names.last());
        let firsts = firsts.map(|(first, last)| (first.first().0, last.first().0));
        let is_late = firsts.is_none_or(|(first, _)| first > seqno.0);
        match firsts {
            _ if is_late && from > low => (high, width) = (from, None),
            Some((first, last)) if last <= seqno.0 && !is_last => {
                (low, width) = (last, Some((last - first).div_ceil(names.len() as u64)));
                high = high.max(low.saturating_add(1));
            }
            _ => return Ok(names),
        }
    }
    unreachable!("the search ends")
}

/// The segments from `from` on: one page, or more if it takes more to get past one first seqno.
fn first_page(source: &dyn FileSource, from: Seqno) -> io::Result<(Vec<SegmentName>, bool)> {
    let mut names: Vec<SegmentName> = Vec::new();
    for page in pages(source, from) {
        let (more, is_last) = page?;
        names.extend(more);
        names.retain(|name| name.first() >= from);
        if is_last || names.len() >= NAMES_KEPT {
            break;
        }
        if names.first().map(SegmentName::first) < names.last().map(SegmentName::first) {
            return Ok((names, false));
        }
    }
    Ok((names, true))
}

/// The sealed names that listings have shown lately, on any source: last, first and root.
#[derive(Default)]
pub(crate) struct Listed(BTreeSet<(Seqno, Seqno, Prefix)>);

impl Listed {
    pub fn add(&mut self, names: &[SegmentName]) {
        if self.0.len() + names.len() > NAMES_KEPT {
            self.0.clear();
        }
        for name in names {
            if let SegmentName::Sealed { first, last, root } = *name {
                self.0.insert((last, first, root));
            }
        }
    }

    /// The names that end soonest from `seqno` on.
    pub fn near(&self, seqno: Seqno) -> impl Iterator<Item = SegmentName> {
        let later = self.0.range(Self::least(seqno)..).take(NEIGHBOURS);
        later.map(|&(last, first, root)| SegmentName::Sealed { first, last, root })
    }

    /// The number of transactions in a segment near `seqno`.
    pub fn width(&self, seqno: Seqno) -> Option<u64> {
        let near = self.near(seqno).take(NEIGHBOURS);
        near.map(|name| last_of(name).0.saturating_sub(name.first().0))
            .max()
    }

    /// Whether `name` begins where the ledger does, or where another name ends.
    pub fn follows_another(&self, name: SegmentName) -> bool {
        let cut = Seqno(name.first().0.saturating_sub(1));
        cut == Seqno(0) || self.near(cut).next().map(last_of) == Some(cut)
    }

    fn least(last: Seqno) -> (Seqno, Seqno, Prefix) {
        (last, Seqno(0), (&Hash([0; 32])).into())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use super::*;
    use crate::Meter;

    struct Bucket(Vec<String>);

    impl FileSource for Bucket {
        fn label(&self) -> String {
            "a bucket".into()
        }

        fn list(&self, _: &str) -> io::Result<Vec<(String, u64)>> {
            panic!("a search lists by pages")
        }

        fn list_after(&self, _: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
            let later = &self.0[self.0.partition_point(|name| **name <= *after)..];
            Ok(later.iter().take(limit).cloned().collect())
        }

        fn read(&self, _: &str, _: Range<u64>) -> io::Result<bytes::Bytes> {
            Err(io::ErrorKind::NotFound.into())
        }

        fn is_object_store(&self) -> bool {
            true
        }
    }

    #[test]
    fn a_name_is_found_in_a_few_pages_however_widths_change_and_whatever_lies_between() {
        let mut last = Seqno(0);
        let name = |place: u64| {
            let first = last.next();
            last.0 += [200, 1, 5_000_000, 37][(place / 25_000) as usize];
            let root = (&Hash([1; 32])).into();
            SegmentName::Sealed { first, last, root }
        };
        let names: Vec<_> = (0..100_000).map(name).collect();
        let mut files: Vec<_> = names.iter().map(SegmentName::to_string).collect();
        files.extend((0..2500).map(|copy| format!("{}.{copy}", names[997 * 3])));
        files.sort();
        let meter = Meter::default();
        let source = meter.on(&(Arc::new(Bucket(files)) as Arc<dyn FileSource>));
        for name in names.iter().step_by(997).chain(names.last()) {
            for width in [None, Some(1), Some(1 << 40)] {
                let before = meter.reads();
                let page = around(&*source, last_of(*name), width).unwrap();
                assert!(page.contains(name), "{name} with {width:?}");
                assert!(meter.reads() - before <= 40, "{name} with {width:?}");
            }
        }
        assert_eq!(segment_names(&*source, Seqno(0)).count(), names.len());
    }
}
