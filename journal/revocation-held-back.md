# A stolen key held back its own approved revocation

**Found by** a model, testing the core.

**How it showed.** With approvals required, an operator's key repeated a request with a false approval, which was refused. The approved revocation of that key was turned back each time.
A rotation could be held back likewise, by asking for the new key.

**Cause.** Any answer makes the [preconditions](late-attempts.md) for its subjects lapse, and all approvals were one subject. Only the revocation itself was exempt, not the rest of its request.

**Fix.** An approval is no subject. Answers to a key do not count against another's request that revokes it.

**Cost.** A late attempt that revokes a key can undo what that key has asked for since. The leader keeps 16 more bytes for each subject.

**Test.** `test_a_stolen_keys_refused_requests_do_not_hold_back_its_approved_revocation`, in `field/test_late_changes.py`.
