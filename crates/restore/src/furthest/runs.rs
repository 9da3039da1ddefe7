//! Finds the runs of unsealed entries in an archive that lead furthest, or to a given end.

use std::collections::HashMap;
use std::io;
use std::iter::{once, repeat_n};
use std::ops::Range;

use bytes::Bytes;
use kedge_reader::read_all;
use kedge_store::{
    Entry, FileSource, Head, InFile, Index, LONGEST_RUN, OpenSegment, Prefix, SET_ASIDE, UNSEALED,
    Unsealed, UnsealedName,
};
use kedge_trust::{Anchor, BlockHeader, Checkpoint};

use super::Search;
use super::known::{Known, as_far_as, from_last_block};
use crate::Error;

/// The names asked for at once: one page of an object store's.
const PAGE: usize = 1000;
/// The folder has a name for every segment of the ledger, and nearly always the first few suffice.
pub(super) const FIRST_PAGE: usize = 64;
/// The most pages that are read, whatever has been put in the folder.
const MOST_PAGES: usize = 256;
/// The most runs that are tried on the way back from one that is noted, or that lies beyond a hole.
pub(super) const MOST_STEPS: usize = 64;

/// What the folder of runs shows.
#[derive(Default)]
pub(super) struct Runs {
    /// The anchor's, by segment, newest first.
    pub own: Vec<Vec<UnsealedName>>,
    /// The newest run of each other identity that was met on the way, newest first.
    pub others: Vec<UnsealedName>,
}

impl Runs {
    /// Lists the runs of the anchor's newest `segments` segments. It costs one request if the
    /// anchor is the newest identity here, and one more for each that is newer.
    pub fn list(source: &dyn FileSource, anchor: &Anchor, segments: usize) -> Result<Self, Error> {
        let own = Prefix::from(&anchor.fingerprint());
        let (mut runs, mut after) = (Runs::default(), String::new());
        for length in once(FIRST_PAGE).chain(repeat_n(PAGE, MOST_PAGES)) {
            let page = source
                .list_after(UNSEALED, &after, length)
                .in_file(UNSEALED);
            let page = page.map_err(|error| Error::storage(source, error))?;
            after = page.last().cloned().unwrap_or_default();
            for name in page.iter().filter_map(|name| UnsealedName::parse(name)) {
                if name.identity != own {
                    after = after.max(name.past_identity());
                    if runs
                        .others
                        .last()
                        .is_none_or(|last| last.identity != name.identity)
                    {
                        runs.others.push(name);
                    }
                    continue;
                }
                match runs.own.last_mut() {
                    Some(same) if same[0].first == name.first => same.push(name),
                    _ => runs.own.push(vec![name]),
                }
            }
            let has_passed = |other: &UnsealedName| {
                (runs.own.last()).is_some_and(|own| other.epoch < own[0].epoch)
            };
            if page.len() < length
                || runs.own.len() > segments
                || runs.others.iter().any(has_passed)
            {
                break;
            }
        }
        runs.own.truncate(segments);
        Ok(runs)
    }
}

/// The last of a run's blocks whose header the anchor signed.
pub(super) fn signed_end_of(entries: &[Entry], anchor: &Anchor) -> Option<Checkpoint> {
    let mut blocks = entries.iter().rev().filter_map(Entry::block);
    let BlockHeader { size, root, .. } =
        blocks.find_map(|block| BlockHeader::verify(&block.signature, &anchor.key()).ok())?;
    Some(Checkpoint { seqno: size, root })
}

