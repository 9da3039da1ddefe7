//! Puts an open segment together from an archive's runs, whichever of them are damaged.
//!
//! Sound runs come first. Where none leads on, a damaged one gives each entry that still verifies,
//! on either side of its damage. So a second search, which knows what the first found, finds no more.
//!
//! A join reads each file once, and its entries are moved, never copied: anyone may have filled it.

use std::collections::{BTreeSet, HashMap};
use std::mem::{replace, take};

use kedge_reader::{place, read_all};
use kedge_store::{
    Entry, FileSource, Head, Index, OpenSegment, Remains, Terms, UnsealedName, idle_since,
};
use kedge_trust::merkle::Frontier;
use kedge_trust::{Anchor, Checkpoint, Seqno};

use super::known::Known;
use super::runs::{MOST_STEPS, beyond_known, cover, signed_end_of};
use super::{Cure, Fault, idle_branch};
use crate::Error;
use crate::signed::{check_head, follow_blocks};

/// Runs that end within so many entries of where two branches part tell them apart. Those that reach
/// further are not read for that.
const NEAR: u64 = 1 << 16;

/// What one segment's runs give.
#[derive(Default)]
pub(super) struct Joined {
    /// As much as has no hole, all of it signed by the anchor, and the run in which it ends.
    pub segment: Option<(OpenSegment, UnsealedName)>,
    /// The signed ends of the runs that are not wholly in it.
    pub stranded: Vec<Checkpoint>,
    pub faults: Vec<Fault>,
}

/// What has not been joined of one run, in order.
struct Run {
    name: UnsealedName,
    head: Option<Head>,
    entries: Vec<Entry>,
    /// Its last signed block, as it was read.
    end: Option<Checkpoint>,
    /// Whether a fault names it.
    is_reported: bool,
}

struct Joiner<'a> {
    source: &'a dyn FileSource,
    anchor: &'a Anchor,
    known: &'a Known,
    /// Where the segment begins, by the names.
    start: u64,
    /// With the tree at its end.
    segment: Option<(OpenSegment, Frontier)>,
    /// The last run that has added to it, and the length that it then had.
    last: Option<(UnsealedName, usize)>,
    /// Every run has the same head, so this serves one that has lost its own.
    spare_head: Option<Head>,
    /// The runs that are neither joined nor known to be damaged, and those of them that were read.
    untried: Vec<UnsealedName>,
    read: HashMap<UnsealedName, Run>,
    damaged: Vec<Run>,
    faults: Vec<Fault>,
}

/// `names` are one segment's, newest first. Those of an idle branch are left out.
pub(super) fn join(
    source: &dyn FileSource,
    (anchor, known): (&Anchor, &Known),
    mut names: Vec<UnsealedName>,
) -> Joined {
    let joined = by_index(source, (anchor, known), names.clone());
    let Some((segment, _)) = &joined.segment else {
        return joined;
    };
    // Two branches' runs either fail to join, or end in an election that nothing was paid after.
    let newest = &names[..names.len().min(UnsealedName::WATCHED)];
    let since = idle_since(segment.entries.iter());
    let is_doubted = |name: &&UnsealedName| {
        let is_near = name.indexes.end.saturating_sub(segment.next_index().0) <= NEAR;
        is_near && (!joined.faults.is_empty() || since.is_some_and(|it| it.0 < name.indexes.end))
    };
    let doubted = Vec::from_iter(newest.iter().filter(is_doubted).cloned());
    let is_own = |head: &Head| check_head(head, anchor).is_ok();
    let idle = idle_branch(source, &is_own, &doubted, joined.segment.as_ref());
    if idle.is_empty() {
        return joined;
    }
    names.retain(|name| !idle.contains(name));
    by_index(source, (anchor, known), names)
}

/// Takes the runs that reach the highest index.
fn by_index(
    source: &dyn FileSource,
    (anchor, known): (&Anchor, &Known),
    names: Vec<UnsealedName>,
) -> Joined {
    let Some(newest) = names.first().cloned() else {
        return Joined::default();
    };
    if let Some(segment) = beyond_known(source, known, &names)
        && segment.head.key == anchor.key()
        && known.check(&segment).is_ok()
    {
        return Joined {
            segment: Some((segment, newest)),
            ..Joined::default()
        };
    }
    let starts = names.iter().map(|name| name.indexes.start);
    let mut joiner = Joiner {
        source,
        anchor,
        known,
        start: starts.min().unwrap_or_default(),
        segment: None,
        last: None,
        spare_head: None,
        untried: names,
        read: HashMap::new(),
        damaged: Vec::new(),
        faults: Vec::new(),
    };
    while joiner.add_sound() || joiner.add_damaged() || joiner.bridge(newest.first).is_some() {}
    joiner.finish(&newest)
}

