//! The anchor's ledger, proved backwards from its tail by segment summaries alone.
//!
//! The anchor signed the tail's root. A summary's frontier and range hash to the root at its
//! segment's end, which makes the root at its start trusted in turn, along with the evidence
//! records in between. No retired key's signature plays any part.
//!
//! Invariant: `segments` runs without a gap from the tail's start back to `floor`, and every hash
//! and every piece of evidence held here is under the anchor's signature. The rest of a summary,
//! such as its offsets, is only a hint.

use std::collections::{BTreeMap, BTreeSet};

use kedge_store::{Prefix, Sealed, SegmentName, Tail};
use kedge_trust::merkle::{self, Frontier, Nodes};
use kedge_trust::{Anchor, Chain, Evidence, Hash, ProvenEvidence, Seqno, Sidecar, TrustedRoot};

use crate::catalogue::{Catalogue, End, SegmentCopy};
use crate::collect::collect_chain;
use crate::prefetch::{Windows, prefetch};
use crate::progress::{Phase, Progress};
use crate::{Error, tail};

/// A sealed segment whose start, range and end are proved.
pub(crate) struct Segment {
    /// The copy whose summary this is.
    pub copy: SegmentCopy,
    pub sealed: Sealed,
}

pub(crate) struct Ledger {
    pub catalogue: Catalogue,
    pub anchor: Anchor,
    pub chain: Chain,
    /// Where the sealed ledger ends and the tail starts.
    pub top: TrustedRoot,
    floor: TrustedRoot,
    /// Newest first.
    segments: Vec<Segment>,
    /// By the cut that it describes.
    evidence: BTreeMap<Seqno, ProvenEvidence>,
}

impl Ledger {
    /// Verifies the tail and collects the chain. No sealed segment is proved yet.
    pub fn open(catalogue: Catalogue, anchor: &Anchor, tail: &Tail) -> Result<Self, Error> {
        let head = tail.head();
        let proven = tail::verify(&catalogue, anchor, tail)?;
        let damaged = |problem: String| Error::damaged(head.open_name(), head.first(), problem);
        let chain =
            collect_chain(&catalogue, anchor, head).map_err(|error| damaged(error.to_string()))?;
        if chain.epoch() != head.epoch {
            return Err(damaged(format!(
                "it lacks the endorsement of epoch {}",
                head.epoch
            )));
        }
        Ok(Ledger {
            catalogue,
            anchor: anchor.clone(),
            chain,
            top: proven.start,
            floor: proven.start,
            segments: Vec::new(),
            evidence: proven
                .evidence
                .into_iter()
                .map(|evidence| (evidence.seqno, evidence))
                .collect(),
        })
    }

    /// Proves every sealed segment that holds a transaction after `seqno`.
    pub fn prove_back_to(&mut self, seqno: Seqno, progress: &Progress) -> Result<(), Error> {
        // The names say which summaries will be needed, so all are read at once. Those of other
        // branches are read in vain and skipped.
        let named = self
            .catalogue
            .ending_in(seqno.next()..=self.floor.size())
            .rev();
        let likely: Vec<(End, SegmentCopy)> = named
            .map(|(end, copies)| (end, copies[0].clone()))
            .collect();
        progress.begin(Phase::ProvingSegments, likely.len() as u64);
        let window = Windows::of(likely.iter().map(|(_, copy)| &*copy.source)).summaries;
        let open = |(_, copy): &(End, SegmentCopy)| copy.open();
        prefetch(
            &likely,
            window,
            |_| 0,
            open,
            |summaries| {
                for ((end, _), summary) in likely.iter().zip(summaries) {
                    progress.advance(1)?;
                    if end.last < self.floor.size() {
                        break;
                    }
                    if *end == self.next_end() {
                        self.prove_next(summary)?;
                    }
                }
                Ok(())
            },
        )?;
        if self.floor.size() > seqno {
            return Err(self.catalogue.missing(self.next_end()));
        }
        Ok(())
    }

    fn next_end(&self) -> End {
        End::new(self.floor.size(), &self.floor.root())
    }

    /// Proves the segment before `floor`, given what its best copy's summary turned out to be.
    fn prove_next(&mut self, best: Result<Sealed, Error>) -> Result<(), Error> {
        let mut best = Some(best);
        let (segment, span) = self.catalogue.first_good(self.next_end(), |copy| {
            let sealed = best.take().unwrap_or_else(|| copy.open())?;
            let span = self
                .floor
                .span(&sealed.head().start, &sealed.summary().range);
            let span = span.map_err(|error| copy.damaged(sealed.first(), error))?;
            Ok((
                Segment {
                    copy: copy.clone(),
                    sealed,
                },
                span,
            ))
        })?;
        self.check_epoch_end(&segment)?;
        // Evidence is derived data. Without it, the segment that it speaks of is executed.
        let records = segment.sealed.summary().evidence.iter();
        let proven =
            records.filter_map(|record| span.prove(&record.leaf, &record.proof).ok()?.evidence());
        self.evidence
            .extend(proven.map(|evidence| (evidence.seqno, evidence)));
        self.floor = span.start();
        self.segments.push(segment);
        Ok(())
    }

