//! Which of a node's runs stand for which part of its ledger, and what is still lacking.
//!
//! Runs are chained by their marks, from the newest manifest backwards. So a run of another history
//! is never chosen, and one that a recovery left valid is chosen at once.

use std::sync::Arc;

use kedge_books::IdRunRoot;
use kedge_store::Result;
use kedge_store::ids::{IdMark, IdTotals, SealedIds, TOP_LEVEL};
use kedge_trust::{Seqno, Time};
use parking_lot::Mutex;

use crate::Files;
use crate::part::Place;
use crate::run::Run;

/// Before any large filter, a node reads the lists of the last minute, up to this many. Those answer
/// for the UUIDv7s of the payments that were in flight when the service stopped.
const RECENT_LISTS: u64 = 32;
const RECENT_MILLIS: u64 = 60_000;
pub(crate) const NO_FILTERS: &str = "the filters of earlier ids are not loaded yet";

/// Every run that a process holds. It outlives each identity, so that filters stay in memory.
#[derive(Default)]
pub struct Shelf(Mutex<Vec<Arc<Run>>>);

impl Shelf {
    pub(crate) fn all(&self) -> Vec<Arc<Run>> {
        self.0.lock().clone()
    }

    /// Takes `run` in place of any earlier copy.
    pub(crate) fn add(&self, run: Run) {
        let mut runs = self.0.lock();
        runs.retain(|held| held.root != run.root);
        runs.push(Arc::new(run));
    }

    pub(crate) fn remove(&self, run: &Arc<Run>) {
        self.0.lock().retain(|held| !Arc::ptr_eq(held, run));
    }

    /// Whether `lead` is into a run that it no longer holds. A run goes before its files do.
    pub(crate) fn has_dropped(&self, lead: &Lead) -> bool {
        matches!(lead, Lead::In(run, _) if !self.0.lock().iter().any(|held| Arc::ptr_eq(held, run)))
    }

    /// What the filters and the rest of the parts' heads take.
    pub fn memory_bytes(&self) -> u64 {
        let runs = self.all();
        let loaded = runs
            .iter()
            .flat_map(|run| &run.parts)
            .filter(|part| part.is_loaded());
        loaded.map(|part| part.head_length()).sum()
    }

    /// The best that is held for the lists of `sealed`.
    pub fn cover(&self, sealed: &SealedIds) -> Cover {
        let held = self.all();
        let cover = |top| Cover::of(&held, sealed, (top, 1), TOP_LEVEL + 1);
        let mut cover = sealed.last.map_or_else(Cover::default, cover);
        // A node cannot fetch a merged run just then, and begins on its lists. The first of those is
        // lost. If it did not ask for the run again, it would lack those ids for good.
        if !cover.is_ready() {
            let larger = |root: &IdRunRoot| {
                let used = cover
                    .runs()
                    .find(|it| it.span.last.ordinal == root.last)?
                    .span
                    .last;
                let mut alike = held.iter().filter(|it| it.span.last == used);
                (alike.all(|it| it.span.level < root.level))
                    .then(|| Want::Larger(used.into(), *root))
            };
            let wants = Vec::from_iter(sealed.runs.iter().rev().filter_map(larger));
            cover.wants.extend(wants);
        }
        cover
    }
}

/// Some consecutive lists.
struct Stretch {
    /// `None` if nothing here holds them.
    run: Option<Arc<Run>>,
    /// Of those lists and all earlier ones.
    so_far: IdTotals,
    last: Seqno,
}

/// What would make a cover better.
pub(crate) enum Want {
    /// A run that ends at this mark, of a level below this.
    Run(Box<IdMark>, u8),
    /// The list of this mark, if this disk has it.
    OwnList(Box<IdMark>),
    Filters(Arc<Run>),
    /// The run with this root, in place of a smaller one that ends at the same mark.
    Larger(Box<IdMark>, IdRunRoot),
}

/// Where an id may be.
#[derive(Clone)]
pub(crate) enum Lead {
    At(Seqno),
    In(Arc<Run>, u64),
    /// In a part of the ledger whose filter is not here, and which ends at this seqno.
    Unknown(Seqno),
}

/// Stretches that together hold every list up to some mark, newest first.
#[derive(Default)]
pub struct Cover {
    stretches: Vec<Stretch>,
    /// The totals of the lists before those, which are forgotten.
    forgotten: IdTotals,
    /// The most urgent first.
    pub(crate) wants: Vec<Want>,
}

