//! Jumps from an old state to a proven cut by the last rotation of slices, whatever lies between.
//!
//! The manifest names every read, so all are made at once. If one has no good copy, the rotation
//! that ends before that segment is tried, and the caller crosses the rest by deltas or execution.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use kedge_books::{FullTerms, State};
use kedge_store::{Extent, Fetch, Fetched, Image, SegmentName};
use kedge_trust::Seqno;
use parking_lot::Mutex;

use crate::Error;
use crate::anchored::AnchoredLedger;
use crate::huge_pages::HugePages;
use crate::progress::{Phase, Progress};
use crate::proven_cut::ProvenCut;

/// So many rotations are tried, before the deltas of the whole ledger.
const MOST_ROTATIONS: usize = 8;
/// So few segments are crossed sooner by their deltas alone.
const FEW: usize = 4;

/// Fetches slices, and keeps them for a later attempt until one succeeds.
pub(crate) struct Slices<'a> {
    ledger: &'a AnchoredLedger,
    progress: &'a Progress,
    /// By segment and offset. `None` if no copy is good.
    fetched: Mutex<HashMap<(SegmentName, u64), Option<Fetched>>>,
    huge_pages: HugePages,
    pub relay: Option<Arc<dyn Fetch>>,
}

/// A state that has its proven cut's digest.
pub(crate) struct Jumped {
    pub state: State,
    pub to: ProvenCut,
    pub jump: Jump,
}

/// What a jump read, and what it did not.
#[derive(Clone, Debug, Default)]
pub(crate) struct Jump {
    pub deltas: u64,
    pub unread: Option<RangeInclusive<Seqno>>,
    /// The segments that it read from, by their first seqnos.
    pub segments: BTreeMap<Seqno, SegmentName>,
}

/// What a jump starts from.
#[derive(Clone, Copy)]
pub(crate) enum Older<'a> {
    State(&'a State),
    /// Only terms, for which nothing vouches but the digest at the end.
    Terms(Option<&'a FullTerms>),
}

impl Older<'_> {
    fn seqno(self) -> Seqno {
        match self {
            Older::State(state) => state.seqno(),
            Older::Terms(_) => Seqno(0),
        }
    }

    fn image(self, to: &ProvenCut) -> Option<Image> {
        let full_chunks = match self {
            Older::State(state) => state.full_chunks(),
            Older::Terms(terms) => terms.map_or(0, FullTerms::count),
        };
        Image::new(to.manifest.as_ref()?, self.seqno(), full_chunks)
    }
}

enum Failed {
    /// The oldest of the segments that lack a good copy of an extent starts here.
    At(Seqno),
    Wholly,
}

impl<'a> Slices<'a> {
    pub fn new(ledger: &'a AnchoredLedger, progress: &'a Progress) -> Self {
        Slices {
            ledger,
            progress,
            fetched: Mutex::default(),
            huge_pages: HugePages::default(),
            relay: None,
        }
    }

    /// Fetches what a jump will need if a snapshot of `cut` with `full_chunks` verifies, while that
    /// is being found out. Stops early if `in_vain` is set.
    pub fn read_ahead(&self, cut: Seqno, full_chunks: u32, in_vain: &AtomicBool) {
        let newest = self.ledger.newest_proven_cut(cut).ok().flatten();
        let image = newest.and_then(|to| Image::new(&to.manifest?, cut, full_chunks));
        if let Some(mut image) = image.filter(is_worth_it) {
            _ = self.fill(&mut image, in_vain);
        }
    }

    /// The state at the newest proven cut that slices lead to, unless deltas are as quick.
    pub fn jump(&self, older: Older<'_>) -> Result<Option<Jumped>, Error> {
        let floor = older.seqno();
        let mut next = self.ledger.newest_proven_cut(floor)?;
        for _ in 0..MOST_ROTATIONS {
            let Some(to) = next else { break };
            let is_only_way = matches!(older, Older::Terms(_));
            let Some(image) = older.image(&to).filter(|it| is_only_way || is_worth_it(it)) else {
                break;
            };
            self.progress.begin(Phase::ReadingSlices, 0);
            let jumped = self.build(older, image, to);
            self.progress.advance(0)?;
            next = match jumped {
                Ok(jumped) => return Ok(Some(jumped)),
                Err(Failed::At(first)) => self.ledger.proven_cut_before(floor, first)?,
                Err(Failed::Wholly) => break,
            };
        }
        Ok(None)
    }

