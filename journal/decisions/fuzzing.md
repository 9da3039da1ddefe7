# A long run of the fuzzers

It was guided by coverage, made before format 3, and found nothing.

| target | core-minutes | inputs | peak memory |
| --- | --- | --- | --- |
| `receipt` | 15 | 22.6 million | 48 MB |
| `sidecar` | 15 | 29.4 million | 43 MB |
| `block` | 15 | 20.2 million | 43 MB |
| `delta` | 15 | 27.0 million | 41 MB |
| `piece` | 15 | 9.5 million | 42 MB |
| `message` | 15 | 21.6 million | 45 MB |
| `directory` | 110 | 110,968 | 64 MB |

The seeded run does catch planted bugs: serving a tile without comparing its hash, and reserving
memory for a sidecar's claimed count, each failed it within six inputs of its target.

## With format 3

The sample held no segment of format 3, so packed terms, pages of the lineage and the longer manifest were reached by chance or not at all. Tallies,
a recovery's search and fifteen kinds of message had no target. A second sample and four targets now cover them.

Each target then ran for 10 minutes, guided, on part of a busy core; `tally` ran three times for 5. The memory is the whole process's.

| target | inputs | peak memory |
| --- | --- | --- |
| `receipt` | 6,992,888 | 72 MB |
| `sidecar` | 11,732,343 | 59 MB |
| `lineage` | 5,608,481 | 63 MB |
| `leaf` | 11,086,317 | 61 MB |
| `block` | 6,492,174 | 66 MB |
| `delta` | 5,969,464 | 65 MB |
| `piece` | 5,807,402 | 67 MB |
| `slice` | 1,331,756 | 65 MB |
| `terms` | 499,700 | 63 MB |
| `tally` | 2,641,743 | 70 MB |
| `manifest` | 4,682,222 | 63 MB |
| `ranges` | 3,379,355 | 63 MB |
| `message` | 6,704,116 | 72 MB |
| `directory-2` | 3,012 | 129 MB |
| `directory-3` | 3,504 | 116 MB |
| `search` | 129,732 | 59 MB |
| `note` | 5,877,230 | 75 MB |
| `https` | 12,360,646 | 69 MB |
| `file` | 205,560 | 75 MB |
| `client` | 231,594 | 53 MB |

One input panicked, before those runs of `tally`: a peer's tally with an upgrade near the highest seqno overflowed an addition. A release build wraps
there instead. It is mended, and such tallies are among the seeds.

The two `directory` targets run every reader on each input, so their counts are small. Three layouts that are private to their crates are fuzzed as tuples
of the same fields: a mirror's `known`, the preface of its feed, and the archive's note of rivals.
