# A removal succeeded with no history handed over

**Found by** a model, testing the operator's tools. It took a recovery during `replica replace`, or a certificate from release 0.1.0. With the old disk given up, the payments could not be read.

**Cause.** Replicas know who has left only from their own identity's rosters, and an identity of 0.1.0 has none. The command took their silence for a hand-over.

**Fix.** Where they cannot know, it waits until a majority has `history_complete`, or fails with `history_incomplete`. So does a removal that is repeated after a recovery.

For the same cause, [such a replica kept its keys](removed-replicas-kept-their-keys.md).

**Cost.** If the history has a hole that nothing can fill, such a command fails after 30 s although the replica is removed. **Test.** `field/membership/test_handovers.py`.
