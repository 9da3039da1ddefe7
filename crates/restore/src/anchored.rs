//! The anchor's ledger: its verified tail, its chain, and a reader of the sealed segments before.
//!
//! The anchor signed the tail's root, and every hash and every piece of evidence that comes from
//! here is under that signature. No retired key's signature plays any part.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, LazyLock};
use std::thread;

use kedge_books::State;
use kedge_reader::{ProvenSegment, Reader, Tree, Walk};
use kedge_store::{FileSource, Head, Manifest, Prefix, SegmentName, Tail};
use kedge_trust::{
    Anchor, Chain, Epoch, Evidence, Format, LedgerId, Link, ProvenEvidence, Seqno, Sidecar, merkle,
};
use parking_lot::Mutex;

use crate::{Error, Sources, tail};

/// A cut's evidence is looked for in this many of the segments after it. It is nearly always in
/// the first.
const EVIDENCE_WITHIN: usize = 256;

pub(crate) struct AnchoredLedger {
    pub reader: Reader,
    pub id: LedgerId,
    pub anchor: Anchor,
    /// Collected when it is first needed, which a recent snapshot may spare altogether.
    pub chain: LazyLock<Chain, Box<dyn FnOnce() -> Chain + Send>>,
    /// Links that need not be looked for.
    known_links: Arc<Mutex<Vec<Link>>>,
    pub epoch: Epoch,
    /// That of the tail's first segment.
    pub format: Format,
    /// Where the sealed ledger ends and the tail starts.
    pub top: Tree,
    /// What the tail records, by the cut that it describes.
    pub evidence: BTreeMap<Seqno, ProvenEvidence>,
    pub newest_proven_cut: Mutex<Option<ProvenCut>>,
    pub tail: Tail,
    /// The first source, and the second unless that is the archive.
    pub near: Vec<Arc<dyn FileSource>>,
    /// Whether the evidence that is recorded at a seqno [counts](Self::counts).
    pub verdicts: Mutex<BTreeMap<Seqno, bool>>,
}

/// A sealed segment, with what the ledger records about the cut that ends it.
#[derive(Clone)]
pub(crate) struct Recorded {
    pub segment: ProvenSegment,
    pub evidence: Option<ProvenEvidence>,
}

impl AnchoredLedger {
    /// Verifies the tail and the anchor's own link.
    pub fn open(sources: &Sources, anchor: &Anchor, tail: &Tail) -> Result<Self, Error> {
        let (reader, head) = (Reader::new(sources.sources.clone()), tail.head());
        let proven = tail::verify(&reader, anchor, tail)?;
        let damaged = |problem: String| Error::damaged(head.open_name(), head.first(), problem);
        let own = Reader::new(Vec::new()).chain(anchor, head, &[]);
        let chain = own.map_err(|error| damaged(error.to_string()))?;
        if chain.epoch() != head.epoch {
            return Err(damaged(format!(
                "it lacks the endorsement of epoch {}",
                head.epoch
            )));
        }
        let known_links = Arc::<Mutex<Vec<Link>>>::default();
        let collect = {
            let (reader, anchor) = (reader.clone(), anchor.clone());
            let (head, known) = (head.clone(), known_links.clone());
            move || {
                let known = known.lock().clone();
                reader.chain(&anchor, &head, &known).unwrap_or(chain)
            }
        };
        let mut near = sources.sources.iter().take(2).cloned();
        let (first, second) = (near.next(), near.find(|it| !it.is_archive()));
        Ok(AnchoredLedger {
            tail: tail.clone(),
            near: first.into_iter().chain(second).collect(),
            verdicts: Mutex::default(),
            reader,
            id: head.ledger,
            anchor: anchor.clone(),
            chain: LazyLock::new(Box::new(collect)),
            known_links,
            epoch: head.epoch,
            format: head.format,
            newest_proven_cut: Mutex::default(),
            top: proven.start,
            evidence: by_cut(proven.evidence).collect(),
        })
    }

    /// The sealed segments that hold a transaction after `seqno`, oldest first, up to the first gap.
    pub fn segments_after(&self, seqno: Seqno) -> impl Iterator<Item = Result<Recorded, Error>> {
        Segments {
            ledger: self,
            walk: Some(self.reader.walk(&self.top, seqno)),
            ahead: VecDeque::new(),
            evidence: self.evidence.clone(),
        }
    }

    /// Offers the links that a verified state holds, for the chain.
    pub fn learn_links(&self, state: &State) {
        *self.known_links.lock() = state.links().to_vec();
    }

    /// The chain from `head`, with all the links that the verified `state` holds.
    ///
    /// An old snapshot has the chain collected before any state is known, and the only source of the
    /// first epochs is silent just then. The node would deny its ancestors and their losses until it restarts.
    pub fn whole_chain(&self, head: &Head, state: &State) -> Chain {
        self.learn_links(state);
        let collected = self.chain.links();
        let is_short = (collected.first()).is_some_and(|it| it.claims().previous_link.is_some());
        let known = || [state.links(), collected].concat();
        let completed =
            is_short.then(|| Reader::new(Vec::new()).chain(&self.anchor, head, &known()));
        (completed.and_then(Result::ok)).unwrap_or_else(|| self.chain.clone())
    }

