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
