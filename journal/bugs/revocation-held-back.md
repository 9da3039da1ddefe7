# A stolen key held back its own approved revocation

**Found by** a model, testing the core.

**How it showed.** With approvals required, an operator's key repeated a request with a false approval, which was refused. The approved revocation of that key was turned back each time.
A rotation could be held back likewise, by asking for the new key.

**Cause.** Any answer makes the [preconditions](late-attempts.md) for its subjects lapse, and all approvals were one subject. Only the revocation itself was exempt, not the rest of its request.

**Fix.** An approval is no subject. Listings of keys are remembered apart, since a model that attacked the fix made the leader forget them with refused requests about 270,000 keys.

**A fix for rotations failed.** It passed over the answers to the key that a request revokes. That model then had a late rotation list a key which had been revoked meanwhile, so it was undone.
A thief's request cannot be told from one that calls a late attempt off. That test is expected to fail.

**Cost.** None.

**Test.** `test_a_stolen_keys_refused_requests_do_not_hold_back_its_approved_revocation`, in `field/keys/test_late_changes.py`.