impl Cover {
    /// Covers the lists from `last` back to number `first`, with runs of a level `below` that.
    fn of(held: &[Arc<Run>], sealed: &SealedIds, (last, first): (IdMark, u64), below: u8) -> Self {
        let (mut cover, mut next) = (Self::default(), Some(last));
        while let Some(mark) = next.filter(|mark| mark.ordinal >= first) {
            if sealed.has_forgotten(&mark) {
                cover.forgotten = cover.forgotten + mark.so_far;
                break;
            }
            let fitting = held
                .iter()
                .filter(|run| run.span.level < below && run.span.last == mark);
            let run = fitting.max_by_key(|run| run.span.level).cloned();
            next = run.as_ref().and_then(|run| run.span.before);
            match run {
                Some(run) if !run.is_ready() => {
                    let lists = (mark, *run.span.lists().start());
                    cover.add_unready(&run, Self::of(held, sealed, lists, run.span.level), sealed);
                }
                run => {
                    cover
                        .wants
                        .extend(run.is_none().then(|| Want::Run(mark.into(), below)));
                    let (so_far, last) = (mark.so_far, *mark.seqnos().end());
                    cover.stretches.push(Stretch { run, so_far, last });
                }
            }
        }
        cover
    }

    /// Lets the smaller runs `within` stand in for `run`, as far as they go.
    fn add_unready(&mut self, run: &Arc<Run>, mut within: Self, sealed: &SealedIds) {
        if !run.is_lost() {
            within
                .wants
                .retain(|want| sealed.last.is_some_and(|top| want.is_recent(&top)));
            // A run that lies on this disk must not wait for the archive to give its lists.
            for want in within.wants.iter_mut().filter(|_| run.is_stored()) {
                if let Want::Run(mark, _) = want {
                    *want = Want::OwnList(mark.clone());
                }
            }
            within.wants.push(Want::Filters(run.clone()));
        }
        for stretch in &mut within.stretches {
            stretch.run.get_or_insert_with(|| run.clone());
        }
        self.stretches.append(&mut within.stretches);
        self.forgotten = self.forgotten + within.forgotten;
        self.wants.append(&mut within.wants);
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.stretches.iter().flat_map(|stretch| &stretch.run)
    }

    /// A UUIDv7 up to this date may have been used and forgotten.
    pub fn newest_forgotten(&self) -> Option<Time> {
        (self.forgotten.dates).map(|(_, greatest)| Time::from_millis(greatest))
    }

    /// Whether it is expected to answer for any id.
    pub fn is_ready(&self) -> bool {
        (self.stretches.iter()).all(|it| it.run.as_ref().is_some_and(|run| run.is_ready()))
    }

    /// Where an id may have been used after that seqno. It reads only memory.
    #[inline]
    pub(crate) fn leads(
        &self,
        fingerprint: impl Fn() -> u64,
        date: Option<Time>,
        after: Seqno,
    ) -> impl Iterator<Item = Lead> {
        // Only the greatest date so far ends a search: the ledger's own time may have gone back.
        let stretches = (self.stretches.iter())
            .take_while(move |stretch| stretch.last > after && stretch.so_far.may_hold(date));
        let mut known = None;
        stretches.filter_map(move |stretch| {
            let Some(run) = &stretch.run else {
                return Some(Lead::Unknown(stretch.last));
            };
            run.span.totals.may_hold(date).then_some(())?;
            let fingerprint = *known.get_or_insert_with(&fingerprint);
            match run.may_hold(fingerprint) {
                Some(may) => may.then(|| Lead::In(run.clone(), fingerprint)),
                None => Some(Lead::Unknown(stretch.last)),
            }
        })
    }

    /// The sealed transactions that use an id with this fingerprint and date.
    pub fn matches(
        &self,
        files: &Files,
        fingerprint: u64,
        date: Option<Time>,
    ) -> Result<Vec<Seqno>> {
        let found = self
            .leads(|| fingerprint, date, Seqno(0))
            .map(|lead| lead.seqnos(files));
        Ok(found.collect::<Result<Vec<_>>>()?.concat())
    }
}

impl Lead {
    /// Where its part of the ledger ends, if this node cannot follow it by itself.
    pub fn is_far_until(&self) -> Option<Seqno> {
        match self {
            Self::At(_) => None,
            Self::In(run, fingerprint) => {
                let place = run.part_with(*fingerprint).place.lock();
                matches!(*place, Place::Elsewhere | Place::Lost).then(|| *run.span.seqnos().end())
            }
            Self::Unknown(last) => Some(*last),
        }
    }

    pub fn seqnos(&self, files: &Files) -> Result<Vec<Seqno>> {
        match self {
            Self::At(seqno) => Ok(vec![*seqno]),
            Self::In(run, fingerprint) => {
                let prints = run.prints(files, *fingerprint..=*fingerprint)?;
                Ok(prints.iter().map(|print| print.seqno).collect())
            }
            Self::Unknown(_) => Err(kedge_store::Error::Io {
                file: kedge_store::ids::IDS.into(),
                source: std::io::Error::other(NO_FILTERS),
            }),
        }
    }
}

impl Want {
    fn is_recent(&self, top: &IdMark) -> bool {
        let mark = match self {
            Self::Run(mark, 1..) => mark,
            Self::Filters(run) if run.span.level == 0 => &run.span.last,
            _ => return false,
        };
        let dates = mark.so_far.dates.zip(top.so_far.dates);
        mark.ordinal + RECENT_LISTS > top.ordinal
            && dates.is_some_and(|(own, top)| own.1 + RECENT_MILLIS >= top.1)
    }
}
