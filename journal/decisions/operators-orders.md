# Operators' orders, and the service's own leaves

**Problem.** Banks' orders stop an intruder from paying. He could still open an account with any credit, unfreeze one, or spoil the ledger with a leaf that only the service writes.
[Format 5](format-5.md) had a design for both on paper. Building it changed four things. [The format's page](../../docs/formats/orders.md) has the result.

## What a keeper compares

| option | result |
| --- | --- |
| Make each item from its leaf, as for payments | A change's leaves do not show what was asked: kind 8 has both fields, a resent plan leaves only an intent, and an unfreeze leaves two leaves. It needed a new byte in kind 8, three kinds of item, and a second copy of each rule about caps, freezes and force. Not built |
| **Put the request in the block, and execute it again** | One function serves the leader and every judge, which compares bytes. It doubles a change's size, and adds two leaves |

New accounts stay items, since there are 100 million of them. Their caps are checked as they are replayed.

## What `previous` names

The paper design named the hash of the last order. A model, building it, found that unsound:

1. The intruder holds back an order X about something else, and gives its hash to the author of "unfreeze A".
2. Another operator freezes A, which he books. He then books X, and then the unfreeze, whose `previous` now stands after the freeze.

The earlier model had one hash for each thing, so it did not show this. A running hash over all orders closes it: he cannot work one out before every order under it exists.
`an_author_cannot_be_given_a_previous_that_covers_an_order_yet_to_be_made` has the scene.

The precondition stays beside it, since it alone orders unsigned requests, and tells a client that it was overtaken. A flood of 256 orders within one round trip turns a change back. It cannot hold up an approved plan, or the revocation of a key that no request has listed.

## Digests

Keepers sign evidence and the hashes of runs before the leader records them, as planned, but only where operators must sign. Elsewhere an intruder has easier ways, and a snapshot need not wait for the keepers.
A cut that most keepers have forgotten gets no evidence, and the next one serves. The simulation runs the keepers' random faults with that on.

## Rules that a sound leader could trip over

A roster is signed under one directory, and may be recorded under the next. If only keepers checked it, Raft would have committed a block that they refuse, and payments would stop.
So each rule about unsigned leaves is in the executor, which refuses the leader's own request first.

## Plans from before approvals

Moving the version inside `operators_needed` would have had to be repeated by every node that follows changes without executing them. The request now also records `reopened`, which they all know.
The upgrade does not, so a plan from before a revocation under 0.4.0 stays a known issue.

## Built later

Three things were left out at first: proofs of release, a round of acceptances before a keeper signs a successor, and keepers' signatures on an opening's evidence. [Those holes were closed otherwise](witnesses-and-acceptances.md).
