# A recovery cancelled a removal that the file asked for

**Found by** a model, testing the operator's tools.

**How it showed.** The operator deleted a replica's table from `cluster.toml`, and recovered before applying it. The table was back, so `apply` kept the replica.

**Cause.** The recovery wrote a table for every seated node that had none. `apply` did the same as it ended, for edits made while it waited.

**Fix.** A recovery writes a table only for a node that the ledger did not list, and moves one only if the node's role has changed. Its note carries those names to a rerun. `apply` never writes `cluster.toml`.

**Cost.** None.

**Test.** `test_a_recovery_writes_no_table_again_that_the_operator_has_deleted`, in `field/membership/test_apply.py`.
