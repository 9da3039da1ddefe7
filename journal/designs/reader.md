# The reader of sealed segments

`kedge-reader` is the only code that finds and proves a sealed segment. It trusts a `Tree`, which is the Merkle
frontier at a cut, and nothing else: names, pointers, offsets and indexes are hints.

| call | gives | reads |
| --- | --- | --- |
| `last_segment(tree)` | the segment that ends there | 1 summary |
| `segment(tree, seqno)` | the segment that holds the seqno | about log₂ of the number of segments |
| `leaf(tree, seqno)`, `sidecar` | one transaction, with its proof | one or two descents, an index and a stripe |
| `walk(tree, after)` | every later segment, oldest first, and each gap | each summary, up to 48 at once |
| `excerpt`, `entries`, `blocks`, `file` | verified transactions | the part asked for |
| `delta`, `manifest`, `extent` | derived data that has the hash in the evidence | 1 |
| `chain(anchor, head)` | the endorsements | 2, and one for 32 links; one an epoch in format 1 |

A `Tree` comes from the anchor's signature or from the replica's own committed log. Only the first kind
yields `ProvenEvidence`, which loading a state needs.

## Proving

A summary holds its segment's start frontier and compact range. If the two hash to a trusted frontier,
the start is trusted too. That also works for the leading nodes of a trusted frontier, with the segment in
which one of those nodes ends. So each step at least halves the distance to the target.

To reach seqno 300 in a tree of 1,000, with segments of 100:

| trusted frontier's nodes end at | read the segment of | which starts at |
| --- | --- | --- |
| **512**, 768, 896, 960, 992, 1000 | 501 to 600 | 500 |
| 256, **384**, 448, 480, 496, 500 | 301 to 400 | 300 |
| 256, 288, 296, **300** | 201 to 300: found | |

The nodes met on the way make up the inclusion proof. In format 3 a manifest repeats the ranges of the three segments
before its own, so up to three lost in a row hide only their own transactions. For longer gaps, and earlier formats, each replica copies every
segment's range to `ranges/`, and from there to the archive and to backups. A walk's memory does not depend on the ledger's length.

## Finding

Names are tried in this order, each on every source:

1. The pointers in the head. In [format 2](../../docs/formats/segments.md) they name exactly the segments that a descent needs.
2. Names remembered from earlier listings, 131,072 at most.
3. One page of each source's listing, aimed by the width of the segments seen so far, and by bisection if it misses.
4. If those held only other branches' segments, the source's whole listing.

On S3 a descent guesses the names that it will need by short listings, and reads their summaries at once.

## Bad copies

Every read tries each source in order, and any fault leads to the next. `take_faults` hands the bad copies to the scrub, or to
a report's warnings.

If every copy's summary or index is damaged, the loop goes round again and rebuilds both from the head and
the entries. That reads the whole segment. A delta, a slice or a manifest cannot be rebuilt without the
state, so a [restore](restore.md#moving-forward) does without them.

Every read keeps to [a segment's bounds](../../docs/formats/segments.md#bounds). The last 512 summaries and 32 indexes are kept in memory.

## Many reads at once

`Spread` divides a large batch among the sources. After the first source's first
miss the others are probed at once, and each read goes to the least busy of those that have the file. An
object store is given eight reads for each that a peer gets.

## Limits

- A segment that is lost before its range has been copied also hides what is proved only through it.
- In format 1, two planted files that claim to start where no segment ends can hide one. The refusal names the missing cut.
- A segment whose head and summary are both damaged on every copy cannot be read.
