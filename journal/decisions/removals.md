# Replicas left too soon, and nodes that had left kept too much

**Found by** models, testing the core, reads and the admitted limits.

| how it showed | cause | fix |
| --- | --- | --- |
| The only replica was replaced, or all seven in one request. The old ones erased their keys, and no node could read earlier payments. | A newcomer counted once it had a snapshot. | A working replica keeps its vote, and no replica is told to erase its keys, until a majority of those that stay have verified its history, on their disks or in the archive. |
| The last replica could be removed, and every key was then unknown. | No check. | The leader refuses it. The executor is unchanged, so that replicas of both releases agree. |
| A removal beside a replica that was down left four voters with three disks that count. One crash closed the service. | No check. The first fix put one in the command, which a request to `/v1/directory` went round. | The replica that takes the request calls the roll and refuses, unless it is forced. |
| An approved replacement of the one replica of a needed site closed the service. | The change waited for the newcomer's site, and the newcomer for the change. | A replica is fed once a majority has its listing, as a spare was. |
| A removed spare was fed for as long as a replacement waited. | Listeners were dropped last. | They are dropped first. |
| A replica that was removed while paused kept its keys. | It was told once, whether or not it heard. | It is told until it answers. |
| A replica that came back as a spare, and a newcomer that was removed before it voted, kept the service key. | Only those who had left a roster were told. | A node without a vote erases the service key when it finds that it is a spare, or is turned away. |
| `kedge mirror admit --all` let revoked mirrors in again. | They stayed in `operator.toml`. | Revoking moves them to `[[removed]]`, from which only their name brings them back. |

A thief who answers for a removed replica cannot keep its vote by claiming history, unless a majority of the others really lack
some. A recovery ends that too.

A model that attacked these fixes found more:

| how it showed | cause | fix |
| --- | --- | --- |
| Old replicas were paused for 4 s during a move. `replica remove` succeeded, they were retired, and no earlier payment could be read. | A leaver that missed one roll was taken for dead, and the command looked only at the voters. | It still loses its vote, since a dead one must. The status names it as `leaving` until its history is handed over, and the command waits for that, or fails. |
| The old replica was restarted while its replacement was awaited, and three voters became two. | The same roll. | While a newcomer is awaited, a leaver stays until it has been silent for 15 s. At first it stayed for good, and another model found that no dead replica could then be removed. A longer restart still costs its vote. |
| Two removals at once both passed. | Each replica checked before it passed the request on. | The leader checks, one at a time, against the end of its log. |
| Removing a needed site's last working node stopped payments. | The check counted only disks. | It counts the sites that answer a fresh heartbeat too, also for a spare. A node that the same request adds counts only if it runs. |
| `replica replace`, with a new replica that voted already, skipped the check. | It was always forced. | It is forced only with `--force`. |

The check looks at the directory again after its roll, since a forced removal may overtake it; and at the voters too, since a replica
could be got out by calling its replacement off. A leader of release 0.3.0 makes no check, and that test is expected to fail. A follower of that
release does not pass on whether a removal is forced, so the leader has its caller try another node.

Other models found three more:

| how it showed | cause | fix |
| --- | --- | --- |
| The only replica was replaced by a listed spare, and the command ended in `outcome_unknown`. | Its client knew only the old replica, which had exited. | It calls the newcomer too. |
| A paused replica was removed, added again and woken, and erased its keys. | It read the old dismissal and called the roll before the leader's list of peers had followed the directory. | A leader answers the roll of any node that its directory lists. |
| A replica restarted as it was removed, and ran on with its keys. | It had applied no roster, so it could not verify the one that dropped it. Its answer ended the calls. So did the answer of one that crashed before the erasure. | It takes the first roster from its log. No answer ends the calls. |

**Cost.** A removal waits a second for each roll that a dark replica misses, and a refusal takes three. A replacement returns later where few replicas stay. Where history has a hole, removing a dead
replica takes 30 s and ends in `history_incomplete`. A forwarded request is two bytes longer. A removed machine is called every five seconds
until the next recovery.

**Tests.** `field/membership/test_removals.py`.
