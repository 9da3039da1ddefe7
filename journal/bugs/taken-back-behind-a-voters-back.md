# A voter took a replica that had returned for a stranger

**Found by** a model, testing the core.

**How it showed.** A replica was removed, and taken back while another was cut off. The third then died. The two were a majority, and took no payment.

**Cause.** A replica [ignores the grants](../decisions/peer-rights.md) of one that it knows to be removed, and does not call it.

**Not fixed.** We weighed forgetting the removal when a signed roster names that replica, and wrote no code for it. A roster has no seqno, and a removal may be known from a grant alone, so the replica
cannot always tell which is later. A thief of a removed key could then show an older roster, and become a peer.

**Test.** `test_a_replica_that_was_taken_back_makes_a_majority_with_one_that_was_away`, in `field/membership/test_removals.py`, is expected to fail.