    /// The sidecar for `leaf`, which claims to be at `seqno`. It is `None` if the ledger holds
    /// another transaction there, or if the chain does not lead back to it.
    pub fn sidecar(&self, seqno: Seqno, leaf: &[u8]) -> Result<Option<Sidecar>, Error> {
        let leaf_hash = merkle::leaf_hash(leaf);
        let epoch = thread::scope(|scope| {
            // The way to the transaction is read meanwhile, since the proof will take it too.
            if LazyLock::get(&self.chain).is_none() {
                scope.spawn(|| self.reader.segment(&self.top, seqno));
            }
            self.chain.epoch_of(seqno)
        });
        Ok(match epoch {
            Some(epoch) if epoch == self.chain.epoch() => Some(Sidecar {
                seqno,
                leaf_hash,
                links: Vec::new(),
                path: Vec::new(),
            }),
            Some(_) => Some(self.reader.sidecar(&self.top, &self.chain, seqno)?)
                .filter(|sidecar| sidecar.leaf_hash == leaf_hash),
            None => None,
        })
    }

    /// How many identities have an open segment among `names` although they are not on the chain.
    pub fn dangling(&self, names: &[SegmentName]) -> u64 {
        let links = self.chain.links();
        let keys = links
            .iter()
            .map(|link| link.claims().previous)
            .chain([self.anchor.key()]);
        let on_chain: BTreeSet<_> = keys.map(|key| Prefix::from(&key.fingerprint())).collect();
        let horizon = links
            .first()
            .map_or(Seqno(0), |oldest| oldest.claims().first);
        let off_chain = names.iter().filter_map(|name| match *name {
            SegmentName::Open { first, identity }
                if first >= horizon && !on_chain.contains(&identity) =>
            {
                Some(identity)
            }
            _ => None,
        });
        off_chain.collect::<BTreeSet<_>>().len() as u64
    }

    /// An epoch ends where a segment does, at the root that its successor endorsed.
    fn check_epoch_end(&self, segment: &ProvenSegment) -> Result<(), Error> {
        let epoch = self.chain.epoch_of(segment.first());
        match epoch.and_then(|epoch| self.chain.end_of(epoch)) {
            Some((last, root))
                if last <= segment.last()
                    && (last, root) != (segment.last(), segment.end().frontier().root()) =>
            {
                let problem = "its epoch does not end at the root that was endorsed";
                Err(segment.copy().damaged(last, problem).into())
            }
            _ => Ok(()),
        }
    }
}

/// Whether `recorded` is the evidence that this node `computed`. Other evidence is an error.
pub(crate) fn confirms(
    recorded: Option<&ProvenEvidence>,
    computed: &Evidence,
) -> Result<bool, Error> {
    match recorded {
        Some(recorded) if **recorded != *computed => Err(Error::diverged(
            computed.seqno,
            format!(
                "the evidence at seqno {} has other digests than were computed here",
                recorded.recorded_at()
            ),
        )),
        recorded => Ok(recorded.is_some()),
    }
}

/// A cut with proved evidence and, in format 2, the manifest that the evidence names.
#[derive(Clone)]
pub(crate) struct ProvenCut {
    pub tree: Tree,
    pub evidence: ProvenEvidence,
    pub manifest: Option<Manifest>,
}

impl ProvenCut {
    pub fn seqno(&self) -> Seqno {
        self.tree.seqno()
    }
}

pub(crate) fn by_cut(
    evidence: Vec<ProvenEvidence>,
) -> impl Iterator<Item = (Seqno, ProvenEvidence)> {
    evidence
        .into_iter()
        .map(|evidence| (evidence.seqno, evidence))
}

/// A walk that runs ahead far enough to pair each segment with its evidence.
struct Segments<'a> {
    ledger: &'a AnchoredLedger,
    /// `None` once it has met a gap.
    walk: Option<Walk>,
    ahead: VecDeque<Result<ProvenSegment, Error>>,
    evidence: BTreeMap<Seqno, ProvenEvidence>,
}

impl Segments<'_> {
    fn needs_more(&self) -> bool {
        match self.ahead.front() {
            None => true,
            Some(Ok(front)) if self.evidence.contains_key(&front.last()) => false,
            Some(_) => self.ahead.len() <= EVIDENCE_WITHIN,
        }
    }
}

impl Iterator for Segments<'_> {
    type Item = Result<Recorded, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.needs_more()
            && let Some(next) = self.walk.as_mut().and_then(Walk::next)
        {
            let next = next.map_err(|gap| Error::from(gap.error));
            let next = next.and_then(|next| self.ledger.check_epoch_end(&next).map(|()| next));
            match &next {
                Ok(segment) => self.evidence.extend(by_cut(segment.anchored_evidence())),
                Err(_) => self.walk = None,
            }
            self.ahead.push_back(next);
        }
        Some(self.ahead.pop_front()?.map(|segment| {
            let later = self.evidence.split_off(&segment.last().next());
            let mut passed = std::mem::replace(&mut self.evidence, later);
            Recorded {
                evidence: (passed.remove(&segment.last())).filter(|it| !self.ledger.doubts(it)),
                segment,
            }
        }))
    }
}

/// Hands `segments` to `take` many at a time, which is enough to keep a read-ahead busy.
pub(crate) fn in_batches(
    mut segments: impl Iterator<Item = Result<Recorded, Error>>,
    mut take: impl FnMut(&[Recorded]) -> Result<(), Error>,
) -> Result<(), Error> {
    const BATCH: usize = 1024;
    loop {
        let batch: Vec<_> = segments.by_ref().take(BATCH).collect::<Result<_, _>>()?;
        if batch.is_empty() {
            return Ok(());
        }
        take(&batch)?;
    }
}
