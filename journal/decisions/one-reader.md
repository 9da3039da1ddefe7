# One reader of sealed segments

## The problem

A sealed segment was found in four places and proved in three, and each began by listing every source. On 13,017 tiny segments a restore
from the oldest snapshot read 54 MB and held 139 MB, both in proportion. The three provers also differed in which faults led to the next copy.

## Finding a name

A name begins with the segment's first seqno, and the segment after it knows only its last.

| option | why or why not |
| --- | --- |
| Search a listing by `start-after` | Kept for format 1. A local folder has no order, so each page passes over all names: about 0.5 to 1 s for a million. |
| Pointers to the segments 1, 2, 4, … before | Finds any name in log n reads. But a proof needs log n other segments, each with a search of its own. Not built. |
| Pointers to the segments in which the frontier's nodes end | Chosen. They lie at doubling distances too, and are the very segments that the proof reads, so one descent both finds and proves. They follow from the previous head alone. |

From 13,016 to 960,233 segments, a sidecar went from 109 to 179 kB of reads, in 25 MB of memory.

A file's length used to come from the listing. A read of the file's end gives it with the summary, so pointers need none.

## Walking forwards

Trust runs backwards and a replay forwards. Holding every summary was the old answer. Windows of a fixed number of seqnos fail when segments
shrink, since nothing says how many a window holds. So the walk splits stretches between trusted cuts, 512 at a time. That reads 17% more bytes
than the listing did (63 MB against 54), probably because a summary can leave the cache between its two uses.

## A descent through a cold store

Seven replicas on separate machines took 3.1 to 4.0 s to restore 41 MB from 70,000 segments. Behind a proxy that adds 20 ms, the descent to the
oldest snapshot was 22 reads, one after another. The seqnos that it asks for are the target rounded up to each power of two, so their names can be
guessed by short listings, all at once. That costs 27 more requests (222 against 195). Here the time did not improve (0.92 s against 0.87), since the
proxy accepted new connections slowly on a busy machine. The gain is argued from the order of the requests, and was not measured by itself.

## Bad copies

- A copy with the true transactions in other blocks passed every hash and then failed to execute, and the restore blamed the machine's memory.
  Checking each block's signature would cost every replay, and a retired key could sign the false blocks. Instead a failed segment is compared with its
  other copies, and the replay starts again only if one differs.
- A rebuild comes after every stored copy has been tried, not after each. It reads the whole segment, and a peer's summary is 8 kB.

## Wrong guesses

- That asking sources in order was enough for one that hangs. A young ledger has no snapshot, so its restart listed each dark peer in turn. Snapshots are now listed at
  once, with a limit of 1 s where another way exists.
- That a state's format could be compared with every head's. The state before genesis has none yet, and a full replay with no manifest failed on the first segment. A test that
  destroyed every derived section found it, and so did the simulation.
