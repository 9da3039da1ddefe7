# Limits of a recovery that no fix removes

A model reread each limit and warning in the runbook and the pages on approvals, drills, refusals, recovery and succession. These describe a leak or a fork.
The first two have tests that are expected to fail, in `field/keys/test_keys_out_of_reach.py` and `field/following/test_client_limits.py`.

| limit | why it stays |
| --- | --- |
| A replica that is removed while it is down keeps the service key | Nothing reaches a machine that is off. Only a new key takes the old one's worth away, and that is a recovery. One at each removal would stop payments for every routine replacement. |
| A retired service key, or retired operators, fool a caller that reaches no true node | The caller has [the same bytes](../decisions/what-no-client-can-know.md) whether or not they were retired. |
| Operators who wrongly attest that replicas are dead fork the ledger | Dead and cut-off replicas are equally silent. The README lists it with the lost replicas. |
| A doctored command with a minority of replicas' keys, or a replica that lies | The promises assume that replicas do not lie, and that the current keys are not stolen. |
| With two of three approvals, a thief of one key forks the ledger if the other two each approve a different recovery | Two pairs out of three may share only the thief. Three of four share an honest signer, and `key require` sets that. |

Two suspicions were no bugs. After a recovery with a hole, `unarchived` stays at the hole's size, which is true: the archive lacks those transactions, and an alarm names them.
The advice for `not_archived` now goes by `opening_archived`. And nothing clears a mirror's `set-aside/forked`, because it describes the files beside it, and goes when the operator deletes those.

## A thief between two plans

Two of three means that A and C can recover while B is away, and B and C while A is. Let both happen, on machines that cannot reach each other. Each side then has
the same bytes as if the other did not exist, and so must open. Only C could know, and C's key is the thief's. With `k` of `n`, two plans share an honest signer only if
`2k - n` is at least 2. Keepers sign one successor, so at least one of the two plans must go without them.
