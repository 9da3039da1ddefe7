# A lost segment failed searches for a time far from it

**Found by** a model, whose test of reads failed on a busy machine.

**How it showed.** With one segment lost everywhere, a page with an `until` long before it got a 503, two times in three.

**Cause.** The search for a time probes the ledger, and reads its last stretch whole. Either may touch the lost segment.

**Fix.** It then bisects, once taking whatever is lost for later and once for earlier. An answer counts only if the transactions on both
sides of it were read. With lost segments on both sides of the time it may still refuse.

**Cost.** None while nothing is lost.

**Test.** `history/tests/history/times.rs`.
