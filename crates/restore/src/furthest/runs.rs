//! Puts an open segment together from the runs of unsealed entries in an archive.

use std::collections::HashMap;
use std::io;
use std::iter::{once, repeat_n};
use std::ops::Range;

use bytes::Bytes;
use kedge_reader::{place, read_all};
use kedge_store::{
    Entry, FileSource, InFile, Index, LONGEST_RUN, OpenSegment, Prefix, SET_ASIDE, UNSEALED,
    Unsealed, UnsealedName,
};
use kedge_trust::{Anchor, BlockHeader, Checkpoint, Seqno};

use super::known::{Known, as_far_as, from_last_block};
use super::{Cure, Fault, Search};
use crate::Error;
use crate::signed::check_head;

/// The names asked for at once: one page of an object store's.
const PAGE: usize = 1000;
/// The folder has a name for every segment of the ledger, and nearly always the first few suffice.
pub(super) const FIRST_PAGE: usize = 64;
/// The most pages that are read, whatever has been put in the folder.
const MOST_PAGES: usize = 256;
/// The most runs that are tried on the way back from one that a replica has noted.
const MOST_STEPS: usize = 64;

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

/// As much of one segment as its runs give without a hole, all of it signed by the anchor, and the
/// run in which it ends. A run that fails is reported and leaves `names`, and others take its place.
pub(super) fn assemble(
    source: &dyn FileSource,
    (anchor, known): (&Anchor, &Known),
    names: &mut Vec<UnsealedName>,
    faults: &mut Vec<Fault>,
) -> Option<(OpenSegment, UnsealedName)> {
    let newest = names.first()?.clone();
    if let Some(segment) = beyond_known(source, known, names)
        && segment.head.key == anchor.key()
        && known.check(&segment).is_ok()
    {
        return Some((segment, newest));
    }
    let (mut read, faults_before) = (HashMap::new(), faults.len());
    let found = loop {
        let start = names.iter().map(|name| name.indexes.start).min();
        let chosen = cover(names, start.unwrap_or_default());
        let unread: Vec<_> = chosen
            .iter()
            .filter(|name| !read.contains_key(*name))
            .cloned()
            .collect();
        let runs = read_all(&unread, |name| {
            Unsealed::read(source, name).map_err(|error| Error::reading(source, name.first, error))
        });
        read.extend(unread.into_iter().zip(runs));
        let (bad, error) = match join(source, (anchor, known), &chosen, &mut read) {
            Ok(segment) => break segment.zip(chosen.last().cloned()),
            Err(failure) => failure,
        };
        names.retain(|name| name != bad);
        faults.push(Fault {
            error: *error,
            cure: cure_of(bad),
        });
    };
    let reaches = |(_, last): &(_, UnsealedName)| last.indexes.end >= newest.indexes.end;
    if !found.as_ref().is_some_and(reaches) && faults.len() == faults_before {
        let problem = "a run of the entries before it is missing";
        faults.push(Fault {
            error: Error::damaged(place(source, &newest), newest.first, problem),
            cure: cure_of(&newest),
        });
    }
    found
}

/// The last block that the anchor signed in those of a segment's runs which lead beyond `reached`.
pub(super) fn end_beyond(
    source: &dyn FileSource,
    anchor: &Anchor,
    names: &[UnsealedName],
    reached: Option<&UnsealedName>,
) -> Option<Checkpoint> {
    let is_beyond =
        |name: &&UnsealedName| reached.is_none_or(|last| name.indexes.end > last.indexes.end);
    names
        .iter()
        .filter(is_beyond)
        .take(MOST_STEPS)
        .find_map(|name| {
            let run = Unsealed::read(source, name).ok()?;
            signed_end_of(&run, anchor)
        })
}

