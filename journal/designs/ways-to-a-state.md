# The ways to a state, and to go on

Every path by which a node gets its ledger.

## One ledger in each node

Consensus borrows the process's `LocalLedger`, and a fence only takes the loan back. No path below depends on the ledger's size, except that replicas divide a long full replay. A drill is a second replica in a spare's process, with its own folder and streams.

| way to a state | when |
| --- | --- |
| memory | a recovery, if the chosen log holds this node's commit point; a mirror that follows one |
| a snapshot, then slices or deltas | any other start, recovery or offline command |
| a full replay | no snapshot verifies, or `--full-replay` |
| slices alone | a gap in the ledger defeats both of those |
| a snapshot's pieces from peers, then the feed | a mirror's start |

| way to a log's end | when |
| --- | --- |
| its own log; a recovery cuts it, or extends it by the entries that it lacks | the disk is sound, or its hole could be filled |
| a copy of a peer's open segments | its own is damaged, far behind or another history's |
| the [furthest history](ledger-end.md) that the anchor signed | too few disks are left; offline commands |

| way to go on | when |
| --- | --- |
| a leader vouches for it | the service is open. A planned stop's token stands in for the leader's commit |
| a roll call | no leader is possible, and one more than a majority have their disks. It also opens each new epoch |
| a recovery, or following one | anything else. Only this changes the identity |

However the identity changes, `local::lost` compares the old log with the new ledger before any of it is given up.
