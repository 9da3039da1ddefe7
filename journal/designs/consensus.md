# Consensus

Each epoch is one [openraft](https://docs.rs/openraft) group, in `crates/node/src/engine`. Its log is the segment files, and starts with two entries of term 0: the membership, and the opening block. A spare is a learner whose engine has no service key; a replica issues its certificate and signs its snapshots' receipts.

## A payment's path

1. Any replica parses the request, and forwards it to the leader.
2. The leader's *sequencer* executes all that waits and signs one block, for one place in the log.
3. The furthest voters, just enough for a majority, and the furthest node of each site get it at once; the others about 3 ms later.
4. Each follower's *gate* executes the block and checks its signature before Raft sees it. One that gets another result does not acknowledge.
5. Once a majority has synced it, and then a [pledge](#restarts) of it, it is *committed*. Once a majority of the [keepers](keepers.md) has too, it is *released*: applied, answered and passed on to be sealed.

Execution runs ahead and rolls back. Reads, feeds and signed commit points see only what is released, since followers apply only what the leader has. A leader releases nothing before a signed block of its own term (`rules::release`).

A read asks the leader for a commit point, which a majority and the keepers confirm after the read arrived. Reads that wait together share one confirmation. No lease is used.

| threads | at most | work |
| --- | --- | --- |
| the main runtime | 3 | consensus, peers, mirrors and small blocks |
| `https` | 4, or half the cores | callers, each connection on one thread. A busy one naps for 0.2 ms between rounds |
| `blocks` | 4 | large blocks |
| `snapshots` | a few, at a low priority | sealing |
| `rejoining` | 4, lower still | restoring from a peer while the service is open |

Bulk writes beside a running log are synced every 512 KiB, so that the log's own sync never waits behind more.

## Times and formats

Each answer to an append carries the follower's clock and the newest format that it can write (`engine/stamps.rs`).

| the leader | when |
| --- | --- |
| gives a block the latest time that a majority of all voters' clocks have reached, or the time before it if that is later | always |
| waits up to a second for more voters before its first block | those unheard could move the median by over 2 s |
| takes the next clock that could be the median, if that is within a day of the ledger's time | the first is further behind the ledger's time than that one is ahead |
| proposes an [upgrade](../../docs/operator/upgrading.md) | every voter can write a newer format |

## Evidence

At each cut every replica computes the digests itself. The leader proposes the evidence only when a majority has the same, and a replica publishes its snapshot only when the committed evidence equals its own. One whose digests or blocks the majority cannot reproduce raises an alarm, becomes suspect and restores.

## Quorums

`rules::quorum::Quorum` says which replicas are enough: 4 of 7 to commit or elect, and 5 to outlast a rollback. In the middle of a change, both memberships must agree.

## Who is a peer

`rules::rights` grants each right as a value that the handler needs. `[[peers]]` only says where to look.

| right | who has it |
| --- | --- |
| `Peer`: the roll, votes and appends | those in the newest committed directory that the replica knows, or in the newest membership of its log. A spare may only ask |
| `FileReader` | peers, keepers, and the machines named in a recovery |
| `KeyHolder`: is sent the service key | the replicas in a cleared replica's committed directory. Until an opening commits, those that it names |

A replica that is behind or emptied learns the directory from a [grant](../../docs/formats/signed.md#grant), which comes with each answer to the roll. One that knows none of today's replicas is shown the rosters by those that it does not answer, and so learns whom to call. A removed replica still has the key, so it could fool one that does not know of the removal, until a recovery retires the key.

## Restarts

A disk cannot tell that it was rolled back, so every start is *suspect*: the node may have forgotten entries, votes or a fence.

| clearance | may vote | may acknowledge | becomes cleared |
| --- | --- | --- | --- |
| suspect | no | no | |
| vouched for by a leader | no | that term and later ones | when it applies the barrier |
| permitted by a roll call | for that candidate and term | that candidate and term | when it applies an entry of that term |
| cleared | yes | yes | |

**With a leader,** the suspect node asks it to commit a new entry, the *barrier*. A majority then holds an entry that no earlier candidate has, so a forgotten vote can elect nobody.

**After a planned stop** no barrier is needed, so with three of seven down a fourth can restart. On SIGTERM a replica waits up to 5 s for any election that can be won, and a leader hands over. That gets 2 s, or up to 14 while no successor can be elected without its vote. The replica then stops voting and, only if the others cannot commit without it, leaves a *token* with the leader: its vote and last entry. It must be cleared, or vouched for by that leader. The leader vouches for it once, if it returns with just those, and enough cleared replicas to make a majority with it confirm the leader's term. The token ends with the leader's process or term. An image of the machine would bring it back, so `--disks-intact` counts that disk only if that leader, or every voter, is fenced too.

**Without a leader,** if so many replicas say that they are suspect that the rest are no majority, they hold a *roll call*. A silent replica is presumed healthy, and a fence stops it.

1. It needs one more than a majority of disks that count. It goes ahead without the rest once those present have been up for half a second, unless one is restoring a log with a later commit point.
2. The replica with the best log picks a term above all that it saw, and collects that many durable votes. One that has not begun in four seconds is passed over. One that reaches too few keepers waits nine, so that it is, if another voter reaches enough. If it finds that out only after it has won, it restarts its engine. Where its promise is needed, the next candidate must have as good a log.
3. Giving such a vote makes even a healthy replica suspect, so that it cannot also help a silent candidate of a later term.
4. Only then are those replicas permitted to help, and the candidate stands.

A replica promises nothing to a log that ends before the last change of voters that it ever acknowledged. It notes that entry beside
its key, in `marks`, before it acknowledges it, so no number of rolled-back disks can bring back voters that were replaced. It notes its
commit point there too, once a second, and in `pledge` each entry and term before it acknowledges or votes. A roll call waits for a log
that has all those commit points, and for a majority that has pledged no later entry (`rules::marks`). Only if every voter answers and
every node has restarted does it go on without, with an alarm; and not if that log lacks a change of the operators or an approved plan that one of them noted, since only
a recovery keeps a revoked one out. The candidate first looks for word of a [successor](succession.md#nodes-that-follow).

Say that A, B, F and G hold an acknowledged entry, the power fails, and F and G stay dark. Had A been rolled back, B would be the candidate: that is what the fifth disk is for. A permit or a leader's word lapses after two seconds without a leader. A permit lasts longer by three times what the replica's last vote took to store, and the candidate renews it while it stores its own. A promise is awaited while its replica answers the roll, up to 23 s. With too few disks the service waits for them or for a [recovery](recovery.md).

## Loss beyond the survivable faults

Had the whole machines of both A and B been rolled back, five would reopen without that entry. That must not stay silent (`rules::discard`).

1. Every block signs the commit point, and an idle leader signs an empty block to carry the last.
2. A replica whose disk counts asks the leader for the root at its own commit point: when it rejoins, before it cuts or sets aside its log, and when the leader's commit point is behind its own. Entry ids prove nothing, since rolled-back disks can use a term again.
3. If the roots differ, it keeps its log, finds the last seqno that both share, and tells every replica. Each stores the loss, raises an alarm and stops serving.
4. A recovery then brings back all that the keepers hold.

If the leader cannot read that part of its history, a follower never cuts its log, but may set it aside and restore.

Images of most replicas can use a term again and lose nothing. Another node may then hold unreleased entries under the leader's ids (`engine/guard.rs`).

- An append carries the leader's roots at the entry before it and at its commit point. A follower applies only as far as one of them is its own.
- A follower with other entries under those ids refuses the append and drops them, subject to step 2.
- If Raft has committed one of them, the node raises an alarm and starts again from its last sealed segment.
- A read waits for the leader's seqno as well as its index.
- A peer may answer a leader with a later vote for that same leader. Raft is told only its term.

If a recovery comes first, the returning disk compares its old log with the new ledger by roots (`rules::ended`). It sets aside what that lacks, and raises an alarm, which outlasts restarts unless a link accepts the loss. If no link does, and it is a listed replica whose disk counted, it stops the service as in step 3. One that stays under the old certificate asks the successor's replicas for their roots.

## Catching up

| the replica's log | what it does |
| --- | --- |
| behind | follows the leader's log, from memory or from sealed segments |
| over 4 million transactions behind, or before all that the leader can supply | restores from its peers, and copies one's open segments |
| has a hole | fills it from another replica's log, and still counts. If the others open first, treats it as damaged |
| missing or damaged | the same, but its disk does not count until it is cleared |
| unreadable | keeps it, still counts, and tries again. After 20 s, if the others are open, treats it as damaged |
| in a newer format | keeps it, still counts, and waits for the release that wrote it |

After any conflict the leader asks whether the follower holds the start of its log.

A log is replaced only after what replaces it is durable, and the old files go to `set-aside/`.

## Changing the replicas

The operator changes the directory, and whoever leads brings Raft's membership into line. A new replica listens, and votes once it is cleared and has the key. A change waits if no majority of the resulting voters works, and until [the next roster](succession.md#changing-the-roster) is committed. A replica that works leaves only once no newcomer is still to join, and a majority of those that stay have its history (`rules::removal`). One that is silent does not wait for the history, but while a newcomer is awaited it stays until it has been silent for 15 s. One that the ledger has as removed by force waits for neither. The leader judges removals one at a time (`engine/removals.rs`).

The ledger keeps each replica that an operator has removed, with its site until the roster drops it, and records `handed_over` once the others have its history (`books/src/leavers.rs`). From then on it is told every few seconds, after recoveries too. It overwrites its keys once a node that has caught up since says that it is still not listed. One that stays down keeps the service key, which only a recovery retires. A node with no vote erases that key when it finds that it is a spare, or was removed.

## Timing

No safety argument uses a clock. A leader sends a heartbeat every 50 ms. After 350 ms of silence, or the `leader_timeout` that is set, the voters stand in turns of 20 ms, those of the leader's site last; Raft's own timer follows at 550 to 700 ms. A leader hands over to a site whose round trip for a commit is a quarter and 2 ms shorter, three seconds running. It also hands over if it reaches too few replicas or keepers that can store a block and another reaches enough, or if for five seconds its disk syncs nothing, or no voter calls it, or a majority do not. Once its log has stood still for three seconds, only the nodes that a message of 64 KiB reaches count as reached. A voter whose own long messages do not get to the leader says so, and counts as not calling. On slow disks a voter turns new candidates away for a few times as long as its last vote took to store. Raft takes no entry unless a majority has answered within that timeout, so a leader needs one within that round trip. A write that is not released in 10 s gets `outcome_unknown`. A failed write or sync stops the node.
