# A bank whose last checkpoint lay in a hole was told to try again for ever

Found by a model, attacking the recovery from a mirror's snapshot. Such a recovery can leave segments that no place has.
A bank that was last answered within them got `unavailable` from every call.

**Cause.** A client follows a successor only on a proof that its history holds the client's checkpoint. That proof needs
the segment with the checkpoint's last transaction. The client took `history_unread` for a passing fault.

**Fix.** It halts with `history_unread`, which names the seqno and the identity to accept. No node can tell a segment
that is gone from one whose archive is away, so the halt is given only when the call's patience ends, is not stored, and
ends by itself if the proof comes.

Following without the proof is not sound. The links fix the root at which the old identity ended, but only the missing
hashes join the bank's root to that one, and a rollback of every disk under one identity looks the same without them.

**Cost.** A call that meets both a recovery and an outage of the archive can end in a halt, where it ended in `unavailable`.

**Tests.** `field/following/test_banks_in_a_hole.py`; the recorded conversations of `crates/follower`.
