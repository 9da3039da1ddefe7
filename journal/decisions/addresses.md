# Finding a node that has moved

## The problem

In 0.1.0 a node's `[[peers]]` overrode the ledger's addresses, so that a whole service could be moved by editing files. That made the opposite case impossible: a replica that got a new URL in the ledger was never found by the others. And a mirror knew only its configured replicas after a recovery, so it was stranded once they had been replaced (`field/membership/test_moves.py`).

## Options

| rule | fails when |
| --- | --- |
| the configuration wins | one replica moves |
| the ledger wins | all move, since nothing can then commit the new addresses |
| whichever changed last wins | never shown to be knowable: a file's time says nothing after a restore |
| try all, by key (chosen) | |

Every connection already proves the peer's key, so an address needs no trust and none has to win. The address that last worked is tried first, and the next starts beside it after 250 ms. The rule is one wrapper around the network, which replaced a lookup at each of five places that dial.

A mirror writes down the replicas that it last knew, and a few neighbours.

## What failed

Asking the noted neighbours in a mirror's first round broke the test in which no replica runs. Each neighbour was itself starting, and kept the caller waiting for 6 s, so the one mirror with a snapshot on its disk did not begin to serve it within 30 s. They are now asked only after a mirror has tried its own disk.
