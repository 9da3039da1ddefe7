//! What is said of a block that the state contradicts.

use kedge_trust::Seqno;

/// A block that does not follow from the state that it was given to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the ledger and the state disagree at seqno {seqno}: {detail}")]
pub struct Divergence {
    pub seqno: Seqno,
    pub detail: String,
}

impl Divergence {
    #[cold]
    pub(super) fn at(seqno: Seqno, detail: impl ToString) -> Self {
        Self {
            seqno,
            detail: detail.to_string(),
        }
    }
}
