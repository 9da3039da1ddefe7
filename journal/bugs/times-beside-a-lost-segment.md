# A lost segment failed searches for a time far from it

**Found by** a model, whose test of reads failed on a busy machine.

**How it showed.** With one segment lost everywhere, a page with an `until` long before it got a 503, two times in three.

**Cause.** The search for a time probes the ledger, and reads its last stretch whole. Either may touch the lost segment.

**Fix.** It then bisects whatever stretches may yet be readable, and passes over each gap that it meets. An answer counts only if the transactions on both
sides of it were read.

An earlier fix guessed on which side of the time all that is lost lies, and so refused a sound segment between two lost ones.

**Cost.** None while nothing is lost.

**Test.** `history/tests/history/times.rs`.
