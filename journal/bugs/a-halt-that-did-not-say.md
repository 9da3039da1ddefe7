# A halt at attested disks left out that it could not check

Found by a model, reading the clients.

**How it showed.** A recovery with `--disks-intact` took a bank's payment, and the key with which it was made. The bank halted, but the message did not
say that anything was gone. Such a recovery lists no loss, so the bank had nothing to reconcile, and accepting gave up its checkpoint.

**Cause.** Both clients asked the node for a proof of their checkpoint, and took a refusal, or no answer, for nothing to say.

**Fix.** The halt then says that the node has not shown that it holds that seqno, and the manual treats that like a missing one. It costs nothing.

**Test.** `test_a_halt_at_attested_disks_says_that_a_payment_is_gone`, with its key.
