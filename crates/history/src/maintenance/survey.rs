//! Learns which sealed segments make up the ledger, from their summaries alone.
//!
//! A segment belongs if it ends at a trusted root, and then the root at its start is trusted too.

use std::collections::{BTreeMap, HashSet};

use kedge_store::{Sealed, SegmentName};
use kedge_trust::merkle::{self, Frontier};
use kedge_trust::{Evidence, Hash, Seqno, leaf};

use super::{LONGEST_WAIT, Setback};
use crate::Error;
use crate::view::{History, Library, SourceKind};

/// Summaries read in one step.
const BATCH: u64 = 64;
/// What reading one counts for.
const SUMMARY_BYTES: u64 = 8 << 10;

/// A segment of the ledger, and what is known of its copies.
pub(super) struct Segment {
    pub name: SegmentName,
    pub last: Seqno,
    pub root: Hash,
    pub length: u64,
    /// The hash of its delta, once evidence for it has been seen.
    pub delta: Option<Hash>,
    /// The disk has a copy that is not known to be damaged.
    pub local: bool,
    /// So has the archive.
    pub archived: bool,
    /// The disk's copy is damaged, and has not been replaced yet.
    pub local_damaged: bool,
    pub scrubbed: bool,
    /// A read of some copy failed.
    pub doubted: bool,
    pub found_at: u64,
    pub setbacks: [Option<Setback>; 2],
}

impl Segment {
    pub fn is_held(&self) -> bool {
        self.local || self.archived
    }

    /// Takes the listings' word for where it is.
    pub fn look(&mut self, library: &Library) {
        self.local = !self.local_damaged && library.find(SourceKind::Disk, self.name).is_some();
        self.archived = library.find(SourceKind::Archive, self.name).is_some();
    }
}

#[derive(Default)]
pub(super) struct Survey {
    /// By last seqno.
    pub segments: BTreeMap<Seqno, Segment>,
    /// The trusted ends of segments that are not surveyed yet, newest last.
    pending: Vec<Frontier>,
    /// The newest end that has been put there.
    top: Option<Seqno>,
    /// Evidence seen before the segment that it speaks of: the hash of the delta, by cut.
    deltas: BTreeMap<Seqno, Hash>,
    pub setback: Option<Setback>,
}

impl Survey {
    /// Whether it has reached genesis with no gap.
    pub fn is_complete(&self) -> bool {
        self.top.is_some() && self.pending.is_empty()
    }

    /// Surveys a few segments. Returns about how many bytes that read, or `None` if there was none
    /// to survey. A segment that cannot be found holds up only those before it.
    pub fn step(&mut self, history: &History, now: u64) -> Option<u64> {
        let top = history.sealed_top();
        if self.top < Some(top.seqno()) {
            self.top = Some(top.seqno());
            self.pending
                .extend(Some(top.clone()).filter(|top| top.size() > 0));
        } else if !Setback::allows(&self.setback, now) {
            return None;
        }
        let mut surveyed = 0;
        while let Some(end) = self.pending.last().filter(|_| surveyed < BATCH) {
            match find(history.library(), end) {
                Ok(sealed) => self.add(history.library(), &sealed, now),
                Err(error) => {
                    self.setback = Some(Setback::new(
                        &error,
                        now,
                        self.setback.as_ref(),
                        LONGEST_WAIT,
                    ));
                    break;
                }
            }
            surveyed += 1;
        }
        if self.pending.is_empty() {
            self.setback = None;
        }
        (surveyed > 0).then_some(surveyed * SUMMARY_BYTES)
    }

    /// Takes in the segment at the last pending end.
    fn add(&mut self, library: &Library, sealed: &Sealed, now: u64) {
        for evidence in proven_evidence(sealed) {
            match self.segments.get_mut(&evidence.seqno) {
                Some(earlier) => earlier.delta = Some(evidence.delta),
                None => drop(self.deltas.insert(evidence.seqno, evidence.delta)),
            }
        }
        let mut segment = Segment {
            name: SegmentName::sealed(sealed.head(), sealed.end()),
            last: sealed.last(),
            root: sealed.root(),
            length: sealed.length(),
            delta: self.deltas.remove(&sealed.last()),
            local: false,
            archived: false,
            local_damaged: false,
            scrubbed: false,
            doubted: false,
            found_at: now,
            setbacks: [None, None],
        };
        segment.look(library);
        self.segments.insert(segment.last, segment);
        self.pending.pop();
        let start = &sealed.head().start;
        if start.size() > 0
            && !self.segments.contains_key(&start.seqno())
            && self.pending.last() != Some(start)
        {
            self.pending.push(start.clone());
        }
    }

    /// Puts these segments first in line for a scrub.
    pub fn doubt(&mut self, names: &HashSet<SegmentName>) {
        for name in names {
            let next = self.segments.range_mut(name.first()..).next();
            if let Some((_, segment)) = next.filter(|(_, segment)| segment.name == *name) {
                segment.doubted = true;
            }
        }
    }
}

fn find(library: &Library, end: &Frontier) -> Result<Sealed, Error> {
    library.first_good(end.seqno(), |holding| {
        let sealed = holding
            .copy
            .open()
            .inspect_err(|_| library.suspect(holding.copy.file.name))?;
        if sealed.end() != end {
            return Err(holding
                .copy
                .damaged(end.seqno(), "it is not a segment of the committed ledger"));
        }
        Ok(sealed)
    })
}

/// The evidence records that lie under the segment's range.
fn proven_evidence(sealed: &Sealed) -> impl Iterator<Item = Evidence> {
    let summary = sealed.summary();
    summary.evidence.iter().filter_map(|record| {
        let index = leaf::seqno(&record.leaf)?.index();
        let proven = record
            .proof
            .verify(&summary.range, index, &merkle::leaf_hash(&record.leaf));
        let is_evidence = leaf::kind(&record.leaf) == Some(leaf::Kind::Evidence);
        Evidence::decode(leaf::body(&record.leaf))
            .ok()
            .filter(|_| proven && is_evidence)
    })
}
