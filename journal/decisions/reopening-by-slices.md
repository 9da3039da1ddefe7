# The restore's side of the slices

## The problem

The [slices](../../docs/formats/slices.md) cut a reopening from the oldest snapshot to about 500 MB. For 10 million accounts one restore took 1.2 to 1.6 s of processor
time here, so on 4 cores the network should have been the limit, at about 1 s. Seven replicas on separate machines took 8.8 s.

Times from this machine are given only where they mean something: its load was 60 to 160 throughout.

## What runs at once

An old snapshot without a sidecar needs a long descent before it may be used. The first candidate nearly always passes, so its pieces and the slices that it
will need are read meanwhile, on the word of its name and outline. If it fails, what was fetched serves the next.

## Sharing the archive

One replica alone took 3.5 s cold, and seven took 9 to 10 s, bound by the one store machine that held half the terms.

| option | why or why not |
| --- | --- |
| A coordinator deals out the extents | Needs a new step in the recovery, and covers neither pieces nor summaries. Not built. |
| A hash of the file's name picks a relay, under the source's interface | Chosen. The restore is unchanged, and any failure means reading the archive directly. |

With relays the whole recovery went from 10.0 s to 6.4 to 7.4 s. That run also had S3 reads without temporary buffers and no clone of the slices, so it is not the relays' gain alone.
A reply is copied five times on its way. Chunks of 256 KiB, 16 at a time, keep those copies in memory that is used again.

## Memory is time

Half of a replica's busy time was then the kernel clearing new pages, at about 6 ms a megabyte on those virtual machines. The state needs about 0.8 GB.

| change | peak memory of a replica |
| --- | --- |
| relays, with 96 reading threads that also decode | 1.4 to 2.0 GB (three replicas on 4 cores) |
| 64 threads that only wait; decoding in the pool, and relaying on the runtime | 1.15 to 1.4 GB (the same) |
| the same, with seven replicas on 4 cores | 1.1 to 1.2 GB |
| no huge pages | 0.96 to 0.98 GB |
| the allocator never gives memory back | 0.95 GB, and 5% fewer page faults. Not kept: it needs unsafe code. |

Each thread that allocates gets its own pages for each size, and a huge page makes 2 MiB of each real. Huge pages had been turned on for restores on purpose, when a restore had few threads.
After these two changes the recovery took 3.6 to 4.7 s.

## Not writing before the opening

An imported snapshot was read twice and synced before the first payment: 949 MB of reads against 470. With an archive, no data rests on that copy, so it is skipped. A snapshot
from a peer is still copied, since that peer may be the only one to have it.

## The last resort

A sidecar must not decide whether a recovery succeeds. With one, an old snapshot verifies across a gap and lends its terms. Without it the gap hides the chain, and the slices alone are
not enough, because the terms may lie in the gap too. So the unverified snapshot lends them as bytes, and the newest digest judges the result.

## What is left is processor time

On separate machines the restore took 1.75 to 2.3 s, and 0.85 s from a local disk. We looked for serial round trips, with SeaweedFS behind a proxy that adds 12 ms to each
request. There are few: the slices are asked for 0.13 s after the start, and the snapshot's chain is proved meanwhile. But a replica used 4.2 to 6.2 s of processor time up to the opening,
which on 4 cores is 1 to 1.5 s before any tunnel takes its part. A third was the kernel giving out pages, 19% unpacking and hashing terms, and 11% the index by id.

| change | result |
| --- | --- |
| Lay terms out by squares of eight by eight bytes, not byte by byte | That loop had 6.3% of the samples. Written with `array::map` it still had 4.1%, so it now works in place; that was not profiled again. |
| Encode the first snapshot's pieces as they are written | With both: peak memory at the opening went from 0.92–1.26 GB to 0.88–0.91, and 3.9 s of processor time, in one run on a busy machine. |
| Both, on a quiet machine with three replicas | The restore went from 0.74–0.76 s to 0.65–0.71, page faults from 335,000 to 230,000, and the peak from 1.3 GB to 0.88. |
| Build the index while slices arrive | Not built. It hides at most 0.3 s, only if cores are idle then, and small batches cost more than one large one. |
| Ask for the manifest while the tail is hashed | Not built: 0.05 s. |
| Hedge slow reads | Not built. A stored chunk lies on one server, whichever gateway is asked. |

So the restore itself will not reach 1.2 s on those machines by reading better. It has to begin earlier, or touch fewer pages.