    /// The state at `to`, if its rotation is sound and leaves some segments unread.
    pub fn jump_to(&self, older: Older<'_>, to: ProvenCut) -> Option<Jumped> {
        let image = older.image(&to).filter(|image| image.unread().is_some())?;
        self.build(older, image, to).ok()
    }

    fn build(&self, older: Older<'_>, mut image: Image, to: ProvenCut) -> Result<Jumped, Failed> {
        let extents = self.fill(&mut image, &AtomicBool::new(false))?;
        let mut fetched = std::mem::take(&mut *self.fetched.lock());
        let parts = extents
            .iter()
            .filter_map(|extent| fetched.remove(&key(extent))?);
        parts.for_each(|part| image.add(part));
        let names = extents
            .iter()
            .map(|extent| (extent.name.first(), extent.name));
        let jump = Jump {
            deltas: image.deltas() as u64,
            unread: image.unread(),
            segments: names.collect(),
        };
        let older = match older {
            Older::State(state) => (Some(state.clone()), None),
            Older::Terms(terms) => (None, terms.cloned()),
        };
        match image.finish(older, to.tree.frontier().clone(), &to.evidence) {
            Ok(state) => Ok(Jumped { state, to, jump }),
            Err(error) => {
                tracing::warn!("the slices are not used: {error}");
                Err(Failed::Wholly)
            }
        }
    }

    /// Fetches all that `image` wants, and gives the extents that it has yet to be given.
    fn fill(&self, image: &mut Image, in_vain: &AtomicBool) -> Result<Vec<Extent>, Failed> {
        let (mut extents, mut due) = (Vec::new(), Vec::new());
        loop {
            due.extend(image.wanted());
            // The few pages come first, so that all else is one fetch, which fills the link to its end.
            let mut wanted = Vec::from_iter(due.extract_if(.., |it| it.names_others()));
            if wanted.is_empty() {
                wanted = std::mem::take(&mut due);
            }
            if wanted.is_empty() {
                return Ok(extents);
            }
            self.fetch(&wanted, in_vain);
            let (fetched, mut oldest_bad) = (self.fetched.lock(), None);
            for extent in wanted {
                let first = extent.name.first();
                match fetched.get(&key(&extent)).ok_or(Failed::Wholly)? {
                    Some(page) if extent.names_others() => image.add(page.clone()),
                    Some(_) => extents.push(extent),
                    None => oldest_bad = Some(first.min(oldest_bad.unwrap_or(first))),
                }
            }
            oldest_bad.map_or(Ok(()), |first| Err(Failed::At(first)))?;
        }
    }

    fn fetch(&self, wanted: &[Extent], in_vain: &AtomicBool) {
        let is_new = |extent: &&Extent| !self.fetched.lock().contains_key(&key(extent));
        let mut new: Vec<&Extent> = wanted.iter().filter(is_new).collect();
        // The longest first, so that none is left to run alone at the end.
        new.sort_by_key(|extent| std::cmp::Reverse(length(extent)));
        self.huge_pages.expect(new.iter().copied().map(length));
        let go_on = || (!in_vain.load(Relaxed) && self.progress.advance(0).is_ok()).then_some(());
        let take = |extent: &Extent, fetched: Result<Fetched, _>| {
            self.fetched.lock().insert(key(extent), fetched.ok());
            go_on().ok_or(())
        };
        let _the_rest_is_unfetched = (self.ledger.reader).extents(&new, self.relay.clone(), take);
    }
}

fn is_worth_it(image: &Image) -> bool {
    image.unread().is_some() || image.reads() > FEW
}

fn key(extent: &Extent) -> (SegmentName, u64) {
    (extent.name, extent.bytes.start)
}

fn length(extent: &Extent) -> u64 {
    extent.bytes.end - extent.bytes.start
}
