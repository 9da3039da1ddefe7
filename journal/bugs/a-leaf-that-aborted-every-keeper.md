# One unsigned account aborted every keeper, at every start

**Found by** a model, testing orders and keys.

An intruder sent an account whose currency had 255 bytes. Each keeper synced the block, aborted, and met it again at each start. So did the audit and the last resort.

**Cause.** Only requests were held to the limits, and not leaves. And a block was executed beside the check of its orders, so an unsigned leaf reached the executor.

**Fix.** An account's leaf is read by the same limits as a request, which no release has changed. A block's orders are checked before any of it is executed. Payments and cancellations are held to their limits too: a leaf of a bank that need not sign could have text that no reader decodes.

**Cost.** A large block is now executed after its signatures are checked, and no longer beside that. Each payment's text is also checked once more. Neither has been timed.

**Tests.** `test_an_account_beyond_the_limits_stops_no_keeper`. `a_false_leaf_is_refused_or_can_be_read_and_sealed` changes each byte and each length in eleven kinds of request.
