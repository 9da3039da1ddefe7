# A recovery that starts by itself

[The manual](../../docs/operator/changes.md#recovery-with-nobody-acting) says what operators see. A listed replica or spare, the *runner*, drives the same state machine as
[`kedge recover`](recovery.md), under its own key. Safety rests on that recovery alone, and clocks only decide when one starts.

| code, in `crates/` | job |
| --- | --- |
| `node/src/replica/unattended/vigil.rs` | asks the keepers for reports of silence, and the other nodes for signs of life |
| `node/src/replica/unattended/running.rs` | waits for this node's turn, and runs the machine |
| `node/src/replica/unattended/mandate.rs` | which steps a node takes from a runner |
| `node/src/replica/unattended/forecast.rs` | has the leader take the look without the replicas, for the alarm that no recovery could succeed |
| `recovery/src/machine/unattended.rs` | where such a run differs from an operator's |
| `rules/src/{keepers/unattended,mandate,strength}.rs` | the decisions |

## Where it differs

| step | an operator's run | an unattended run |
| --- | --- | --- |
| look | waits briefly for silent machines | knows who is dark, and takes the keepers' looks from their reports. It ends here unless the reports are still coming |
| seats | the plan's | listed nodes that answer, can write, and reach each other and a majority of the keepers. If fewer than three reach that majority, one must, and it leads. A live replica gets 2 s to report. Those with no state loaded are left out if three others have one. A seat that fails or hangs in a step goes to another node |
| fence | keepers and nodes at once, on the approvals | keepers first, on the reports of silence. With only three answers, a fourth keeper that lives gets 15 s. Then the nodes, on the keepers' signed word that they are fenced for this runner |
| mint | drops the lost nodes | lists them as spares, and changes nothing else |
| publish | replaces the operator's certificate | nothing: the keepers hold it |
| an earlier run's record | is finished, and recovered from | is finished, and handed to its replicas. If it does not open, its own silence is reported |

## Whose word a node takes

| it | only if | or else |
| --- | --- | --- |
| answers a look | the caller is a listed replica or spare | |
| stops, restores, mints or installs | a majority of the keepers is fenced for that caller and ballot | a spare keeps old reports, and closes a healthy service with them |
| takes a new anchor | a majority of the keepers signed that succession | an outbid runner hands out a certificate of its own |

A node with an empty disk learns the keepers from the URLs in its certificate, and the listed nodes from their reports. One that missed a
recovery takes the successor's anchor once a keeper lists it there, even if that successor's replicas are lost in turn. A seat of an operator's successor
does so only if `recover_after` is set and no operator has fenced that successor. Otherwise it waits for his command.

## Rivals

Ballots keep rivals safe. These waits only keep them apart.

| wait | length |
| --- | --- |
| for each live node that comes earlier, in the order of the fullest site and then the id | 400 ms |
| more, if another runner has just looked at this node | 1 s |
| after the holder of the fence last called a keeper | 1 s |
| after a failed run | at random, up to 100 ms at first and 3.2 s at most |

An operator bids 64 rounds higher than any fence that he has seen. Even a fence of his that is outbid suspends unattended runs.

## Operators' files

No operator is handed the new certificate. When `kedge recover` is refused as stale, it asks for the lineage, and goes on from its end if the
keepers signed every link as automatic. Such links leave the directory's version alone, so keepers, nodes and the minter accept a plan
for the identity before them.
