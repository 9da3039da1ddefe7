# Holds: open ones are state, and endings are found like ids

## The problem

A payee's bank could not accept or refuse a payment, a trade could settle one leg, and a return that was sent twice paid twice.
Holds must end once, at 30,000 a second, without making plain payments or a reopen slower.

## The choices

| question | chosen | passed over |
| --- | --- | --- |
| Where is what an account holds? | Derived from the open holds, which lie in 64 piles by seqno. | Two more columns for each account: 1.6 GB for 100 million, nearly all zero. |
| How is an ending found? | Under the id's key with one bit flipped, in the runs of ids. So is a settled return. | Keeping ended holds in the state, which would grow for ever. |
| Who checks a return? | The leader, from the original that the look-up reads. The audit finds a second one. | Followers too: each would need a disk read on its write path. |
| What does a late decision do? | It writes the expiry. | Only answering `expired`: a leader with an earlier clock could still confirm. |
| Which holds wait after an accepted loss? | [All of a decider who has not acknowledged it](holds-after-a-loss.md). | Only those that were open where the ledger was cut. That missed a lost hold that is sent again. |

## A backlog of expiries

At first every request waited until all the expiries were written. With 200,000, on 7 replicas and 5 keepers that shared a disk, the first payment came after
3.0 to 5.3 s (six runs), against 0.9 to 2.3 s for an idle service. The leaves are about 65 MB for each node.

Now a request waits only if an open hold could get it rejected, and the backlog goes one block at a time. The first payment came after 1.6 to 3.2 s
(three runs), against 0.9 to 1.8 s after as many plain payments. The rest was not profiled. One suspect is that a restore executes blocks with holds on one thread.

Letting an overdue hold reserve nothing would need no wait at all. But a loss can bring such a hold back, after its funds were spent.

## Feeds are the bottleneck

At 30,000 a second, the p99 until a hold was acknowledged was 100 to 200 ms, and until its payee saw it 360 to 730 ms. Threads of low priority, which serve feeds and make the index,
took 42% of a lone replica's processor time. Each of 14 feeds makes every leaf, to keep one in seven.

A feed also waits while a segment is sealed. The commit "Keep feeds going while a segment is sealed" lets it read past the cut, and was taken back. At 2,000 a second on a
loaded machine, the feed's p99 was 90, 212 and 132 ms with it, and 3,490, 107 and 106 without. The figures for 200 accounts and for the reopen were taken with it.

[The pace of feeds](pace-of-feeds.md) found why that gained nothing, and has figures from a quiet host.

## What went wrong

The new fields made a payment in memory nearly twice as large, and `pay` no longer read 1.6 million rows in 1 GB. The name of a returned payment is now boxed.
