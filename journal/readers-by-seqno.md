# Two faults of readers that stay open

Both were found by models, testing the reads. Neither loses a payment or hides one.

**A reader that stores a seqno gets `history_lost` although it lost nothing.** No node can mend this. A reader that stopped at
seqno N in the lost history and one that stopped at N in the new send the same request, and the first must be refused. A running
client tells them apart by the cursor of its own last page. Keeping those cursors in the client's folder would carry that across a
restart, at the price of a write for every page. It was not built: the folder does not know whose seqno it is handed, so where
two machines share a reader's books it could turn a needless refusal into a missed loss. A stored cursor has neither fault.

**Many large pages at once grow a replica by 350 to 490 MiB.** A page of the longest references reserves 10 MiB, and
grows the process by 13 to 17. Turning huge pages off left 385 MiB. Two fixes were weighed, and neither was tried. Reserving more would
refuse the feeds of 14 banks, which read together and ask for full pages. A queue for the whole node would let a few reads that wait for the archive
hold up all others. Encoding a page without first decoding all of it would save some.

**Tests,** both expected to fail: `field/test_readers.py`, `field/test_page_memory.py`.
