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

**Many large pages at once grow a replica by 350 to 490 MiB.** A page of the longest references reserves 10 MiB, and
grows the process by 13 to 17. Turning huge pages off left 385 MiB. Two fixes were weighed, and neither was tried. Reserving more would
refuse the feeds of 14 banks, which read together and ask for full pages. A queue for the whole node would let a few reads that wait for the archive
hold up all others. Encoding a page without first decoding all of it would save some.

**Tests,** both expected to fail: `field/test_readers.py`, `field/test_page_memory.py`.
