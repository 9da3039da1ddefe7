# Keepers took one keeper's word for a record or a fence

**Found by** a model, testing keys and rights.

| how it showed | cause | fix |
| --- | --- | --- |
| Keepers refused a successor, and signed it once one keeper reported it as recorded. | An earlier attempt's successor was not judged again. | A record carries the signed reports and the approval of its attempt. One path judges it, new or not. |
| After a first fix, such a record could still drop the last block, seat other replicas, or pass a node's run off as the operators'. | That fix judged it without its reports, and sometimes without its plan. | The same. The reports also say who raised the fence. |
| By reading: a keeper that had missed a revocation took that operator's fence, and restarts copied it. | It judged the key before it had caught up. | A fence waits until the keeper counts, or has run for 3 s. Others do not take that one's answer. |
| By reading: restarts still copied that fence once its keeper had caught up. | Its answer was left out only while its log was the shorter. | A waking keeper fetches that log, and leaves the answer out if the key is no operator's even then. |

**What is left, and why no fix exists.** Keepers 1 to 3 hold a payment, and 4 and 5 do not. A recovery hears 1, 4 and 5, and keeper 1 says that it lacks the payment.
Or keeper 1 truly lacks it, it was never acknowledged, and 2 and 3 are down. Keepers 4 and 5 get the same bytes in both cases, and the promise to survive two
keepers that are down has them sign in the second. Among four reports, one is from an honest holder. The model shows both, and the link records which kind it was.

**Cost.** A recovery waits up to 3 s for a keeper that has just started and cannot wake. A keeper on another branch no longer signs an earlier attempt's successor.
A record is under 2 kB larger, and the keeper's note has changed its format.

**Test.** `e2e/scenarios/doctored/keepers.rs`, and `only_a_recovery_that_hears_four_survives_a_keeper_that_understates` in the model.
