//! The signed checkpoint, with a proof that it holds an earlier one.

use bytes::Bytes;
use kedge_history::Consistency;
use kedge_protocol::Refusal;
use kedge_trust::{Checkpoint, Code, Format, Hash, Seqno};
use kedge_wire::SignedCheckpoint;

use super::{Answer, Ledger, json};

impl Ledger {
    pub(super) fn checkpoint(&self, from: Option<Seqno>) -> Result<Answer, Refusal> {
        let (checkpoint, signer) = (self.history.checkpoint(), &self.signer);
        let signed = checkpoint.sign(&signer.key, signer.ledger, signer.epoch);
        let body = json(&SignedCheckpoint {
            seqno: checkpoint.seqno,
            root: checkpoint.root,
            signed: signed.into(),
            proof: from.map_or(Ok(Vec::new()), |from| self.proof(from))?,
        });
        Ok(self.answer_with(body))
    }

    pub(super) fn answer_with(&self, body: Bytes) -> Answer {
        Answer::new(body, self.checkpoint_to_keep())
    }

    /// `None` in format 1, from which no proof is given.
    pub(super) fn checkpoint_to_keep(&self) -> Option<Checkpoint> {
        (self.committed.format >= Format::V2).then(|| self.history.checkpoint())
    }

    fn proof(&self, from: Seqno) -> Result<Vec<Hash>, Refusal> {
        Err(match self.history.consistency(from) {
            Ok(Consistency::Proof(proof)) => return Ok(proof),
            Ok(Consistency::Beyond) => Refusal::new(
                Code::HistoryDiverged,
                format!(
                    "the ledger ends at seqno {}. If you were told that {from} was committed, \
                     send no more payments, and tell the operator",
                    self.history.seqno()
                ),
            ),
            Ok(Consistency::Unsalted) => Refusal::new(
                Code::BadRequest,
                format!("from is {from}, but must be a seqno in format 2, as a checkpoint's is"),
            ),
            Err(cause) => Refusal::new(
                Code::HistoryUnread,
                format!("this node cannot read seqno {from} now, but another may: {cause}"),
            ),
        })
    }
}
