# Serving old history from files that nobody vouches for

## The problem

Any replica serves any transaction, with a proof, from segments that may lie in an archive that
lies. At 3 TB there are about 50,000 segments, so a read cannot afford anything that grows with them.

## Tying a segment to the root

| option | cost | verdict |
| --- | --- | --- |
| Walk summaries back from the tip, as a restore does | one read for each later segment | Not built: linear in the ledger. |
| Keep every segment's frontier in memory | about 50,000 reads before the first old answer | Not built: it would follow every recovery. |
| Gather the proof's nodes unverified, and check the result | about log n reads | Not built: when the check fails, nothing says which copy lied. |
| Descend from the trusted frontier | about log n reads, each verified alone | Chosen. |

The descent works because a frontier's leading nodes are the frontier of a shorter tree, which the
segment at that point must reproduce. From 348 to 3,275 segments, the bytes read for a receipt went
from 128 kB to 158 kB (`docs/performance/history.md`).

## An index can lie by omission

The plan was for a bank's page to skip stripes on the index's word, and to verify what it did read.
That proves each payment shown, but a forged index with a right checksum hides payments, which is a
wrong answer. Putting the index's hash in the evidence would have made a hint part of the signed
format. Instead the scrub checks the index against the leaves and remembers its hash, and only such
an index is used to skip. On the test ledger a rare bank's pages read 5.1 MB before the scrub and
1.4 MB after. The price is slower pages for a rare bank until the first scrub has passed.

## What I got wrong

- **"Fetch only what the archive lacks."** The black-box checker emptied each of seven replicas in
  turn, a minority at a time, then damaged one archive file, and lost acknowledged payments for good.
  No budget was set, so no replica had ever *dropped* anything; they had just never fetched it again.
  Now only a disk budget lets a replica lean on the archive.
- **One retry timer for each segment.** With the archive down, the segment whose upload kept failing
  was never scrubbed (41 of 42 in the test). The archive's failures now have a timer of their own.
- **Waiting for the custodian to stop.** With SeaweedFS frozen under a real cluster, `cluster down`
  took 20 s. A fence went through the same wait, so a hung upload could have held up a recovery for
  five minutes. Now a step is abandoned and only its disk write is awaited: `down` takes 0.1 s.

## The archive

- A directory is written through the product's own `Disk`, not `object_store`'s local backend, whose
  fsync is off by default. One atomic write then serves both, and the tests can cut its power.
- `object_store` asks a cloud's metadata address when it has no keys. Keys are now required, and
  their absence is an error that names the variable.
- Its retries stay on one endpoint, and its timeout covers a whole transfer. Ours move to the next
  gateway and time only silence, so a slow server is not mistaken for a dead one.
- A listing first had five tries of 60 s, and every start makes two. It now gives up after two
  silences of 10 s, and then all requests fail at once for 30 s. Under the frozen server, `cluster up`
  took 20.4 s, the slowest of 30 payment requests took 0.04 s, and the first read that needed the
  archive got its 503 after 51 s.
