//! Whether more than the service key speaks for a piece of evidence. That key may be stolen.
//!
//! Evidence counts if the log holds it, and it lies under the endorsed root, in the opening, or before the
//! keepers' signatures. A ledger whose keepers sign no digests has only its log to go by.
//!
//! Invariant: a restored state has had the digest of such evidence, and only executing has moved it since.

use bytes::Bytes;
use kedge_books::{Block, Change, Detail, Directory, Finding, Signers, Transaction};
use kedge_reader::Reader;
use kedge_rules::evidence::{Backing, backing, is_drill};
use kedge_store::Entry;
use kedge_trust::leaf::{self, Kind};
use kedge_trust::{Evidence, Link, ProvenEvidence, Seqno};

use crate::Error;
use crate::anchored::AnchoredLedger;

impl AnchoredLedger {
    /// The anchor's endorsement of its parent.
    pub fn link(&self) -> Option<&Link> {
        self.tail.head().link.as_ref()
    }

    /// The last seqno under the root that the anchor endorsed.
    pub fn endorsed(&self) -> Seqno {
        self.link().map_or(Seqno(0), |it| it.claims().last)
    }

    /// Whether this log has `evidence` where its receipt says.
    pub fn records(&self, evidence: &ProvenEvidence) -> Result<bool, Error> {
        let at = evidence.recorded_at();
        let found = match at <= self.top.seqno() {
            true => Some(self.reader.leaf(&self.top, at)?.0),
            false => self.block_with(at)?.and_then(|block| block.leaf(at)),
        };
        let found = found.filter(|it| leaf::kind(it) == Some(Kind::Evidence));
        Ok(found.is_some_and(|it| Evidence::decode(leaf::body(&it)).ok() == Some(**evidence)))
    }

    /// Whether `evidence`, which this log has, counts. `directory` is that of a state at its cut. If it does
    /// not count, no cut is proven by it from now on.
    pub fn counts(&self, evidence: &ProvenEvidence, directory: &Directory) -> Result<bool, Error> {
        let at = evidence.recorded_at();
        if let Some(known) = self.verdicts.lock().get(&at) {
            return Ok(*known);
        }
        let has_keepers = self.anchor.keepers().is_some() || directory.operators_must_sign();
        let counts = at <= self.endorsed()
            || !has_keepers
            || is_drill(&self.anchor, self.link())
            || self.is_backed(evidence, directory)?;
        self.verdicts.lock().insert(at, counts);
        if !counts {
            (self.newest_proven_cut.lock()).take_if(|cut| cut.evidence == *evidence);
        }
        Ok(counts)
    }

    /// Whether `evidence` has been found not to count.
    pub fn doubts(&self, evidence: &ProvenEvidence) -> bool {
        self.verdicts.lock().get(&evidence.recorded_at()) == Some(&false)
    }

    fn is_backed(&self, evidence: &ProvenEvidence, directory: &Directory) -> Result<bool, Error> {
        let at = evidence.recorded_at();
        let Some(block) = self.block_with(at)? else {
            return Ok(false);
        };
        // Keepers judge an opening as they record its link, which the same key signs.
        if self.link().is_some() && block.first == self.endorsed().next() {
            return Ok(evidence.seqno <= self.endorsed());
        }
        let (finding, identity) = (Finding::Evidence(**evidence), self.anchor.fingerprint());
        let signers = (block.leaf(at.next())).map(|it| finding.signers(identity, &it));
        Ok(
            match backing(&self.anchor, directory, &signers.unwrap_or_default()) {
                Backing::Keepers => true,
                Backing::Unasked => self.anchor.keepers().is_none() || !self.demands_keepers(at),
                Backing::Nothing => false,
            },
        )
    }

    fn block_with(&self, seqno: Seqno) -> Result<Option<Block>, Error> {
        let holds = |block: &&Block| block.first <= seqno && seqno <= block.last();
        if seqno > self.top.seqno() {
            return Ok(self
                .tail
                .entries()
                .filter_map(Entry::block)
                .find(holds)
                .cloned());
        }
        let segment = self.reader.segment(&self.top, seqno)?;
        let entries = self.reader.entries(&segment, seqno, 0)?;
        Ok(entries.iter().filter_map(Entry::block).find(holds).cloned())
    }

    /// Whether the log shows that keepers had to sign its digests before `seqno`: the sealed evidence before
    /// has their signatures, or the ledger began that way. Nothing ever lets them off again.
    ///
    /// A sound ledger that needs no signatures asks this at every restore, so it waits for no far source.
    fn demands_keepers(&self, seqno: Seqno) -> bool {
        let reader = Reader::new(self.near.clone());
        let leaves_from = |first: Seqno| {
            let segment = reader.segment(&self.top, first).ok()?;
            let entries = reader.entries(&segment, first, 0).ok()?;
            let mut blocks = entries.iter().filter_map(Entry::block);
            let block = blocks.find(|it| it.last() >= first)?;
            Some(Vec::from_iter(block.leaves_from(first)))
        };
        let was_signed = || {
            let mut tree = self.top.clone();
            while tree.seqno() > Seqno(0) {
                let segment = reader.last_segment(&tree).ok()?;
                let places = Vec::from_iter(
                    segment
                        .anchored_evidence()
                        .iter()
                        .map(|it| it.recorded_at()),
                );
                if let Some(&at) = places.iter().rfind(|it| **it < seqno) {
                    let leaves = leaves_from(at)?;
                    if leaves.get(1).and_then(|it| leaf::kind(it)) == Some(Kind::Vouching) {
                        return Some(());
                    }
                    // An opening's evidence has no signatures in any ledger.
                    let first = leaves_from(segment.first())?;
                    let opens = leaf::kind(first.first()?) == Some(Kind::Endorsement);
                    (opens && at.0 < segment.first().0 + first.len() as u64).then_some(())?;
                }
                tree = segment.start().clone();
            }
            None
        };
        let binds_operators = |leaf: &Bytes| match Transaction::decode(leaf).map(|it| it.detail) {
            Ok(Detail::Change {
                change: Change::RequireSignatures(of),
                ..
            }) => !matches!(of, Signers::Bank(_)),
            _ => false,
        };
        was_signed().is_some()
            || leaves_from(Seqno(1)).is_some_and(|it| it.iter().any(binds_operators))
    }
}
