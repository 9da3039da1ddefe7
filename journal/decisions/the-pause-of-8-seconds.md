# Why payments stopped for 8 s after a reopening

**Problem.** In three of eight recoveries onto empty machines [at 100 million accounts](../measurements/target-at-100-million.md), every payment stopped for 8.0 s, some seconds after the opening. Two keepers were down in each.

**The cause** is in a keeper's judging, and needs no recovery. Every eighth seal merges eight runs of ids, and deletes them. A look-up that began just before still has leads into those runs.
Its disk fails it, so it asked the archive and the other keepers for the file. A dark keeper never answers, and the look-up was given up after 8 s. With two keepers down every payment needs the other three.
A reopening only makes it likely: its backlog fills a segment every 2 s, and a full block's look-up reads hundreds of buckets.

We found it by running with `KEDGE_LOG=info,kedge_ids=debug`. The whole pause left one line, on a keeper: "the search took too long". That search began just as the keeper merged list 3,264.

| guess | what became of it |
| --- | --- |
| The sealer waits for [the first snapshot](first-snapshot-apart.md) | Wrong. The pause came again. |
| The leader stops asking keepers after 500 ms, and its own searches of a busy archive take 8 s | A real fault, which a test shows, but not this one. It fitted the 8 s and the idle keepers, and the old logs had nothing to tell against it. It was mended first, and the pause came again in the second run. |
| A keeper's look-up outlives a run | Right. |

| option | why or why not |
| --- | --- |
| **If a lead's run has left the shelf, screen the ids again** | Chosen. A run leaves the shelf before its files go, so the test is exact, and the merged run is on this disk. |
| Delete a run only once no look-up holds it | One hung read would then keep 6 GB on the disk. |
| Give a dark keeper less time | Every merge would still cost that time. |

A keeper whose own copy of a run is damaged still reads the others in turn, and can wait 8 s for a dark one.

**The other fault's mend** (`ids/src/race.rs`). The keepers are now asked for as long as the node searches by itself. A transaction that a keeper names no longer waits behind those searches.
A search that cannot succeed, since an id's only leads are filters that have not come, reads nothing. No run on separate machines showed a gain from these.