impl Joiner<'_> {
    /// The index of the entry that is wanted.
    fn next(&self) -> u64 {
        (self.segment.as_ref()).map_or(self.start, |(segment, _)| segment.next_index().0)
    }

    /// Adds the fewest untried runs that lead furthest, up to one that fails. Says whether there were any.
    fn add_sound(&mut self) -> bool {
        let (next, has_begun) = (self.next(), self.segment.is_some());
        (self.untried).retain(|name| !has_begun || name.indexes.end > next);
        let chosen = cover(&self.untried, next);
        self.fetch(&chosen);
        for name in &chosen {
            let Some(mut run) = self.read.remove(name) else {
                break;
            };
            self.untried.retain(|other| other != name);
            if !self.add(&mut run) || !run.entries.is_empty() {
                self.damaged.push(run);
                break;
            }
        }
        !chosen.is_empty()
    }

    /// Goes on with a damaged run that has the next entry. Says whether there was one.
    fn add_damaged(&mut self) -> bool {
        let (next, has_begun) = (self.next(), self.segment.is_some());
        let leads_on = |run: &Run| {
            run.first_from(next) == Some(next) && (has_begun || self.begin(run).is_some())
        };
        let Some(at) = self.damaged.iter().position(leads_on) else {
            return false;
        };
        let mut run = self.damaged.remove(at);
        self.add(&mut run);
        self.damaged.insert(at, run);
        true
    }

    /// Fills a hole from a log that is known, if a run goes on after it.
    fn bridge(&mut self, first: Seqno) -> Option<()> {
        let known = (self.known.segment(first)).filter(|it| it.head.key == self.anchor.key())?;
        let (mut segment, mut tree) = (self.segment.take()).unwrap_or_else(|| empty(&known.head));
        let next = segment.next_index().0;
        let starts = self.untried.iter().map(|name| name.indexes.start);
        let held = self.damaged.iter().filter_map(|run| run.first_from(next));
        let resumes = starts.chain(held).min();
        let hole = resumes.filter(|end| next < *end && *end <= known.next_index().0);
        let filled = hole.and_then(|end| {
            let fits = |entry: &&Entry| (next..end).contains(&entry.id.index.0);
            let mut entries = Vec::from_iter(known.entries.iter().filter(fits).cloned());
            extend(self.known, (&mut segment, &mut tree), &mut entries).ok()
        });
        let has_grown = segment.next_index().0 > next;
        self.segment = Some((segment, tree));
        filled.filter(|()| has_grown)
    }

    /// The segment that begins with `run`, if that is its first.
    fn begin(&self, run: &Run) -> Option<(OpenSegment, Frontier)> {
        let head = run.head.as_ref().or(self.spare_head.as_ref())?;
        (Index::after(head.previous).0 == self.start).then(|| empty(head))
    }

    /// Reads those of `names` that have not been.
    fn fetch(&mut self, names: &[UnsealedName]) {
        let (source, anchor) = (self.source, self.anchor);
        let unread = Vec::from_iter(names.iter().filter(|it| !self.read.contains_key(it)));
        let files = read_all(&unread, |name| {
            Remains::read(source, &name.to_string(), name)
        });
        for (name, file) in unread.into_iter().zip(files) {
            let forged = (file.head.as_ref()).and_then(|head| check_head(head, anchor).err());
            let damage = (file
                .damage
                .map(|why| Error::reading(source, name.first, why)))
            .or_else(|| Some(Error::damaged(place(source, name), name.first, forged?)));
            let run = Run {
                name: name.clone(),
                head: file.head.filter(|_| forged.is_none()),
                end: signed_end_of(&file.entries, anchor),
                entries: file.entries,
                is_reported: damage.is_some(),
            };
            self.spare_head = self.spare_head.take().or_else(|| run.head.clone());
            match damage {
                None => drop(self.read.insert(name.clone(), run)),
                Some(error) => {
                    self.faults.push(fault_in(name, error));
                    self.untried.retain(|other| other != name);
                    self.damaged.push(run);
                }
            }
        }
    }

    /// Moves the entries that come next from `run` to the segment. If one of them is false, none is
    /// moved, and that one is dropped. Says whether the run is still thought sound.
    fn add(&mut self, run: &mut Run) -> bool {
        let has_begun = self.segment.is_some();
        let Some((mut segment, mut tree)) = self.segment.take().or_else(|| self.begin(run)) else {
            return false;
        };
        let failure = extend(self.known, (&mut segment, &mut tree), &mut run.entries).err();
        if failure.is_none() {
            self.last = Some((run.name.clone(), segment.entries.len()));
        }
        self.segment = (has_begun || failure.is_none()).then_some((segment, tree));
        let Some((seqno, problem)) = failure else {
            return true;
        };
        if !replace(&mut run.is_reported, true) {
            let error = Error::damaged(place(self.source, &run.name), seqno, problem);
            self.faults.push(fault_in(&run.name, error));
        }
        false
    }

    fn finish(mut self, newest: &UnsealedName) -> Joined {
        let reaches = |(last, _): &(UnsealedName, _)| last.indexes.end >= newest.indexes.end;
        if !self.last.as_ref().is_some_and(reaches) && self.faults.is_empty() {
            let problem = "a run of the entries before it is missing";
            let error = Error::damaged(place(self.source, newest), newest.first, problem);
            self.faults.push(fault_in(newest, error));
        }
        // Of the runs beyond a hole, the newest that is signed speaks for the rest.
        let mut beyond = self.untried.clone();
        beyond.truncate(MOST_STEPS);
        let signed = beyond.into_iter().find_map(|name| {
            self.fetch(std::slice::from_ref(&name));
            self.read.remove(&name)?.end
        });
        let of_damaged = self.damaged.iter().filter_map(|run| run.end);
        let stranded = BTreeSet::from_iter(of_damaged.chain(signed));
        // What only a known log has may never have been committed.
        let as_archived = |((mut segment, _), (last, length)): ((OpenSegment, _), _)| {
            segment.entries.truncate(length);
            (segment, last)
        };
        Joined {
            segment: self.segment.zip(self.last).map(as_archived),
            stranded: stranded.into_iter().rev().take(MOST_STEPS).collect(),
            faults: self.faults,
        }
    }
}

