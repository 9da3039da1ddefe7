# Spreading a snapshot: a swarm or a tree

## The problem

500 mirrors that each fetch 449 MB from seven replicas would need 225 GB from machines that are also
running consensus. So mirrors must fetch from each other, on one-core machines whose network costs
that same core: while sending and receiving at once they got 103 MB/s on average (84 in a later test).

## Options

Both were built on one protocol and one picker, so they differ only in who fetches from whom.
Commit 1f3d4de has both, and `KEDGE_SPREAD=tree` selects the second in every commit up to the one
that removed it.

- **Swarm.** Six neighbours from three hashed rings, rarest piece first. Eight gateways take an eighth
  each from the replicas.
- **Pipelined tree.** Each mirror fetches from its parent in the relay tree, a binary heap, piece by
  piece as the parent gets them. Four roots take a quarter each and swap them. An orphan goes to its
  grandparent.

On 40 one-core mirrors, with 10 million accounts and 30,000 payments a second; seconds until a mirror
was verified and current, median and slowest. Runs in one row alternated. Churn kills the leader and
about a fifth of the mirrors 2.5 s in, and restarts the mirrors a second later.

| | swarm | tree |
| --- | --- | --- |
| empty, before compression | 12.9, 22.6 | 18.5, 25.1 |
| empty | 7.4, 10.0 | 10.0, 13.6 |
| churn | 8.1, 13.5; 8.0, 11.3 | 9.6, 15.2; 10.4, 13.6 |
| empty, later, on busier hosts | 9.4, 14.5; 9.7, 15.5 | 14.0, 16.1; 14.1, 17.8 |
| churn, likewise | 11.3, 15.8 | 14.4, 18.3 |

The swarm won every pair. In the tree an inner mirror sends two copies and a leaf none, and a slow
machine holds up everything under it, so its median is close to the swarm's slowest. In the swarm a
slow machine is simply asked less. Several trees with disjoint inner nodes would even out the sending,
but would give every mirror more slow ancestors; we did not build that.

## What mattered more than the shape

The swarm's first run took three times size ÷ bandwidth at the median. We expected the network or the
picker to be the reason. A profile of the whole machine said otherwise:

| change | median | slowest |
| --- | --- | --- |
| first version | 12.9 s | 22.6 s |
| touch less memory | 11.3, 11.0 | 18.5, 19.2 |
| compress pieces and blocks, and sort the index in place | 7.1, 7.3 | 9.7, 14.1 |
| also put off writing pieces until the mirror is open (not kept) | 6.9, 6.5 | 11.5, 11.8 |

**New memory is the largest cost.** These virtual machines hand free pages back to their host, and
the kernel's page clearing was 35 to 42% of all samples, about 3 ms for each megabyte first touched.
Writing pieces filled the page cache with a second copy of the state, and catching up copied the
balances at every cut on the way. Pieces now pass through a small part of the cache, and cuts wait
until the mirror is current. A plain TCP copy of 449 MB into new memory, with no checks at all, took
6.2 s at the median and 8.5 s at worst on the same machines.

**Compression was not in the design,** which spoke of size ÷ bandwidth. On our synthetic data
(IBANs with random digits, references made of words), one core:

| | a piece of accounts | 45 KB of blocks |
| --- | --- | --- |
| Zstandard level 1 | 3.8 times; packs 393 MB/s, unpacks 1,712 | 3.8 times; 460, 991 |
| LZ4 | 1.5 times; 914, 4,649 | 2.0 times; 1,112, 3,020 |

A mirror relays the frame that it received, so packing is paid once and its speed hardly matters.
Zstandard it is. A snapshot travels as about 100 MB. Real references may shrink less, and a ledger in
which every account has moved will have larger balances. Compressing one bank's text beside
another's lets an observer of the encrypted link learn something from lengths; a run mixes about 4 ms
of all banks' traffic, and we judged that acceptable.

**Putting off the disk writes** gained at most half a second, within the spread between runs, and
would lose a killed mirror's progress. Pieces are written as they arrive.

## A second look at memory

Page clearing was still 51% of a mirror's samples on a large machine, and 56 to 59% on three one-core
ones. Until it opened, a mirror touched about 1 GB. By where each 2 MiB was first touched, after the
change below: about 510 MB of unpacked pieces, 170 of index, 34 of messages, and 32 of unpacked blocks.
The state and its index alone need about 650.

| tried | result |
| --- | --- |
| Free a piece's packed copy once all the neighbours have that piece (kept) | 949 to 974 MiB at the peak before and 921 to 958 after, on eight mirrors. On 33 machines, median and slowest: 7.4, 10.6 s before; 6.8, 9.1 and 6.9, 10.9 and 6.7, 8.9 after. We had expected 90 MB |
| No huge pages | 7.1, 10.0 and 6.7, 8.5 s, against 7.3, 9.0 and 7.4, 9.4. Within the spread |
| An allocator that never returns memory | 6.9, 9.4 and 7.2, 9.1 s. The same |
| Kill the mirrors half a second before the storm, not 13, so that the host still backs their memory | 5.6, 7.1 s, and 2.1 s of system time a mirror in place of 3.7 to 4.1 |

