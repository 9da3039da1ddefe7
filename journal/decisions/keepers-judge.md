# Keepers judge before they answer

**Problem.** A keeper synced a block, answered, and executed it afterwards. It never looked an id up, and an emptied one copied any replica's log. So a false block could be released,
and [signed orders](format-5.md) would stop nothing. [The models](a-break-in.md) say which checks are needed.

## Where the verdict goes

| option | result |
| --- | --- |
| Judge, then write | Nothing unjudged is ever on a disk. But every look-up that reads a run, and later every signature, is added to each payment. Not built |
| **Judge beside the sync, and pledge after both** | The pledge was a second sync already, and now also marks what was judged. The thread that syncs writes it, so the usual payment waits for no further thread |

A false block that was never held is cut off. One that was held stays on the disk, since a fault of this program must not destroy acknowledged payments, and reports end before it.

## A keeper that cannot look ids up

The model wanted a mark that travels with each copy. Here nothing is stored or sent. A keeper seals only what it has checked, or what a majority holds, which it learns from the greetings that it sends anyway.
Every start and every copy checks all that is not sealed. So the unchecked part is always in the open segments.

Only a failed look-up makes a keeper go on without one, and slowness within the look-up's 8 s does not. Otherwise an intruder could blind keepers with load.

Nodes forget a list at different moments, since a merged run outlives its oldest lists. Refusing every id that is found would stop a sound leader. So an id may be used again once it is older than any node need remember.

## Time

A keeper waits with a block that is over ten minutes ahead of its clock. That alone would stop every payment when most replicas' clocks are wrong, since Raft has committed the block. So each answer
carries the keeper's limit, and the leader keeps to a majority's. A ledger that is ahead already may go on at the pace of real time. A fixed allowance beyond the last block would have let an intruder leap step by step.

A model, testing clocks, stopped payments in two ways. One keeper's clock was slow and another keeper died: now a keeper fetches a block that waits from one that holds it. And every clock went back
with a block under way: keepers that wait now count as not at work, so `recover_after` drops that block. Without that setting it takes a recovery by hand.

## What format 4 cannot do

- **Evidence and runs' roots** are refused only if the keeper has made its own, and that differs. It cannot wait for its own: after a restart or a merge it may never have it.
- **`reopened`, rosters and the leader's `snapshot_every`** pass as before, since a leader of 0.5.0 writes them. Only a segment's bounds are enforced.
- **A snapshot** for a keeper's own log may still come from a replica or the archive, if no keeper gives one.
- **A rival block** on the keepers that lag is not cut. [Where operators must sign, a recovery sees through it](witnesses-and-acceptances.md).

## Cost

`kedge bench payments`, with three replicas, three keepers, 100,000 accounts and random ids, for 4 s each, before and after in turn. These are development builds, on a machine whose load
was 240 to 670 on 32 cores, so they show only that nothing large went wrong. The saving of the second hashing was not measured by itself.

| | before | after |
| --- | --- | --- |
| median of 2,000 single payments a second, ms | 34.0, 36.4, 29.3 | 29.7, 32.3, 36.6 |
| peak in batches of 1,000, thousands a second | 140, 147, 128 | 133, 121, 120 |

The peak was lower in each pair, by 5 to 17%. That needs a quiet machine.

## Tests

`stories/false_leader.rs` has an intruder feed the real keepers in the simulation. Each story also runs with its check left out, and must then fail.
