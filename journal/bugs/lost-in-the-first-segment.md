# `kedge lost` left out what a rollback took from the first segment

**Found by** a model, attacking [the comparison of a short log](lost-before-the-loss.md).

**How it showed.** Every other machine was rolled back into the ledger's first segment, and a loss was accepted later. A replica that the recovery left out was started
with the new certificate, and listed 750 of its 1,000 lost payments.

**Cause.** It asked whether the ledger holds the empty tree, got no answer, and took all that it had not yet asked about for held.

**Fix.** Every history holds that tree, so nobody is asked.

**Cost.** None.

**Test.** `test_a_left_out_replica_lists_all_since_a_rollback_into_the_first_segment`, which fails without the fix.
