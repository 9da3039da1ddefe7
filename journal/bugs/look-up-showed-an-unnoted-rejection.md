# `kedge payment` showed a rejection that a loss could undo

**Found by** a model, testing the clients.

**How it showed.** A run of `kedge pay` lost its answer. `kedge payment` showed the row as rejected, and the clerk paid it under a new id. After a loss both were sent again, and both settled.

**Cause.** Only `kedge pay` and the gateway noted the rejections that they gave.

**Fix.** `kedge payment` first notes a failed or cancelled payment of its own bank, with the earlier tries.

**Cost.** It fails for such a payment if it cannot write beside its state.

**Test.** `test_a_rejection_that_a_look_up_has_shown_stays_one`.
