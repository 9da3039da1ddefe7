//! Chooses among the versions of one segment's runs.
//!
//! A block is proved only by the tree before it, which earlier runs give. So every version of every run
//! is followed from the segment's start. Blocks can also be left out or moved, and much of a run is
//! unsigned. So a version gives way to an older one that leads to all that it leads to.

use std::collections::BTreeMap;
use std::slice;

use kedge_store::{
    Archive, Changed, Entry, EntryId, FileSource, Head, InFile, Index, Result, UNSEALED, Unsealed,
    UnsealedName, Version, if_sound,
};
use kedge_trust::merkle::Frontier;
use kedge_trust::{Checkpoint, Hash};

use super::{Choice, Whose};
use crate::signed::{follow_blocks, signed_header};

const PAGE: usize = 1000;

/// What the names of one segment's runs begin with.
pub(super) fn segment_of(run: &str) -> &str {
    run.rsplitn(3, '-').last().unwrap_or(run)
}

/// The choice for each of `files`, which are all the changed runs of one segment.
pub(super) fn choose<'a>(
    archive: &Archive,
    files: &'a [Changed],
    whose: Whose,
) -> Result<Vec<Choice<'a>>> {
    let mut names = BTreeMap::new();
    for name in unchanged(archive, files)? {
        names.insert(name, None);
    }
    names.extend((files.iter().enumerate()).map(|(at, file)| (file.name.clone(), Some(at))));
    let parse = |(name, at): (String, _)| Some((UnsealedName::parse(&name)?, at));
    let mut runs = Vec::from_iter(names.into_iter().filter_map(parse));
    runs.sort_by_key(|(name, _)| (name.indexes.start, name.indexes.end));

    let mut logs = Logs::default();
    let mut read = Vec::from_iter(files.iter().map(|_| Vec::new()));
    for (name, at) in runs {
        let Some(at) = at else {
            logs.take(archive, &name, whose)?;
            continue;
        };
        for version in &files[at].versions {
            read[at].extend(logs.take(version, &name, whose)?.map(|run| (version, run)));
        }
    }
    logs.spread_tips();
    Ok(read.iter().map(|it| logs.best_of(it)).collect())
}

/// The names of that segment's runs, as a plain listing gives them.
fn unchanged(archive: &Archive, files: &[Changed]) -> Result<Vec<String>> {
    let (segment, mut names) = (segment_of(&files[0].name), Vec::<String>::new());
    loop {
        let after = names.last().map_or(segment, String::as_str);
        let page = archive
            .list_after(UNSEALED, after, PAGE)
            .in_file(UNSEALED)?;
        let before = names.len();
        names.extend(page.into_iter().take_while(|it| it.starts_with(segment)));
        if names.len() < before + PAGE {
            return Ok(names);
        }
    }
}

/// A version whose blocks' headers are signed.
struct Signed {
    digest: Hash,
    /// Where it ends, in each log that it goes on from.
    ends: Vec<usize>,
}

/// A place in some log of the segment.
struct Point {
    head: usize,
    last: Option<EntryId>,
    tree: Frontier,
    /// The furthest proved block of any log that passes here.
    tip: Option<Checkpoint>,
}

/// Every log that the runs make up.
#[derive(Default)]
struct Logs {
    heads: Vec<Head>,
    points: Vec<Point>,
    /// The points, by the index of the entry that comes next.
    before: BTreeMap<Index, Vec<usize>>,
    /// The index of each entry, with the points before and after it.
    steps: Vec<(Index, usize, usize)>,
    /// The tree that each proved block went on from.
    parents: BTreeMap<Checkpoint, Checkpoint>,
}

