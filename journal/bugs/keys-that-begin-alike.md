# A mistyped key took a voter's seat

**Found by** a model, testing the core with bad input.

**How it showed.** A spare was listed with a replica's fingerprint, wrong in its last digit. The change got a 200, that replica lost its vote, and one more failure stopped payments.

**Cause.** Raft knows a node by the first eight bytes of its key, and the directory refused only an equal key.

**Fix.** The leader refuses a replica or a spare whose key begins like another's. The executor is unchanged, so that replicas of every release agree.

**Cost.** To correct the end of a listed node's key, remove the node first, in a request of its own.

**A first fix** checked only the directory, which lacks a replica that is removed and still votes. The rosters are checked too.

**Tests.** `test_a_mistyped_key_takes_no_voters_seat` and the one after it, in `field/membership/test_removals.py`.
