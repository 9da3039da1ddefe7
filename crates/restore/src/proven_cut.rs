//! The cuts at which a restore can check its state, and from which a sealer can go on.

use kedge_reader::Tree;
use kedge_trust::Seqno;

use crate::Error;
pub(crate) use crate::anchored::ProvenCut;
use crate::anchored::{AnchoredLedger, by_cut};

impl AnchoredLedger {
    /// The newest proven cut after `floor`. It is nearly always the tail's start.
    pub fn newest_proven_cut(&self, floor: Seqno) -> Result<Option<ProvenCut>, Error> {
        let mut newest = self.newest_proven_cut.lock();
        if newest.is_none() {
            *newest = self.proven_cut_in(self.top.clone(), floor, self.top.seqno())?;
        }
        Ok(newest.clone().filter(|newest| newest.seqno() > floor))
    }

    /// The newest proven cut after `floor` that is before the segment that holds `seqno`.
    pub fn proven_cut_before(
        &self,
        floor: Seqno,
        seqno: Seqno,
    ) -> Result<Option<ProvenCut>, Error> {
        if seqno <= floor.next() {
            return Ok(None);
        }
        let segment = self.reader.segment(&self.top, seqno)?;
        self.proven_cut_in(segment.end().clone(), floor, segment.start().seqno())
    }

    /// Goes back from the end of `tree`, since a cut's evidence lies after it.
    fn proven_cut_in(
        &self,
        mut tree: Tree,
        floor: Seqno,
        latest: Seqno,
    ) -> Result<Option<ProvenCut>, Error> {
        let mut recorded = self.evidence.clone();
        while tree.seqno() > floor {
            let segment = self.reader.last_segment(&tree)?;
            let evidence = recorded.remove(&tree.seqno());
            if let Some(evidence) = evidence.filter(|it| tree.seqno() <= latest && !self.doubts(it))
            {
                let manifest = evidence
                    .manifest
                    .map(|_| self.reader.manifest(&segment, &evidence));
                if let Ok(manifest) = manifest.transpose() {
                    return Ok(Some(ProvenCut {
                        tree,
                        evidence,
                        manifest,
                    }));
                }
            }
            recorded.extend(by_cut(segment.anchored_evidence()));
            tree = segment.start().clone();
        }
        Ok(None)
    }
}