impl Logs {
    /// Adds a run to each log that it goes on from. Those that begin before it have been added.
    fn take(
        &mut self,
        source: &dyn FileSource,
        name: &UnsealedName,
        whose: Whose,
    ) -> Result<Option<Signed>> {
        let Some(run) = if_sound(Unsealed::read(source, name))?.filter(|it| whose.owns(&it.head))
        else {
            return Ok(None);
        };
        let head = (self.heads.iter().position(|it| *it == run.head)).unwrap_or_else(|| {
            self.heads.push(run.head.clone());
            self.heads.len() - 1
        });
        self.reach(Point {
            head,
            last: run.head.previous,
            tree: run.head.start.clone(),
            tip: None,
        });
        let mut starts = (self.before.get(&Index(name.indexes.start)).cloned()).unwrap_or_default();
        starts.retain(|at| self.points[*at].head == head);
        let ends =
            Vec::from_iter((starts.into_iter()).filter_map(|at| self.follow(at, &run, whose)));
        let mut blocks = run.entries.iter().filter_map(Entry::block);
        let is_signed =
            !ends.is_empty() || blocks.all(|it| signed_header(&run.head, &it.signature).is_ok());
        let digest = Hash::sha256(&run.encode());
        Ok(is_signed.then_some(Signed { digest, ends }))
    }

    /// Where `run` ends, if all of it follows from the point `at`.
    fn follow(&mut self, mut at: usize, run: &Unsealed, whose: Whose) -> Option<usize> {
        let (terms, mut passed) = (whose.terms(&run.head), Vec::<Point>::new());
        for entry in &run.entries {
            let before = passed.last().unwrap_or(&self.points[at]);
            (Some(entry.id) > before.last).then_some(())?;
            let tree = before.tree.clone();
            let tree = follow_blocks(&run.head, tree, slice::from_ref(entry), 0, terms).ok()?;
            passed.push(Point {
                head: before.head,
                last: Some(entry.id),
                tip: entry.block().map(|_| Checkpoint::of(&tree)).or(before.tip),
                tree,
            });
        }
        for (entry, point) in run.entries.iter().zip(passed) {
            let [from, to] = [&self.points[at].tree, &point.tree].map(Checkpoint::of);
            self.parents.extend((from != to).then_some((to, from)));
            let next = self.reach(point);
            self.steps.push((entry.id.index, at, next));
            at = next;
        }
        Some(at)
    }

    fn reach(&mut self, new: Point) -> usize {
        let known = self.before.entry(Index::after(new.last)).or_default();
        let is_it = |it: &Point| (it.head, it.last, &it.tree) == (new.head, new.last, &new.tree);
        if let Some(at) = known.iter().find(|at| is_it(&self.points[**at])) {
            return *at;
        }
        known.push(self.points.len());
        self.points.push(new);
        self.points.len() - 1
    }

    fn spread_tips(&mut self) {
        self.steps.sort_unstable();
        for (_, from, to) in self.steps.iter().rev() {
            self.points[*from].tip = self.points[*from].tip.max(self.points[*to].tip);
        }
    }

    fn holds(&self, tip: Option<Checkpoint>, point: Option<Checkpoint>) -> bool {
        let mut passed = std::iter::successors(tip, |it| self.parents.get(it).copied());
        point.is_none_or(|point| passed.find(|it| it.seqno <= point.seqno) == Some(point))
    }

    /// Of one run's `versions`, newest first. One that joins no log still shows how far the ledger went.
    fn best_of<'a>(&self, versions: &[(&'a Version, Signed)]) -> Choice<'a> {
        let tip = |run: &Signed| run.ends.iter().map(|at| self.points[*at].tip).max();
        let joined = Vec::from_iter((versions.iter()).filter_map(|it| Some((it, tip(&it.1)?))));
        let adds = |at: &usize| {
            let mut older = joined[at + 1..].iter();
            !older.any(|(_, tip)| self.holds(*tip, joined[*at].1))
        };
        let proved = (0..joined.len()).find(adds).map(|at| joined[at].0);
        let is_in_place = |run: &Signed| {
            (versions.iter()).any(|(version, it)| version.is_current() && it.digest == run.digest)
        };
        let hidden = proved.or(versions.last()).filter(|it| !is_in_place(&it.1));
        Choice {
            hidden: hidden.map(|it| it.0),
            is_verified: proved.is_some(),
        }
    }
}