These ran with three one-core replicas at 5,000 payments a second, whose budget alone makes a fetch
take 3.5 s, so they could not have shown a small gain. The last row shows that the cost is the
host's. We wrongly concluded that no setting of ours avoids any of it: see [memory](../measurements/mirror-memory.md).

Two designs were dropped on paper. Building the index while pieces arrive gains nothing on a core that
is already busy. Keeping accounts packed until they are used gains nothing either, since a few seconds
of payments reach every chunk.

## Agreeing on one snapshot

A new one appears every 6.7 s, so two replicas asked a moment apart may offer different ones. We
considered letting mirrors switch to the newest that they hear of, but then a slow mirror never
finishes; or to the oldest, but then one slow mirror drags every newcomer back. Instead only the
gateways ask replicas, all in the same order, and every other mirror takes a neighbour's choice.
Nobody switches.

## Who is in the fleet

An empty mirror does not have the list of mirrors. Sending it from the replicas would cost about
70 KB times 1,000 mirrors, which grows with the square of the fleet. So the replica computes the
mirror's position and sends only the few dozen peers that it will meet.

That opened a hole, found by reading the code. An introduction may come from another mirror, and the
first version took its list of replicas from it. A lying introducer could name itself a replica and
confirm stale commit points. Commit points now come only from replicas in the mirror's own verified
directory.

## One slow gateway holds up the fleet

We had guessed that a mirror's time is flat in the fleet's size. It is not: the median was 7.6 to 8.8 s
with 10 machines, 9.8 to 11.6 with 92, and 12.0 to 13.0 with 152. The logs said why. With 152, the median
mirror had its last piece at 10.2 s and the slowest at 10.5 s, so all were waiting for the same pieces:
apparently the share of a gateway on a slow host. The other gateways widen their shares only when
nothing arrives for 700 ms, and that one's trickle kept them from it.

Commit ea333ad also widens a share while the neighbours have little to give. Three storms of each on 152
machines, eight minutes apart and not alternated:

| | median | p99 | slowest | snapshots sent |
| --- | --- | --- | --- | --- |
| as it is | 13.0, 12.0, 12.0 s | 15.9, 15.7, 18.7 s | 15.9, 16.0, 20.5 s | 0.28 to 0.34 |
| covering for a slow gateway | 10.2, 10.1, 10.4 s | 15.5, 14.8, 13.9 s | 17.1, 16.6, 15.9 s | 0.34 to 0.54 |

It helps the median by 2 s and the slowest little, since that one is bound by its own core. It is in the
product as 56042a8, and held up under churn and from old snapshots on 500 machines.

It needed a second change. The replicas' budget counted pieces before compression, so it ran out at
under half a snapshot's worth of bytes, and covering spends more. With two followers to seed 14 mirrors,
one storm sent 0.48 snapshots and even its fastest mirror took 9.6 s, against 7 to 8 in the others.
Since a1eb647 the budget counts bytes as sent. A review then found that this let a mirror ask for a piece
of zeros for ever at no cost, so a piece counts as at least an eighth of its plain size. A second review
found that a mirror could ask and hang up, again and again, and leave a debt that the others waited out. A
piece that is given up before its turn is now given back. It has still been packed, about 1.5 ms for each connection.

In the two storms whose logs we read closely, a gateway was the *first* to have every piece, over 2 s before
the median. We infer that it had fetched all the other shares while its own had yet to leave it. With 60 processes on 16 cores, the
last piece of a share left its gateway at about 0.6 of that gateway's own fetch. With 32 gateways in
place of 8, the median was no better (11.7 and 11.3 s, against 11.4 with 8 that cover; one storm each,
all with memory that the host still backed), and the replicas sent a third more. We kept 8.

A queueing model of the real picker, with a cost for each piece sent and received, showed no waiting at all
for 152 to 1,000 mirrors, with or without covering. So it lacks whatever slows a gateway's sending, and we
threw it away. Our guess is that checking pieces on the one async thread delays the answers to requests.
Moving that work off the thread would make slow machines send more, and they decide the p99, so we
left it.

## At 500 and 988 machines

[The figures](../measurements/earlier-figures-storm.md) are flat from 100 mirrors on. Three things that we feared did
not happen.

- **Slow first packets.** Every mirror of 988 had chosen its snapshot within 0.3 s, and all chose the same.
  So the rules for [slow paths](../measurements/mirror-slow-paths.md) have still met only a simulated network.
- **Handshakes on the replicas.** With 500 mirrors, a follower's async threads went from about a quarter of
  a core to three quarters for one second. An introduction costs about half a millisecond, and d163830
  had moved most of that to a thread of low priority. We did not measure that change alone. It also brought a
  bug, which a review found: jobs outlived callers that hung up, and one mirror could grow a replica by
  116 MB and hold up other mirrors for 14 s. Since 2bf0b9d only four are queued at once.
- **Slow machines that never catch up.** The longest that a mirror took from its last piece to being
  current was 6 s.

One storm raised the payments' p99 from 63 to 234 ms. It was the first on 400 freshly booted machines,
which spent 5.1 s each in the kernel against 3 s later, so crowded hosts are the suspect. But the first
storm on the next 488 showed no such rise, and we had no profile of that one storm.

The comparison of swarm and tree was made on 40 machines only. [Memory](../measurements/mirror-memory.md) has the
remaining attempts at the aim of 1.5 times size ÷ bandwidth.
