# An unsigned payment passed inside a signed change

**Found by** a model, testing orders and keys.

An intruder rewrote the block of a bank's stop. It had as many leaves as the true one, one of them a settled payment, and the true leaves lay inside the last. All five keepers took it. The payment read as settled with no money moved, and the audit passed.

**Cause.** The leaves after an order of changes are judged only by executing that order again. The result was compared with the block's last bytes, and not with its leaves.

**Fix.** The records from the order's leaf on must equal those that executing gives. It costs nothing.

**Tests.** `no_leaf_hides_among_those_of_a_signed_change`, and `test_no_payment_passes_among_the_leaves_of_a_signed_change`.
