# Alarms about a loss ended too soon, or never

**Found by** models, testing recoveries and the core.

| how it showed | cause | fix |
| --- | --- | --- |
| An accepted loss listed a stolen key again. The mirror that knew named it, and stopped at its next restart. | The alarm was raised once, in memory, as the branch was set aside. | The revocations get a note beside the branch's. The alarm lasts until the node sees a later directory without that key or node. |
| That alarm also named keys that the lost part had added itself, or had listed again. | It never looked at the directory. | The same review drops those at once. |
| After the recovery that accepted a hidden loss, every replica that had not restarted still said "No replica takes payments". | Alarms ended only with the process. | That one ends with the identity that it stopped. |
| The replica that had found the loss said "No recovery admits that" for ever, and `kedge lost` called it not accepted. | A note that was exact was never looked at again. | Each review compares the notes with the links. |

The search for revocations now covers the branch's whole log, where it used to need a commit point beyond the loss: an acknowledged
revocation may be the last entry.

**What remains.** The key does come back, and nothing may [revoke it unasked](recovery-leftovers.md#a-revocation-that-only-a-returning-mirror-knows).
A node without the new certificate names nothing unless it can verify the successor: anyone can mint a link that claims a loss.
Its log says that it needs the certificate. A mirror that began from a snapshot after the revocation has no record of it.

**Cost.** While such an alarm is raised, the node reads its notes once a second.

**Tests.** `field/keys/test_lost_revocations.py` and `field/rollbacks/test_hidden_losses.py`. `e2e/scenarios/lost.rs` and `stories/lost_payments.rs` required the
stale alarm; they now require that it lasts until the loss is accepted, and no longer. The first also requires that it outlasts a restart.
