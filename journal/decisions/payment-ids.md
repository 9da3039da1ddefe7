# Payment ids: a check before execution, and runs that the ledger vouches for

## The problem

A bank's workers keep no state and get each message at least once. Channels need one writer that remembers its
number, so such a hub paid 178 of 3,000 payments twice. Payments need names that are unique for ever: 10 billion of
them, mostly random, at 30,000 a second, without a reopen that grows with them.

## Where ids live

| option | verdict |
| --- | --- |
| in the state | 160 GB as 16-byte digests, in every snapshot and every restore |
| only UUIDv7s, within a window | a UETR is random, and banks already have those |
| the index of statements | its keys have 32 bits, it lags, and it falls back on a scan |
| **outside the state, checked by the leader** | chosen. Followers cannot check uniqueness, so the audit does |

## The choices within that

| question | chosen | passed over |
| --- | --- | --- |
| Who sees uncommitted ids? | The executor that made them, in two generations. A rollback or another leader's block clears it, and a request whose look-up ends too early looks again. | A table that every replica keeps and unwinds. It costs each follower a hash and a cache miss for each payment on the write path. |
| How long is a fingerprint? | 64 bits. At 10 billion ids and 30,000 a second, a false match comes every 17 hours, and costs one read. | 48 bits save 2 bytes, but give one a second, each perhaps a read from the archive. |
| How is an old list believed? | Each begins with the hash and the place of the one before: one read each. | Through its own evidence: a descent of the tree, a summary and a manifest for each. |
| How is another node's run believed? | The leader records its root in a leaf, and manifests carry those. | A signature by the service key means nothing once that key is retired. The sealer cannot compute the root, because after a cold reopen it has no runs. |
| Where do filters lie? | On the heap, hashed as they are loaded. | Mapped files. A page that rots, or is overwritten, after its check would say "new". |
| Which filter? | Blocked Bloom, 14 bits: one cache line, and by calculation 0.2% false. Ten billion ids make about 26 runs, so about 5% of new ids read a bucket. | 10 bits: about 1% for each run, so a quarter of new ids. A binary fuse filter is smaller, but takes three cache lines. Neither was built. |
| How many to a merge? | 8, up to 4,096 lists. Each id is written five times. | No top level: a merge would double the disk's use for hours. |
| A channel's request of nothing but repeats? | One small leaf takes its turn. | No leaf: the bank gets a 200, goes on to the next number, and is refused. |
| By what time are ids forgotten? | The sum of the steps between lists, each an hour at most. | The ledger's time: one leap of the clocks would forget them all. |

## Measured

`cargo run --example look_ups -- 585` made 117 million random ids, in one run of each of four levels. It was a development build,
on a 32-core machine with a load above 100, and the files were in the page cache. It ran once, so the times are rough.

| | |
| --- | --- |
| disk, in runs | 11.80 bytes an id |
| memory | 1.80 bytes an id |
| making and merging the runs, on one thread | 593 ns an id |
| loading every filter after a restart | 206 ms |
| looking up an unused id, with the hash of its fingerprint | 874 ns |
| finding a used id's seqno | 16 µs |

A segment's list takes 10 bytes more, so a node that keeps every segment spends 22 bytes of disk on an id, and one under a budget 12.
Payments against a billion ids have not been timed.

## What went wrong

- A restarted node read the last minute's lists before its own filters, from the archive if need be. With one object of the archive
  hanging, it took no random id. It now reads such lists only from its own disk if the run is there.
- The first draft made one part of every list. A segment of over two million ids needs more.

## Still slow

Making runs again from the lists reads them one after another, since each names the one before. That happens only if no node and no
archive has the runs.