pub(super) fn signed_end_of(run: &Unsealed, anchor: &Anchor) -> Option<Checkpoint> {
    let last = run.entries.iter().rev().find_map(Entry::block)?;
    let BlockHeader { size, root, .. } =
        BlockHeader::verify(&last.signature, &anchor.key()).ok()?;
    Some(Checkpoint { seqno: size, root })
}

/// The segment up to the end of `last`, through the runs that its uploader built on. Another
/// history's may lie among them, and lead further.
pub(super) fn leading_to(
    source: &dyn FileSource,
    anchor: &Anchor,
    last: &UnsealedName,
) -> Option<OpenSegment> {
    let (mut read, mut chains) = (HashMap::new(), vec![vec![last.clone()]]);
    let known = Known::new(&Search::default());
    for _ in 0..MOST_STEPS {
        let chain = chains.pop()?;
        for name in &chain {
            let failed = |error| Error::reading(source, name.first, error);
            (read.entry(name.clone()))
                .or_insert_with(|| Unsealed::read(source, name).map_err(failed));
        }
        match join(source, (anchor, &known), &chain, &mut read) {
            Ok(None) => {}
            Ok(whole) => return whole,
            Err(_) => continue,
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

fn cure_of(run: &UnsealedName) -> Cure {
    match run.indexes.end.checked_sub(1) {
        Some(last) => Cure::ReachingEntry(Index(last)),
        None => Cure::Unneeded,
    }
}

/// The segment to the end of the newest run, with only those runs read that add to what is known.
/// `None` if that fails in any way, as it does where the archive holds another history.
fn beyond_known(
    source: &dyn FileSource,
    known: &Known,
    names: &[UnsealedName],
) -> Option<OpenSegment> {
    let newest = names.first().filter(|newest| !newest.indexes.is_empty())?;
    let mut segment = known.segment(newest.first)?;
    let next = |segment: &OpenSegment| {
        Index::after((segment.entries.last().map(|last| last.id)).or(segment.head.previous)).0
    };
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
fn cover(names: &[UnsealedName], mut next: u64) -> Vec<UnsealedName> {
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

/// Joins the runs, or gives the first that is at fault. It is `None` if the first is missing.
/// The runs that it joins are moved out of `read`, so that no entry is held twice.
fn join<'a>(
    source: &dyn FileSource,
    (anchor, known): (&Anchor, &Known),
    chosen: &'a [UnsealedName],
    read: &mut HashMap<UnsealedName, Result<Unsealed, Error>>,
) -> Result<Option<OpenSegment>, (&'a UnsealedName, Box<Error>)> {
    let blame = |name: &'a UnsealedName, seqno: Seqno, problem: &dyn ToString| {
        let error = Error::damaged(place(source, name), seqno, problem.to_string());
        (name, Box::new(error))
    };
    if let Some(name) = chosen.iter().find(|name| read[*name].is_err()) {
        let failure = read.remove(name).and_then(Result::err);
        return Err((name, Box::new(failure.expect("it is an error"))));
    }
    let mut segment: Option<OpenSegment> = None;
    for name in chosen {
        let Unsealed { head, .. } = read[name].as_ref().expect("it is no error");
        check_head(head, anchor).map_err(|problem| blame(name, name.first, &problem))?;
        if segment.is_none() && name.indexes.start != Index::after(head.previous).0 {
            return Ok(None);
        }
        let Unsealed { head, entries } = read.remove(name).and_then(Result::ok).expect("as above");
        let segment = segment.get_or_insert_with(|| OpenSegment {
            head,
            entries: Default::default(),
        });
        segment
            .extend(entries)
            .map_err(|error| blame(name, name.first, &error))?;
    }
    if let Some(segment) = &segment
        && let Err(block) = known.check(segment)
    {
        let holder = chosen
            .iter()
            .find(|name| name.indexes.contains(&block.index.0));
        return Err(blame(
            holder.unwrap_or(&chosen[0]),
            block.seqno,
            &block.problem,
        ));
    }
    Ok(segment)
}
