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

The check is no part of the ordering: two removals that are ordered within a commit of each other can both pass it. It looks at the
directory again after its roll, since a model that attacked it got two through while a dark replica held that up; and at the
voters too, since it got a replica out by calling its replacement off. A replica of
release 0.3.0 makes no check, so none is sure until the upgrade is over. An upgraded leader could check what such a replica passes on, but
would not hear whether it was forced; and where 0.3.0 also leads, no new code sees the request. That test is expected to fail.

**Cost.** A removal waits a second for each roll that a dark replica misses, and a refusal takes three. A replacement returns later where few replicas stay. A removed machine that never answers is called every five seconds
until the next recovery.

**Tests.** `field/test_removals.py`.
