# A late request could undo an `apply` that had nothing to do

**Found by** a model, testing the operator's tools.

**How it showed.** A request to list a node was held up. The operator deleted the node's table, and `apply` said that the service matched. The request then arrived, and was applied.

**Cause.** With no differences, `apply` sent nothing, so no version moved.

**Fix.** It first restates the replicas, in a request that takes no precondition and so can alter nothing. Once every replica has been named, the leader turns back each earlier attempt at a node or a setting. Where approvals are required, it carries out even an empty plan, which ends the others. With no plan it can only compare there, or one operator could cancel what several have approved.

To restate the removal of every node that the file leaves out would mark machines as removed that were only prepared.

**Cost.** One more request in each `apply`. A concurrent change may be turned back once.

**Test.** `test_a_late_attempt_does_not_undo_a_file_that_matched`, in `field/membership/test_apply.py`.
