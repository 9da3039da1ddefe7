# Keepers took one keeper's word for a record or a fence

**Found by** a model, testing keys and rights.

| how it showed | cause | fix |
| --- | --- | --- |
| Keepers refused a successor, and signed it once one keeper reported it as recorded. | An earlier attempt's successor was not judged again. | It is judged like a new one. It must also follow from the keeper's log, keep what that knows to be released, and carry the operators' approval. |
| By reading: a keeper that had missed a revocation took that operator's fence, and restarts copied it. | It judged the key before it had caught up. | A fence waits until the keeper counts, or has run for 3 s. A keeper that knows of the revocation does not take that one's answer. |

**What is left.** A record has neither its reports nor always its plan. So a keeper that lies, with a right to fence, can drop a last block that no keeper knows to be released,
or seat other replicas under a plan that was approved. Keepers are trusted not to lie.

**Cost.** A recovery waits up to 3 s for a keeper that has just started and cannot wake. A keeper on another branch no longer signs an earlier attempt's successor.

**Test.** `e2e/scenarios/doctored/keepers.rs` for the record. No test shows the fence.