    /// An epoch ends where a segment does, at the root that its successor endorsed.
    fn check_epoch_end(&self, Segment { copy, sealed }: &Segment) -> Result<(), Error> {
        let endorsed = self
            .chain
            .epoch_of(sealed.first())
            .and_then(|epoch| self.chain.end_of(epoch));
        match endorsed {
            Some((last, root))
                if last <= sealed.last() && (last, root) != (sealed.last(), sealed.root()) =>
            {
                Err(copy.damaged(last, "its epoch does not end at the root that was endorsed"))
            }
            _ => Ok(()),
        }
    }

    /// The proved segments that end after `seqno`, oldest first.
    pub fn segments_after(&self, seqno: Seqno) -> impl DoubleEndedIterator<Item = &Segment> {
        let count = self
            .segments
            .partition_point(|segment| segment.sealed.last() > seqno);
        self.segments[..count].iter().rev()
    }

    /// The proved segment that holds `seqno`.
    pub fn segment_of(&self, seqno: Seqno) -> Option<&Segment> {
        let segment = self.segments_after(Seqno(seqno.0.checked_sub(1)?)).next()?;
        (segment.sealed.first() <= seqno).then_some(segment)
    }

    /// The evidence for the state at `cut`, if a proved segment or the tail holds any.
    pub fn evidence_at(&self, cut: Seqno) -> Option<&ProvenEvidence> {
        self.evidence.get(&cut)
    }

    /// Whether the ledger records the evidence that this node `computed`. If it records other
    /// evidence for that cut, that is an error.
    pub fn confirms(&self, computed: &Evidence) -> Result<bool, Error> {
        match self.evidence_at(computed.seqno) {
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

    /// Whether a proved segment, or the tail, starts at `frontier`.
    pub fn has_cut_at(&self, frontier: &Frontier) -> bool {
        match self.segments_after(frontier.seqno()).next() {
            Some(next) => next.sealed.head().start == *frontier,
            None => (self.top.size(), self.top.root()) == (frontier.seqno(), frontier.root()),
        }
    }

    /// The sidecar for `leaf`, an evidence record in the tail or in a proved segment.
    /// It is `None` if the ledger holds no such record, or if the chain does not lead back to it.
    pub fn sidecar(&self, seqno: Seqno, leaf: &[u8]) -> Option<Sidecar> {
        let leaf_hash = merkle::leaf_hash(leaf);
        let path = match self.chain.end_of(self.chain.epoch_of(seqno)?) {
            Some((last, _)) => self.inclusion_proof(seqno, leaf, last)?,
            None => Vec::new(),
        };
        Some(Sidecar {
            seqno,
            leaf_hash,
            links: self.chain.links_since(seqno).to_vec(),
            path,
        })
    }

    fn inclusion_proof(&self, seqno: Seqno, leaf: &[u8], size: Seqno) -> Option<Vec<Hash>> {
        let summary = self.segment_of(seqno)?.sealed.summary();
        let record = summary.evidence.iter().find(|record| record.leaf == leaf)?;
        let mut nodes = Nodes::new();
        nodes.add_range_proof(
            &summary.range,
            seqno.index(),
            merkle::leaf_hash(leaf),
            &record.proof,
        );
        let mut consulted = BTreeSet::new();
        let mut supplier = seqno;
        loop {
            let sealed = &self.segment_of(supplier)?.sealed;
            consulted.insert(sealed.last()).then_some(())?;
            nodes.add_frontier(&sealed.head().start);
            nodes.add_range(&sealed.summary().range);
            match nodes.inclusion_proof(seqno.index(), size.0) {
                Ok(path) => return Some(path),
                Err(missing) => supplier = missing.last(),
            }
        }
    }

    /// How many identities have an open segment here although they are not on the chain.
    pub fn dangling(&self) -> u64 {
        let links = self.chain.links();
        let keys = links
            .iter()
            .map(|link| link.claims().previous)
            .chain([self.anchor.key()]);
        let on_chain: BTreeSet<_> = keys.map(|key| Prefix::from(&key.fingerprint())).collect();
        let horizon = links
            .first()
            .map_or(Seqno(0), |oldest| oldest.claims().first);
        let off_chain = self
            .catalogue
            .open()
            .iter()
            .filter_map(|copy| match copy.file.name {
                SegmentName::Open { first, identity }
                    if first >= horizon && !on_chain.contains(&identity) =>
                {
                    Some(identity)
                }
                _ => None,
            });
        off_chain.collect::<BTreeSet<_>>().len() as u64
    }
}
