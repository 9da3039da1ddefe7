# A keeper that lagged behind the disk budget was taken for a rival

**Found by** a model, testing the core under load. Two keepers were away until the others had dropped the segment in which their logs ended. With the archive away, they never caught up, the spares refused to recover, and the operators were offered a loss "after seqno 0".

**Cause.** An end that a keeper could not read counted as one that it did not hold. A witnessed point would have settled it, but only for operators, and it was stored only in a lull.

**Fix.** [A witnessed point stands in for the comparison](../decisions/unread-ends.md), in catching up and in every recovery. Where there is none, the refusal says that the logs could not be compared, and names no rival.

**Beside it.** The new test failed once in seven runs. A recovery had put a keeper to rest just as it began to copy another's log. It then had no ledger, and nothing ended the rest. A keeper now rests only with its ledger loaded. One run in twenty then failed because the copy began in the midst of a step, which was refused. Such a step is now taken again, on the copy.

**Cost.** A keeper writes `keeper-proofs` once for each sealed segment, and at most once a round. It drops no segment before that, so one that cannot reach a majority of the keepers goes past its budget. There is one new call between keepers, so catching up this way needs an upgraded keeper on both sides.

**Tests.** `field/keepers/test_lagging_keepers.py`, and `unread_ends.rs` in the keepers' model.
