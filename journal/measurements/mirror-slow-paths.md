# A storm on a network whose first packets are slow

## The problem

Some overlay networks set up a path between two machines at its first packet, and take seconds over
it when hundreds of machines start at once. Our rules for that had never been tested. So the tests'
network, on virtual time, got a delay for the first packet each way between two nodes, drawn evenly
from 0 to a limit.

With 100 mirrors, a small state and a limit of 4 s, a mirror needs two new paths in a row (a replica,
then its neighbours and parents), so at most 16 s. The slowest took 29 to 48 s in twelve storms.

## What was wrong

| cause | change |
| --- | --- |
| A connection was given up after 3 or 5 s, just before it would have opened, for the next node, whose path was as cold | The slow attempt goes on, and the next runs beside it. A longer time limit was the other choice, but every dead machine would then cost all of it |
| Gateways waited 1.5 s for the first replica's offer, then took another's. If a cut fell in between, the fleet fetched two snapshots | The wait grows with the time that most replicas took to answer. Replicas settle on their offer at the first introduction, which reaches them all at about the same time |
| A mirror that was introduced late refused the snapshot that its neighbours had, as too old, and never asked them again | The one before a replica's offer will do too, and an offer that was not taken is asked for again after 2 s |
| A mirror that had finished offered its newest snapshot to a late neighbour | It offers the one that it fetched, for 15 s |

| limit on a first packet | slowest, before | after |
| --- | --- | --- |
| 2 s | 6.6 to 33.6 s | 6.6 to 7.0 s |
| 4 s | 29.1 to 47.8 s | 12.8 to 15.0 s |

A third or so of these storms also lost a replica and restarted a fifth of the mirrors. The two
columns are not quite alike: "before" began within 7 s of the replicas' start, which is the weak case
below. But storms that stayed on one snapshot took 29 to 42 s there too, and 13 to 15 s after the
changes.

## Wrong guesses

- That a split fleet suffers in the swarm. Both halves had their pieces within seconds. The time went
  on the feed: a parent with the newer snapshot lacks the blocks that its child needs, and the child
  then tries one cold path after another.
- Three changes in a row left the same seeds split in the same proportions. The test's replicas had only
  just started, so one that had seen a single cut knew of no earlier snapshot to accept.

That last case is real and remains. A storm in the first snapshot interval after all replicas start,
on such a network, can split the fleet. It finished in at most 38 s.

## What the changes shook loose

The test with sources that crawl began to fail one time in three. An orphan that lost its borrowed
seat went back to its silent parent first, and waited for it again. A search now passes over a parent
that fell silent.

After that it failed 4 times in 380. A mirror had opened just before its parent's link clogged, and a
read gives up after 2 s, while a parent was left only after 3 s of silence. A parent is now left
after 1.2 s if a read is waiting, and the test passed 400 times in 400. We did not shorten the limit
for everyone, since a parent that is loading its state on one core may be late with a heartbeat. Nor
does a mirror leave a parent that is merely behind: when a root stalls, its whole subtree would move.
