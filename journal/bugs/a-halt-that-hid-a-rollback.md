# A halt at an accepted loss hid an earlier rollback

Found by a model, testing the clients.

**How it showed.** A bank paid and went idle. Every machine was put back to an image, the ledger grew past that seqno, and a later loss was accepted. The halt named only
that loss, so the bank kept a payment that was gone.

**Cause.** Neither client asked for a proof of its checkpoint at a loss that it could not follow anyway, and accepting gives the checkpoint up.

**Fix.** If the checkpoint lies before the loss, both ask, and the halt says that the history does not hold it, or was not shown to. It costs a call at such a halt.

**What is left.** A checkpoint beyond the loss is gone either way, and shows nothing of a rollback. Only the balances of step 5 in the manual do.

**Test.** `test_a_halt_at_a_loss_says_that_an_earlier_payment_is_gone`.
