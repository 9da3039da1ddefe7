# Lost replicas reopened after a recovery that no listed node took part in

**Found by** a model, testing recoveries. It is what [the first fix](../bugs/ended-identities.md) left.

**How it showed.** Every machine was lost, and the service was recovered from the archive onto new ones. The old replicas came back,
reopened the ended identity, and settled payments. Only `banks_follow = "approved"` kept them shut.

**Cause.** They could see a later epoch in the archive, but anyone can mint one. Nothing there was signed by a key that they obey.

**Fix.** The operator who runs the recovery holds such a key. As it hands over the new certificate, the command now signs a *notice*
that names the ended identities. The new replicas keep it in the archive. A roll call's candidate reads it first, and so does a
replica that commits, every five seconds. It fences them on just the terms of a fence: one of today's operators, and a plan that has
not lapsed where several must approve. So a stranger's file, a drill, a mirror and a retired key end nothing.

Two models attacked the first version. Every recovery gave notice, so copies of the replicas that practised one with the real archive
ended the real service. Now only one that accepts a loss or abandons a successor does: any other has fenced enough replicas. And a
notice that left the archive was not put back until a restart; the new nodes now look once a minute.

We did not have the new replicas call the old addresses. The old ones reopen within a second of their start, so that would race them,
and it would let a copy that was recovered for a test stop the real service when a firewall opens.

**What remains.** Old replicas that reach no listed node under the successor, and cannot read the notice, are in the same state as
after a power cut, which they must ride out. That is so with no archive, with one that is down for them, or if the lost part of the
ledger changed the operators or the directory's version. [Other gaps](../bugs/notices-that-ended-nothing.md) were closed later.
Those that were running all along pay for up to five seconds more, [unless they were frozen](../bugs/frozen-through-a-recovery.md).

**Cost.** One read of the archive beside a roll call, which waits a second at most, and one every five seconds for each replica.
A recovery signs once, and each new replica syncs one more small file before it opens. The `Open` step has a trailing field.

**Tests.** `field/rollbacks/test_ended_identities.py`, `rules::notice` and `stories/old_services.rs`.
