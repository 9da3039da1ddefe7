//! Keeps a node's runs whole, one short step at a time. Every kind of node does it alike.
//!
//! Invariant: a run is deleted only once another on this disk holds its lists, or they are forgotten.
//! So a node that has held every fingerprint keeps them all, whatever becomes of the segments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kedge_books::IdRunRoot;
use kedge_store::ids::{IDS, IdMark, SealedIds};
use kedge_store::{Error, InFile, Result, if_present, if_sound};

use crate::cover::Want;
use crate::merge::Merge;
use crate::part::{Part, Place};
use crate::run::{HEADER_ENDING, Run, stem};
use crate::scrub::Scrub;
use crate::{Cover, Files, Shelf};

/// A job that has failed rests this long.
const RETRY: Duration = Duration::from_millis(500);
/// A list that could not be made again is not tried for this long, since that reads whole segments.
const REMAKE_RETRY: Duration = Duration::from_secs(20);
/// While a node reads many lists, it stops to write and merge them once it holds this many.
const MOST_UNMERGED: usize = 64;

pub struct Upkeep {
    shelf: Arc<Shelf>,
    /// With it the node knows the headers that it wrote.
    secret: [u8; 32],
    has_listed: bool,
    /// The parts that each unfinished merge has written, by its name.
    merging: BTreeMap<String, Vec<Part>>,
    scrub: Scrub,
    /// The jobs that failed when last tried, with when, and why if they had failed before. A node that
    /// has just started has yet to reach its sources, so one failure means nothing.
    failed: BTreeMap<String, (Duration, Option<String>)>,
    /// Those that have failed since they were last done, however long ago.
    has_failed: BTreeSet<String>,
    /// When it last tried to make each list again, by its ordinal.
    unmade: BTreeMap<u64, Duration>,
    now: Duration,
}

impl Upkeep {
    pub fn new(shelf: Arc<Shelf>, secret: &[u8; 32]) -> Self {
        Self {
            shelf,
            secret: blake3::derive_key("kedge id runs 4", secret),
            has_listed: false,
            merging: BTreeMap::new(),
            scrub: Scrub::default(),
            failed: BTreeMap::new(),
            has_failed: BTreeSet::new(),
            unmade: BTreeMap::new(),
            now: Duration::ZERO,
        }
    }

    /// Does the most urgent job for the lists of `sealed`, and says whether there was one. Blocks.
    pub fn step(&mut self, files: &Files, sealed: &SealedIds, now: Duration) -> bool {
        self.now = now;
        self.failed.retain(|_, (when, _)| now < *when + 4 * RETRY);
        if sealed.last.is_none() {
            return false;
        }
        if !self.has_listed && self.attempt(IDS, |own| own.list(files)) {
            return true;
        }
        let cover = self.shelf.cover(sealed);
        if cover.is_ready() && self.failed.is_empty() {
            self.has_failed.clear();
        }
        let is_crowded = cover.runs().filter(|run| run.span.level == 0).count() >= MOST_UNMERGED;
        (!is_crowded && self.fill(files, sealed, &cover))
            || self.store(files, &cover, false)
            || self.discard(files, sealed, &cover)
            || self.merge(files, &cover)
            || self.store(files, &cover, true)
            || (is_crowded && self.fill(files, sealed, &cover))
            || self.check(files, &cover)
            // A fetch that failed may have shown that a run must be made again.
            || self.shelf.cover(sealed).wants.len() > cover.wants.len()
    }

    /// Why some job cannot be done.
    pub fn problem(&self) -> Option<&str> {
        self.failed.values().find_map(|(_, why)| why.as_deref())
    }

    /// Does the job of that name unless it has just failed, and says whether it was done.
    fn attempt(&mut self, name: &str, job: impl FnOnce(&mut Self) -> Result<()>) -> bool {
        if (self.failed.get(name)).is_some_and(|(when, _)| self.now < *when + RETRY) {
            return false;
        }
        let Err(error) = job(self) else {
            self.failed.remove(name);
            self.has_failed.remove(name);
            return true;
        };
        let is_first = self.has_failed.insert(name.into());
        let why = (!is_first).then(|| error.to_string());
        if self.failed.insert(name.into(), (self.now, why)).is_none() {
            tracing::debug!("the upkeep of ids is held up: {error}");
        }
        false
    }

    /// Finds the runs that this node wrote before it started.
    fn list(&mut self, files: &Files) -> Result<()> {
        let held = Vec::from_iter(self.shelf.all().iter().map(|run| run.header_name()));
        let names = files
            .disk
            .list(IDS)
            .in_file(IDS)?
            .into_iter()
            .map(|(name, _)| name);
        for name in names.filter(|name| name.ends_with(HEADER_ENDING) && !held.contains(name)) {
            if let Some(run) = if_sound(Run::read(&files.near(), &name, &self.secret, None))? {
                self.shelf.add(run);
            }
        }
        self.has_listed = true;
        Ok(())
    }

    fn fill(&mut self, files: &Files, sealed: &SealedIds, cover: &Cover) -> bool {
        let has_filled = cover.wants.iter().any(|want| match want {
            Want::Filters(run) => self.attempt(&run.span.stem(), |_| run.load(files)),
            Want::OwnList(mark) => Run::of_list(&files.near(), mark)
                .map(|run| self.shelf.add(run))
                .is_ok(),
            Want::Run(mark, below) => self.attempt(&mark.hash.to_string(), |own| {
                let run = own.obtain(files, sealed, mark, *below);
                let run = run.or_else(|why| own.remake(files, mark).ok_or(why))?;
                own.shelf.add(run);
                Ok(())
            }),
            Want::Larger(mark, root) => self.attempt(&stem(root.level, mark), |own| {
                own.shelf.add(own.fetch(files, mark, root)?);
                Ok(())
            }),
        });
        // What has come may stand in for what could not be had.
        if has_filled {
            self.has_failed.clear();
            self.failed.values_mut().for_each(|(_, why)| *why = None);
        }
        has_filled
    }

