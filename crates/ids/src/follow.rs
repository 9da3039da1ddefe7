//! All that a look-up needs of the committed ledger at one size, and how that moves on.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use kedge_books::{IdKey, IdRunRoot};
use kedge_history::{History, Purpose};
use kedge_store::ids::{SealedIds, TOP_LEVEL, lists_in};
use kedge_trust::{Checkpoint, Seqno};
use parking_lot::RwLock;

use crate::part::Place;
use crate::run::Run;
use crate::{Cover, Files, Shelf};

#[derive(Clone)]
pub struct View {
    pub history: History,
    /// Where the sealed segments end.
    pub cut: Checkpoint,
    /// With the roots that the open segment records, too.
    pub sealed: Arc<SealedIds>,
    pub cover: Arc<Cover>,
    /// The ids of the open segment. Later views of that segment add to it.
    pub open: Arc<RwLock<HashMap<IdKey, Seqno>>>,
}

impl View {
    /// The view of `history`, which goes on from that of `before`. Blocks, but only for this disk.
    pub fn of(history: History, before: Option<&Self>, shelf: &Shelf) -> Self {
        let first = history.open().head().first();
        let (mut view, from) = match before {
            Some(before) if before.history.open().head().first() == first => (
                Self {
                    history,
                    ..before.clone()
                },
                before.history.seqno().next(),
            ),
            _ => (Self::at_cut(history, before, shelf), first),
        };
        for (block, ids) in view.history.open().ids_from(from) {
            for run in block.records().flat_map(IdRunRoot::in_leaf) {
                Arc::make_mut(&mut view.sealed).vouch(run);
            }
            view.open.write().extend(ids.keys.iter().copied());
        }
        view
    }

    /// Reads the lists that were sealed since `before`, so that no look-up has to wait for them.
    fn at_cut(history: History, before: Option<&Self>, shelf: &Shelf) -> Self {
        let sealed = history
            .open()
            .sealed_ids()
            .expect("a sealer made it")
            .clone();
        let (near, mut next) = (files_of(&history).near(), sealed.last);
        let known = before.map(|before| before.sealed.last.map_or(0, |last| last.ordinal));
        while let Some(mark) = next.filter(|mark| known.is_some_and(|known| mark.ordinal > known))
            // If it cannot be read here, the cover has a gap, which the upkeep fills.
            && let Ok(run) = Run::of_list(&near, &mark)
        {
            next = run.span.before;
            shelf.add(run);
        }
        let expected = before.map_or(0, |before| before.open.read().len());
        Self {
            cut: Checkpoint::of(&history.open().head().start),
            cover: Arc::new(shelf.cover(&sealed)),
            sealed: Arc::new(sealed),
            open: Arc::new(HashMap::with_capacity_and_hasher(expected, Default::default()).into()),
            history,
        }
    }

    pub fn files(&self) -> Files {
        files_of(&self.history)
    }

    /// The same for the upkeep, which takes what the links have to spare.
    pub fn spare_files(&self) -> Files {
        let Files { disk, others } = self.files();
        let spare = |source| self.history.spare(source, Purpose::Fetch);
        let others = others.into_iter().map(spare).collect();
        Files { disk, others }
    }

    /// The seqno after which some run has yet to be written for the first time, or to have its root
    /// recorded. Beside a gap, some never have that.
    ///
    /// Keepers drop a segment before the ledger has the root of its run. The replicas and the archive are
    /// lost. The keepers hold every id, but no new node can believe them.
    pub fn stored_to(&self) -> Seqno {
        let is_whole = self.cover.is_ready();
        let is_new = |run: &&Arc<Run>| {
            !run.has_header.load(Relaxed)
                || is_whole && !self.sealed.runs.contains(&run.record())
                || run
                    .parts
                    .iter()
                    .any(|part| matches!(*part.place.lock(), Place::Memory(_)))
        };
        let oldest = self
            .cover
            .runs()
            .filter(is_new)
            .map(|run| run.span.first)
            .min();
        Seqno(oldest.unwrap_or(self.history.open().head().first()).index())
    }

    /// The runs in use, but for those that are about to be merged.
    pub fn lasting(&self) -> impl Iterator<Item = &Arc<Run>> {
        let lists = self.sealed.last.map_or(0, |last| last.ordinal);
        self.cover.runs().filter(move |run| {
            let IdRunRoot { level, last, .. } = run.record();
            level == TOP_LEVEL || last.next_multiple_of(lists_in(level + 1)) > lists
        })
    }

    /// The roots of those that the ledger does not record.
    pub fn unvouched(&self) -> Vec<IdRunRoot> {
        let is_due = |run: &IdRunRoot| {
            !(self.sealed.runs.iter()).any(|it| (it.level, it.last) == (run.level, run.last))
        };
        self.lasting()
            .map(|run| run.record())
            .filter(is_due)
            .collect()
    }
}

/// A new replica takes no plain id until it has the runs, which its peers have if the archive is silent.
fn files_of(history: &History) -> Files {
    Files {
        disk: history.disk().clone(),
        others: history.other_sources(),
    }
}
