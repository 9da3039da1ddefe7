# A block that killed a keeper did so at every start

**Found by** a model, testing signed orders.

A keeper syncs a block beside its verdict, and judged all of its log again at each start. So one block that aborted the judge kept every keeper down for good.

**Fix.** [Entries beyond the pledge](../decisions/entries-beyond-the-pledge.md) can stop only one start.

**Cost.** A new note, `keeper-judging`, with two syncs at a start that finds such entries.

**Tests.** `field/keepers/test_pledges.py`.