    fn fetch(&self, files: &Files, mark: &IdMark, root: &IdRunRoot) -> Result<Run> {
        let name = stem(root.level, mark) + HEADER_ENDING;
        let run = Run::read(files, &name, &self.secret, Some(root.root))?;
        let fits = run.span.last == *mark && run.span.level == root.level;
        (fits.then_some(run)).ok_or_else(|| Error::damaged(&name, "it is another run"))
    }

    /// The largest run that ends at `mark` and can be had.
    fn obtain(&self, files: &Files, sealed: &SealedIds, mark: &IdMark, below: u8) -> Result<Run> {
        let fetch = |level| {
            let mut vouched = sealed.runs.iter();
            let root = vouched.rfind(|it| (it.level, it.last) == (level, mark.ordinal))?;
            // Whatever is wrong with the copies, the lists remain.
            self.fetch(files, mark, root).ok()
        };
        match (1..below).rev().find_map(fetch) {
            Some(run) => Ok(run),
            None => Run::of_list(files, mark)
                .or_else(|why| (0..below.min(1)).find_map(fetch).ok_or(why)),
        }
    }

    /// The run of a list whose every copy is damaged, from its segment's entries.
    fn remake(&mut self, files: &Files, mark: &IdMark) -> Option<Run> {
        self.unmade
            .retain(|_, when| self.now < *when + REMAKE_RETRY);
        if !self.has_failed.contains(&mark.hash.to_string())
            || self.unmade.contains_key(&mark.ordinal)
        {
            return None;
        }
        self.unmade.insert(mark.ordinal, self.now);
        Run::of_entries(files, mark)
    }

    /// Writes one file that this disk lacks: a new one, or else one that must be fetched.
    fn store(&mut self, files: &Files, cover: &Cover, may_fetch: bool) -> bool {
        let is_due = |part: &&Part| match *part.place.lock() {
            Place::Memory(_) => true,
            Place::Disk => false,
            Place::Elsewhere | Place::Lost => may_fetch,
        };
        cover.runs().any(|run| {
            let mut parts = run.parts.iter().filter(is_due);
            parts.any(|part| self.attempt(&part.name, |_| part.store(files)))
                || !run.has_header.load(Relaxed)
                    && self.attempt(&run.header_name(), |own| {
                        run.store_header(files, &own.secret)
                    })
        })
    }

    fn merge(&mut self, files: &Files, cover: &Cover) -> bool {
        let due = Merge::due(cover);
        self.merging
            .retain(|name, _| due.iter().any(|merge| merge.span.stem() == *name));
        due.into_iter().any(|mut merge| {
            let name = merge.span.stem();
            self.attempt(&name, |own| {
                merge.parts = own.merging.remove(&name).unwrap_or_default();
                let is_done = merge.step(files);
                match is_done {
                    Ok(true) => own.shelf.add(Run::new(merge.span, merge.parts)),
                    _ => drop(own.merging.insert(name.clone(), merge.parts)),
                }
                is_done.map(drop)
            })
        })
    }

    /// Deletes one run that is forgotten, or that another has replaced.
    ///
    /// One whose root the ledger has waits until that is true of its replacement. Otherwise: a keeper
    /// merges; the replicas and the archive are lost before the leader has; and nobody can believe
    /// the only run that is left.
    fn discard(&mut self, files: &Files, sealed: &SealedIds, cover: &Cover) -> bool {
        let is_vouched = |run: &Run| sealed.runs.contains(&run.record());
        let is_replaced = |old: &&Arc<Run>| {
            let replaces = |new: &Arc<Run>| {
                new.span.lists().contains(&old.span.last.ordinal)
                    && (new.span.level >= old.span.level
                        || cover.runs().all(|it| it.is_stored()) && cover.is_ready())
                    && new.is_stored()
                    && new.is_ready()
                    && (is_vouched(new) || !is_vouched(old))
            };
            !cover.runs().any(|used| Arc::ptr_eq(used, old))
                && (sealed.has_forgotten(&old.span.last) || cover.runs().any(replaces))
        };
        self.shelf.all().iter().filter(is_replaced).any(|run| {
            self.attempt(&run.header_name(), |own| {
                own.shelf.remove(run);
                own.merging.remove(&run.span.stem());
                let parts = run.parts.iter().map(|part| part.name.clone());
                ([run.header_name()].into_iter().chain(parts))
                    .try_for_each(|name| remove(files, &name))
            })
        })
    }

    /// Scrubs, and deletes files that belong to no run. Says whether that found work to do.
    fn check(&mut self, files: &Files, cover: &Cover) -> bool {
        let is_whole = || cover.is_ready() && cover.runs().all(|run| run.is_stored());
        let was_whole = is_whole();
        self.attempt("scrub", |own| {
            let listed = own.scrub.look(files, cover, &own.secret, own.now)?;
            let held = own.shelf.all().into_iter().map(|run| run.span.stem());
            let stems = Vec::from_iter(held.chain(own.merging.keys().cloned()));
            let is_stray =
                |name: &&String| !stems.iter().any(|stem| name.starts_with(stem)) && is_whole();
            listed
                .iter()
                .filter(is_stray)
                .try_for_each(|name| remove(files, name))
        });
        was_whole && !is_whole()
    }
}

fn remove(files: &Files, name: &str) -> Result<()> {
    if_present(files.disk.remove(name).in_file(name)).map(drop)
}
