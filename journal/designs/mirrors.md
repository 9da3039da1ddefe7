# How mirrors work

For running them, see [Mirrors](../../docs/operator/changes.md#nodes-and-settings). The code is in `crates/mirror`, and `crates/node-follow` is shared
with replicas and spares.

| module | job |
| --- | --- |
| `home` | what belongs to the process: the books, the disk, and notes (`known`, `contacts`, `seen`) |
| `rounds`, `books` | be introduced, fetch, execute, and start again after a setback |
| `position`, `pieces`, `relay`, `slots` | a mirror's peers; the swarm; the tree; limits on streams |
| `lookout`, `rejoin` | finding a successor, and changing identity |
| `node`, `reads`, `host`, `witness` | answering callers, other mirrors and a last resort |
| `seeder`, `uplink`, `wire` | the replicas' side, calls to it, and messages |

## What is believed

| what | from | checked by |
| --- | --- | --- |
| a snapshot | anyone, or the disk | its outline's hash is the digest in evidence that the anchor signed a receipt for; each piece's size and hash are in the outline |
| entries | anyone | a [dispatch](../../docs/formats/signed.md#dispatch) that the anchor signed, which says that they are committed; then by executing them |
| its own certificate | anyone | the anchor issued it |
| a commit point, or history | a replica | its key is in the directory, once the mirror has executed a block that the anchor signed |
| a position, before it has a directory | a configured peer | nothing. It only chooses peers, and is dropped once the mirror is current or starved |

## Starting

A peer's introduction gives the mirror its position, its certificate and the oldest snapshot worth fetching.
It takes the first offer that verifies, and serves each piece as soon as it has it, while the feed gathers in its
backlog. It opens once it reaches a fresh commit point within half a second, and then checks its digest at each
cut. If no peer answers, it serves the snapshot on its own disk. A backlog reaches back to the oldest snapshot in stock, but holds at least 8 MiB
and at most 256.

**The swarm.** Neighbours come from three rings, each ordered by different bytes of the keys. A mirror asks each
of six for its rarest piece, asks a second for what is 400 ms late, and drops one that lies. The first eight by
name are *gateways*: each takes an eighth of the pieces from the replicas, and doubles that if its neighbours
starve. Others turn to the replicas only after 3 seconds or more with nothing. The fleet fetches one snapshot
because gateways take the offer of the first replica by name, which stands by it for 15 seconds.

A source owes up to 1 MiB at first, and up to 8 while it answers within 60 ms.

**A replica's snapshots** are each a `books::Past`: the state at a cut, less its balances. The sealer's state notes each balance that it
overwrites after the cut, and rebuilds a piece between two of its rounds when a mirror asks for that.

**The tree.** Mirrors form a binary heap by name under four roots, and follow only a replica or an earlier mirror,
so there is no cycle. When its parent fails, withholds blocks, or is silent for 3 seconds (1.2 if a read waits), a
mirror tries its grandparent, its parent's sibling, the followers and the leader. It has four slots; a stranger
gives way to a child or an earlier stranger, and whoever is refused is referred to their holders.

A first packet can take seconds, so a slow node is not given up. The next is tried beside it after 2 seconds for
a call, 4 for the feed, or a quarter just after a recovery.

## In a last resort

An operator's `AskSource` gets the banks' claims, the other mirrors and the lineage, and names the machines on which a successor may open.
A note of the directory lets a restarted mirror answer while no replica runs.

## Following

The leader calls each listed mirror once a minute, or every 2 seconds while it is silent or astray, and at most 20 a second.
It gives one that is astray the lineage, which only tells it whom to ask.

Mirrors look when a recovery or the leader calls, when a parent leaves or a child asks under a new identity, and every second
after any failure, until they are current. Replicas and spares look every second while nothing commits, every five otherwise, and before a
roll call.

1. A lineage may come from anyone. Before taking an approved one, a node asks others for a newer policy, for
   2 s at most (250 ms if it is a mirror that has been current), and refuses a lapsed plan with an alarm.
2. A replica now fences the parent for good, whether or not it follows.
3. Only the successor's replicas, by their keys, say whether its history holds the node's checkpoint, since "it
   does not" has no proof.
4. If it does, a mirror keeps its books and needs no introduction. It asks for the feed from 16,384 transactions
   before the recovery, or its own end if sooner, so that any can feed any other. If not, it fetches the pieces that differ.

## Messages

A message is a 32-bit big-endian length, at most 64 MiB, and a [postcard](https://postcard.jamesmunns.com) value.
The first is the version, 1, and a `StreamPurpose`. A piece, and a run's blocks, travel as one Zstandard frame,
which mirrors relay as they got it. The run's signed checkpoint is in a skippable frame before that.

| opening | the caller then sends | the other end sends |
| --- | --- | --- |
| `Calls` | `Introduce`, `Certify`, `Confirm`, `Query`, `Admission` | a reply with its identity, or a refusal |
| `Pieces` | `Hold` once, then `Piece` and `Alive` | `Offer` once, then `Have` and `Piece` |
| `Feed` | nothing | `Full`, `Gone` or `Accepted`; then `Run`, `Published`, and `Accepted` as a heartbeat |
