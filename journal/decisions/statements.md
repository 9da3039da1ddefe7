# Statements that a false index cannot change

## The problem

One account's statement meant paging 178,601 rows to find 8,907, and there was no past balance. An index is the
obvious cure, but files are not trusted. A false entry is caught by reading the leaf. A *missing* one is the hard
case: that a dormant account did nothing in 50,000 segments cannot be shown by reading a few of them.

## Options, weighed on paper

| option | verdict |
| --- | --- |
| ask each segment's proved delta | Needs no index, but costs a read for every segment, and deltas know nothing of rejected payments. |
| put an index under the ledger's root | Every replica must then seal the same index for ever, and format 1 has none. |
| check an index once after each start, as the banks' stripes are | That reads the whole ledger at each start. |
| **make it from verified leaves, and authenticate it under the node's own key** | Chosen. Replicas are trusted and files are not, and a keyed code is exactly that. |

The service key would have been at hand, but it changes at each recovery, which is when banks reconcile. The node's
key does not; but then an accepted loss reuses seqnos under sound old files, so the code also covers the identity
that wrote them.

With amounts in the index a past balance would need no leaves. It would then need keys that never collide, at about
15 bytes an entry instead of 3. So the index only says where, and the balance comes from one proved delta.

## What the measurements changed

- A busy account is in every tile, so its past balance verifies half a segment of 60 MB. On 2 GB and a busy machine
  that took 46 ms at the median and 136 at worst; on three threads, 27 and 59.
- The first worker indexed all history after any start. Under a disk budget that has seven replicas fetch the whole
  archive, so history that is not on the disk now waits for a reader.

## Open

The worker follows every commit and, after the 10 million accounts of the benchmark open, has 76 runs to make. Payments
measured just then were slower than those of 0.1.0 (`docs/performance/payments.md`), and the peak too. The worker is a
suspect, and a build without it has not been measured.
