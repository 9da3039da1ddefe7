# A resend after a break-in got other payments' results

**Found by** a model, testing orders and keys.

An intruder left the first payment out of a request on a channel. Its resend got one result too few, each beside the wrong payment. With ids it got a 504 that said "do not pay again".

**Cause.** A channel keeps the whole request's digest, but only the outcomes that stand. No keeper can refuse the omission, since it sees only a hash, as it does of a repeat.

**Fix.** The leader counts the leaves that a sound leader would have given: one for each payment with no id, and one for each id used in that range. If there are fewer, or an id is unknown in a ledger that has forgotten none, it answers `partly_applied`, with the seqnos that stand.

Booking the others at once is not possible: their items are signed for a turn that is used up. Keeping which were left out needs a new format.

**Cost.** A new error code, and a new reply between replicas. One of 0.6.0 that forwards such a resend cannot read that reply. Where ids have been forgotten, a missing id still gets the 504, since it may have been a repeat.

**Tests.** `the_resend_of_a_request_that_stands_in_part_gets_no_results`, and `test_the_resend_of_a_request_that_he_has_cut_short_is_told_so`.
