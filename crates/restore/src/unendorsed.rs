//! Uses a snapshot as mere bytes, which a later cut's digest proves.
//!
//! The last resort crosses a gap by a snapshot whose evidence was lost with the ledger's end. The parent's
//! own receipt served for that, but the successor does not endorse it. Its new keepers have nothing else.

use kedge_books::State;
use kedge_store::Manifest;
use kedge_trust::Seqno;

use crate::anchored::AnchoredLedger;
use crate::candidate::{Candidate, Pieces};

/// The state at the newest proven cut, if `candidate` and the deltas after it lead there.
pub(crate) fn prove(
    ledger: &AnchoredLedger,
    pieces: &Pieces,
    candidate: &Candidate,
) -> Option<(State, Option<Manifest>)> {
    let (file, cut) = candidate.read().ok()?;
    let to = ledger
        .newest_proven_cut(Seqno(cut.0.checked_sub(1)?))
        .ok()??;
    // An abandoned branch may have left many, and none of those need be read.
    let reader = &ledger.reader;
    let tree = match cut == to.seqno() {
        true => to.tree.clone(),
        false => reader
            .segment(&ledger.top, cut.next())
            .ok()?
            .start()
            .clone(),
    };
    (*tree.frontier() == file.packing.end).then_some(())?;
    let mut state = pieces.unverified(candidate, &file).ok()?;
    for segment in reader.walk(&to.tree, cut) {
        let segment = segment.ok()?;
        let (delta, end) = (reader.unproved_delta(&segment).ok()?, segment.end());
        state = state.apply_all(&[delta], end.frontier().clone()).ok()?;
    }
    let state = state.verify(&to.evidence).ok()?;
    (state.frontier() == to.tree.frontier()).then_some((state, to.manifest))
}
