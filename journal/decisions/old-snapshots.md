# Making a snapshot's age hardly matter

## The problem

The chain to an old snapshot verifies in milliseconds. The time goes to the ledger after it: executing
200 GB took seven replicas over nine minutes. Each sealed segment carries a delta, so the question was
how to prove thousands of them under the anchor without reading a transaction.

## Proving

| option | why or why not |
| --- | --- |
| A receipt and a sidecar for each delta | Thousands of signatures and chains, all outdated by every recovery. Not built. |
| Walk forward from the snapshot, and compare with the anchor's root at the end | Applies deltas before they are proved, and a mismatch does not say which segment is at fault. Not built. |
| Walk backward from the anchor's signature on the tail, by summaries | Chosen. One signature, one 8 KiB read a segment, and a false file is named at once. |

The backward walk looks sequential, since each summary names the one before. But a file's name already
has its last seqno, so all likely summaries are read at once and only the hashing is in order. On S3,
seven replicas each proved 3,353 segments in 2.4 s.

The same summaries give every inclusion proof that a sidecar needs. So `kedge sidecars`, collection in
a recovery and the proof of deltas are one piece of code, and 3,033 sidecars take about half a second.

## A bad delta

A reader that fell back from a bad delta to the segment's body would hold 60 MB in a slot meant for
1 MB, and with every delta bad, 32 readers would hold 2 GB. So deltas are fetched first, and the bodies
that a batch turns out to need get a window of their own. With all deltas damaged, a restore costs
what a full replay does and no more memory.

## Merged deltas: not built

Merging a hundred deltas at a time would cut the bytes about threefold. On 200 GB, deltas were 3.3 GB
and took 9.6 s of a 13.5 s recovery, against a target of 30 s; on one machine 40 GB needs 0.9 GB and
under a second. A merged delta is also no better than the snapshots that nodes already keep, one for
each doubling of age: whoever has lost all of those has lost these too. It would be a new stored format
and a new background job for a case that already fits.

Raising the deltas' window on S3 from 32 readers and 128 MiB to 64 and 512 MiB gave 13.5 s against
14.1 s, one run each, which is within the spread. The next gain there would be for the replicas to divide
the deltas among themselves instead of each reading all of them.

## Wrong guesses

- That bytes would be the limit on one machine. Seven replicas share a page cache, and their 1.4 s of
  restore is processor time: decoding deltas, hashing the state and building the index seven times.
- That a small read costs little memory. `kedge sidecars` peaked at 156 MB while holding almost nothing:
  with transparent huge pages, each of 80 threads' heaps starts at megabytes. Without huge pages and with
  fewer threads it peaks at 42 MB.
