# Old history after a reopen, and payments before reads

All runs are on one quiet 32-core machine with 7 replicas, alternately with release 0.2.0, unless they say otherwise.
The changes were measured together, so no gain below belongs to one of them alone.

## A past balance with no index

0.2.0 scanned from `as_of` towards the ledger's end, to learn that the limit never changed, and gave up after 3 s.

| option | verdict |
| --- | --- |
| Copy an index from the old machines | They are gone, and its codes are under their keys. |
| Go forward through deltas | Unbounded for a dormant account, and says nothing of limits. |
| **Go back to the last slice of the account's chunk** | Chosen: one rotation at most (23 to 32 segments at 10 million accounts), then half a segment. |

A manifest's places carry only 8 bytes of a hash, which a restore can bear because it checks the whole digest at the end.
One account has no such check, so each delta and the slice are held against their own evidence. It took 0.03 to 0.08 s
from a directory, and 0.54 s from S3 on separate machines with 204 GB.

A statement of the busiest account for 5 s of that ledger took 17.9 s there. By reading, each of its pages turned both
times into seqnos afresh, at some twenty reads each. The times that a search meets are now remembered. That has not been
measured on S3 since, and the two searches that remain still bisect inside a segment.

## Verifying once, not seven times

A peer's word had been refused, because it may be older than the damage. What a peer verifies *while this replica watches*
is not. The growth of the set `archived` would have needed no new call, but it also grows by hearsay from an old member. So
replicas ask for each other's own checks, and count only the difference between two answers. They also begin at different
places and no longer rest. 40 million transactions took 4.1 s; 0.2.0 had done 24 to 28 million after 40 s. From S3 on
separate machines it was about 500,000 a second against 50,000, where a divided replay does 2.4 million. The likely limit
there is the two segments that each replica has in flight, a number chosen to leave the archive to statements.

## One budget

| option | verdict |
| --- | --- |
| A low priority alone | A thread keeps its core for milliseconds, and 28 readers have them all. |
| A small pool of threads | Two reads that hang on the archive would stop every feed. |
| **Charge processor time, and pause the thread** | Chosen. Waiting costs nothing, and threads that a reader starts inherit it with their priority. |

With 28 readers and 5,000 feeds the p99 was 15.3, 14.6 and 13.6 ms, after a quiet 17.4, 8.5 and 7.9. For 0.2.0 it was 31.5,
144.4 and 25.9, after 119.3, 12.8 and 8.6; the first run of each had a busy host. That is 1.7 times, against a goal of 1.5.
The stretch includes the 5,000 first queries, and the readers share the machine. A budget of one core was not tried.

A refill checks each block's signature, so I expected two cores to hold it near 270 MB/s, and exempted a follower that a
majority can do without. It still ran at 155 to 257 MB/s against 97 to 178, counting the restart, on under 2 GB and one
disk shared by all seven. So that run shows little, and the disk's and link's share is unmeasured.

## The index

After each run the worker jumped to the newest, and later read and hashed what it had skipped. It now takes the sealer's
segments from memory, with XXH3 for BLAKE3 and one sort fewer, and indexes references too. With 300-byte payments the
busiest follower took 3.1 to 3.9 µs each at 596,000 to 747,000 a second. 0.2.0 took 4.0 to 4.9 at 341,000 to 369,000, but
that is no fair comparison: its leader was probably still serving the feeds of the stretch before, on up to 19 cores.
