# An abandoned attempt undid a freeze or a revocation

**Found by** a model, testing the clients.

**How it showed.** An operator's client sent "unfreeze A" to a paused follower, gave that attempt up, and got its 200 from
another replica. The operator froze A. The follower woke, passed the old attempt on, and A paid. A revoked key came back in the
same way.

**Cause.** Only payments had a number. The other writes "describe a state", which makes a repeat harmless only while nothing
comes between.

**Fix.** Account changes and changes of the directory carry a precondition (`crates/books/src/precondition.rs`), which the leader
gives and checks where it orders the request. It lapses with every change to the same account, key, node or setting that the leader answers, and with the term. The leader
renews it for a sender that still waits, unless the ledger has changed since that sender first asked. A request that would change
nothing is always answered, so a repeat succeeds.

**Designs that were dropped.**

- *Compare values.* Freeze, unfreeze and freeze again leave the value that the late attempt expects.
- *The seqno of the account's last change alone.* A freeze of what is frozen, or the revocation of a key that is not yet listed, is
  acknowledged and leaves no transaction. Recording those would need a new format. The term covers them instead.
- *One counter for all changes.* This was the first fix. A model that attacked it showed that a job which set another account's limit
  every 50 ms kept an operator 90 ms away from ever freezing an account or revoking a key. No mere answer holds a revocation back now, since
  a stolen operator's key could otherwise keep itself listed.
- *Never holding a revocation back.* A late one then shut out a key that had been listed again, which a model found among the manual's limits. Now just
  an entry that gives the key another holder than it had does so. A thief cannot make one while his key stays an operator's. The simulation then found a late one undoing a listing
  that had changed nothing, so that counts too, against its own sender's revocation of any other key. Against another's it cannot: it is just what a thief would repeat. That test is expected to fail.
- *Channels for operators.* Also a new format, and two operators' machines that share a key would need different channels.
- *A new call between replicas.* A replica of 0.3.0 hangs up on a call that it does not know, which would fail the payments on that
  connection during an upgrade. The precondition is a last field of the existing call, which such a replica passes over.

**Cost.** Each such write takes one more round trip, and its body is sent twice. Writers that change one subject at once turn each other back, and
one whose attempt was lost beside another's change may end in `outcome_unknown`. No stored
format changed. A caller that sends no `Kedge-Precondition`, as the clients of 0.3.0 do, is served as before and is not
protected: nothing in its late attempt differs from a new request. Its bytes are those of a request that the operator may mean, so no rule can
refuse one and take the other; that test is expected to fail. Nor is anyone protected while a replica of 0.3.0 leads or forwards.

**Tests.** `field/keys/test_late_changes.py`, `crates/client/tests/calls/preconditions.rs`, and the simulation's
`no_late_attempt_undoes_an_acknowledged_change`.