impl Run {
    /// The index of its first entry from `index` on.
    fn first_from(&self, index: u64) -> Option<u64> {
        let at = (self.entries).partition_point(|entry| entry.id.index.0 < index);
        Some(self.entries.get(at)?.id.index.0)
    }
}

fn empty(head: &Head) -> (OpenSegment, Frontier) {
    let (head, entries) = (head.clone(), Default::default());
    let tree = head.start.clone();
    (OpenSegment { head, entries }, tree)
}

/// Moves those of `entries` that come next, as far as they have no hole, to `segment`, which ends at
/// `tree`. If one of them is false, it moves none, drops that one, and says where and what is wrong.
fn extend(
    known: &Known,
    (segment, tree): (&mut OpenSegment, &mut Frontier),
    entries: &mut Vec<Entry>,
) -> Result<(), (Seqno, String)> {
    let (next, before) = (segment.next_index(), segment.entries.len());
    entries.drain(..entries.partition_point(|entry| entry.id.index < next));
    let in_turn = entries.iter().zip(next.0..=u64::MAX);
    let count = (in_turn.take_while(|(entry, due)| entry.id.index.0 == *due)).count();
    if let Err((at, error)) = segment.admits(&entries[..count]) {
        entries.remove(at);
        return Err((segment.head.first(), error.to_string()));
    }
    match before == 0 && count == entries.len() {
        true => segment.entries = take(entries).into(),
        false => segment.entries.extend(entries.drain(..count)),
    }
    let added = &segment.entries[before..];
    let checked = (known.check_unrefuted(segment))
        .and_then(|()| follow_blocks(&segment.head, tree.clone(), added, 0, Terms::Signed));
    *tree = checked.map_err(|block| {
        let moved = segment.entries.drain(before..);
        entries.splice(..0, moved.filter(|entry| entry.id.index != block.index));
        (block.seqno, block.problem)
    })?;
    Ok(())
}

fn fault_in(run: &UnsealedName, error: Error) -> Fault {
    let last = run.indexes.end.checked_sub(1).map(Index);
    let cure = last.map_or(Cure::Unneeded, Cure::ReachingEntry);
    Fault { error, cure }
}