/// The segment up to the end of `last`, through the runs that its uploader built on. Another
/// history's may lie among them, and lead further.
pub(super) fn leading_to(
    source: &dyn FileSource,
    is_own: &dyn Fn(&Head) -> bool,
    last: &UnsealedName,
) -> Option<OpenSegment> {
    let (mut read, mut chains) = (HashMap::new(), vec![vec![last.clone()]]);
    let known = Known::new(&Search::default());
    for _ in 0..MOST_STEPS {
        let chain = chains.pop()?;
        let first = (read.entry(chain[0].clone()))
            .or_insert_with(|| Unsealed::read(source, &chain[0]).ok());
        let Some(Unsealed { head, .. }) = first.as_ref() else {
            continue;
        };
        if !is_own(head) {
            continue;
        }
        if chain[0].indexes.start == Index::after(head.previous).0 {
            let (head, entries) = (head.clone(), Default::default());
            let mut segment = OpenSegment { head, entries };
            let mut runs = chain.iter().filter_map(|name| read[name].as_ref());
            if runs.all(|run| segment.extend(run.entries.clone()).is_ok())
                && known.check(&segment).is_ok()
            {
                return Some(segment);
            }
            continue;
        }
        let end = chain[0].indexes.start;
        let ending = |indexes| UnsealedName {
            indexes,
            ..last.clone()
        };
        // Names count down, and of those with one end the longest run is first.
        let after = ending(u64::MAX..end.checked_add(1)?).to_string();
        let names = source.list_after(UNSEALED, &after, FIRST_PAGE).ok()?;
        let before = (names
            .iter()
            .rev()
            .filter_map(|name| UnsealedName::parse(name)))
        .filter(|name| !name.indexes.is_empty() && *name == ending(name.indexes.start..end));
        chains.extend(before.map(|name| [&[name], &chain[..]].concat()));
    }
    None
}

/// An archive in which each run that a rival has overwritten reads as it did before.
pub(super) struct Overwritten<'a> {
    archive: &'a dyn FileSource,
    /// The copy of each.
    copies: HashMap<String, String>,
}

impl<'a> Overwritten<'a> {
    /// `None` if no run was.
    pub fn of(archive: &'a dyn FileSource) -> Option<Self> {
        let copies = archive.list_after(SET_ASIDE, "", PAGE).ok()?.into_iter();
        let copies = HashMap::from_iter(copies.filter_map(|copy| {
            let (name, _hash) = copy.strip_prefix(SET_ASIDE)?.rsplit_once('.')?;
            Some((format!("{UNSEALED}{name}"), copy))
        }));
        (!copies.is_empty()).then_some(Self { archive, copies })
    }

    pub fn file<'b>(&'b self, name: &'b str) -> &'b str {
        self.copies.get(name).map_or(name, String::as_str)
    }
}

impl FileSource for Overwritten<'_> {
    fn label(&self) -> String {
        self.archive.label()
    }

    fn list(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.archive.list(folder)
    }

    fn list_after(&self, folder: &str, after: &str, limit: usize) -> io::Result<Vec<String>> {
        self.archive.list_after(folder, after, limit)
    }

    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.archive.read(self.file(name), range)
    }
}

/// The segment to the end of the newest run, with only those runs read that add to what is known.
/// `None` if that fails in any way, as it does where the archive holds another history.
pub(super) fn beyond_known(
    source: &dyn FileSource,
    known: &Known,
    names: &[UnsealedName],
) -> Option<OpenSegment> {
    let newest = names.first().filter(|newest| !newest.indexes.is_empty())?;
    let mut segment = known.segment(newest.first)?;
    let next = |segment: &OpenSegment| segment.next_index().0;
    if newest.indexes.end <= next(&segment) {
        (segment, _) = as_far_as(source, &newest.to_string(), segment)?;
    } else {
        // A run may begin long before the end of what is known.
        let unknown_part = |name: &UnsealedName| {
            let start = Index::after(segment.head.previous).0;
            let part = (name.indexes.start.checked_sub(start)? as usize, LONGEST_RUN);
            let (_, rest) = from_last_block(source, &name.to_string(), segment.clone(), part)?;
            Entry::decode_all(rest).ok()
        };
        let whole = |name: &UnsealedName| Some(Unsealed::read(source, name).ok()?.entries);
        let read = |name: &UnsealedName| unknown_part(name).or_else(|| whole(name));
        for entries in read_all(&cover(names, next(&segment)), read) {
            segment.extend(entries?).ok()?;
        }
    }
    (next(&segment) == newest.indexes.end).then_some(segment)
}

/// The fewest runs that lead furthest from the entry `next`.
pub(super) fn cover(names: &[UnsealedName], mut next: u64) -> Vec<UnsealedName> {
    let mut chosen: Vec<UnsealedName> = Vec::new();
    loop {
        let adds = |name: &&UnsealedName| {
            name.indexes.start <= next && (name.indexes.end > next || chosen.is_empty())
        };
        let Some(best) = names
            .iter()
            .filter(adds)
            .max_by_key(|name| (name.indexes.end, name.indexes.start.min(next)))
        else {
            return chosen;
        };
        next = best.indexes.end;
        chosen.push(best.clone());
    }
}
