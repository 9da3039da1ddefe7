# A total restart after a move stranded the mirrors

**Found by** two models, testing recoveries and the core.

**How it showed.** Every replica was replaced after the last snapshot, and all nodes restarted. A mirror that came up while the replicas were closed gave 503 for good.

**Cause.** A closed replica introduces a mirror by its snapshot's directory, and the mirror wrote those dead replicas over its notes. One that
[started alone](a-mirror-lost-its-replicas.md) did the same after 10 s without a feed.

**Fix.** A mirror notes its position only once its books have executed a block of this identity, and reached the directory that it last knew. Until then, if it is in trouble,
it also asks its noted and configured replicas for the feed, which proves itself.

**Cost.** A new mirror notes nothing until it has been fed.

**Test.** `test_a_mirror_outwaits_replicas_that_its_snapshot_lacks`, which fails without the fix.
