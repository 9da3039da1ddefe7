# A change that was made was called refused

**Found by** a model, testing the core. The reply to `kedge key require 2`, or to the revocation of an auditor's key, was lost. The
command repeated it, and exited with "2 operators must approve this".

**Cause.** The first attempt had changed what needs approval: a key that is nobody's was not an auditor's, and any number of operators
now needed two. And both clients passed on `change_refused` as final, although it judges the directory as the earlier attempt left it.

**Fix.** Those two repeats change nothing, and need no approval. Both clients give `outcome_unknown` for a `change_refused` that follows an
attempt with no answer.

An approved change, made just before a power cut, was still refused on its repeat, since the reopening had moved the version. From format 4 the
ledger keeps the version for which the last plan was approved, and knows its repeat by that.

**Tried and dropped.** Taking any older approval of the last plan for a repeat would answer 200 to a second, lapsed approval of the same changes,
which was never carried out.

**Cost.** A change that is really refused during an election may be reported as unknown. Running it again says why.

**Tests.** `field/keys/test_lost_replies.py`.
