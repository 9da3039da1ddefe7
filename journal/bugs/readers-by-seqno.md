# Two faults of readers that stay open

Both were found by models, testing the reads. Neither loses a payment or hides one.

**A reader that stores a seqno gets `history_lost` although it lost nothing.** No node can mend this. A reader that stopped at
seqno N in the lost history and one that stopped at N in the new send the same request, and the first must be refused. The service cannot
know that nothing was lost, or the loss would not have needed accepting. A running client tells the two apart by the cursor of its own last page.

No restarted client can, whatever its folder keeps. Take a folder that has followed the loss, and has then read the new history up to N. Its
program is started with the seqno N + 1. Either it stored that itself; or it is a standby, and takes over the books of a machine that read the
lost history up to N. The folder, the call and the ledger are the same in both cases, and the second must be refused.

| weighed | why not |
| --- | --- |
| Pass any seqno up to the folder's checkpoint | the standby keeps payments that do not exist |
| Keep each page's cursor in the folder | the same, whenever one of its pages ended at N, as a feed's do at nearly every payment |
| Never use a seqno again | nobody knows where the lost history ended, and the tree has no gaps |
| Let the reader give more than a seqno | that is a cursor |

The refusal is the safe error: a reader that does as it says reads the same payments again, and ends with the right books.

**Many large pages at once grow a replica beyond its 256 MiB.** A page of the longest references reserves 10 MiB, and 25 are admitted together.

| tried | growth in MiB, on a busy machine |
| --- | --- |
| each page decoded whole, then encoded | 358, 383; earlier up to 490 |
| encoded one transaction at a time, and cut at 4 MiB of JSON (kept) | 240, 308, 340 |
| that, with the allocator giving freed memory back at once | 223, 256 |
| that, with no huge pages either | 209, 211 |

So the rest is memory that was freed and is not given back yet. Those settings would apply to every payment's allocations, and were not kept. Reserving more would
refuse the feeds of 14 banks, which read together and ask for full pages. A queue for the whole node would let a few reads that wait for the archive
hold up all others. The cut has a test in `field/reads/test_history_reads.py`: before it, control characters made a page of 12 MiB.

**Tests,** both expected to fail: `field/reads/test_readers.py`, `field/reads/test_page_memory.py`.
