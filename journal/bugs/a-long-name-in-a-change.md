# A long name in a change aborted each leader in turn

**Found by** a model, testing orders and keys.

A removal of a mirror with a name of 70,000 bytes aborted the leader, and its resend the next.

**Cause.** Only the service's own changes and approvals were held to a leaf's length. A removal checks no name, and is recorded even if it removes nothing.

**Fix.** The directory refuses any change that no leaf has room for. It does not go by the 64 bytes of a name, since earlier releases may have recorded longer ones, and those must execute.

**Test.** `a_change_that_no_leaf_has_room_for_is_refused`.
