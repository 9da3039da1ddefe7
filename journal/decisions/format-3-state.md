# The state in format 3

## Terms

A cold reopen read 492 MB, of which 370 were terms, and its processors mostly waited for new pages of memory.

| option | why or why not |
| --- | --- |
| zstd | Every replica must seal the same bytes in every release, and no general compressor promises that. |
| Columns: an alphabet for each position in the ids, and a table of currency, bank and limit | Chosen. From 37 bytes an account to about 11 for numeric IBANs. Ids of letters and digits need 6 bits a character. |
| Keep them packed in memory too | It saves 14 bytes an account more, but every payment would unpack two ids. Not built. |
| In memory, plain ids and a shared table for the rest | Chosen. From 41 bytes to 25, and one cache miss fewer where all ids are equally long. |

The digest is still that of the plain piece, so snapshots and mirrors do not change. That costs encoding each chunk once more to hash it.

On one machine the time hardly moved: 0.86 to 0.77 s in the median for 10 million accounts, and 2.1 to 2.3 s for 50 million. Unpacking
takes what the kernel no longer does. Bytes fell by 55% and 64%, and memory by 18% and 22%. On separate machines the restore
took 2.6 s in one run, against 3.2 s at best before.

We had expected about 1.5 s there. The log showed 127 MB in the first second and 52 MB in the next: accounts that open over a long history
leave their terms in hundreds of small reads, which waited behind 64 others. Now 256 are in flight. Storing terms in larger batches
would cut the requests, and was not tried.

Laying out the rows on one thread made a full replay a tenth slower (7.6 to 8.4 s) at the same processor time. With chunks opened in parallel it took 7.4.

## The lineage

613 recoveries took 1 GB a replica. Three things grew with the square: each delta and snapshot held the whole directory with its
lineage, each recovery sliced all links again, and each epoch's first snapshot had a sidecar with every later link.

Each list is now in pages of 32, and a delta holds only new items. One list for all kinds would be simpler, but format 2 had not
kept their order, and a state must not depend on its path. Only the last 32 epochs keep their first snapshot.
After 250, 500, 750 and 1,000 recoveries of three local replicas, one's data took 5.1, 10.2, 15.7 and 21.9 MB. Each 250 took 47, 68, 77 and
73 s, on a busy machine. Hashing the lineage at a cut still grows with its length.

## A lost segment

To prove anything under one node of the tree, the reader needs the segment in which that node ends. So one lost segment of 207
transactions hid 41% of a ledger.

| option | why or why not |
| --- | --- |
| Trust the signature on the segment before the gap | A retired key authenticates nothing, and a receipt still needs the lost hashes. |
| Trust its name in a later manifest | That fixes only 64 bits of the root. |
| Put the previous range in the head | The log must derive a head from the closing block alone. |
| Repeat the last three ranges in each manifest | Chosen: about 2 kB a segment. They are hints, checked by hashing. |

Segments in formats 1 and 2 have no such help.
