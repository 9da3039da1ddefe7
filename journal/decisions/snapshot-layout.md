# Snapshots: deltas on a base, not rewritten pieces

## The problem

Ten million accounts are 450 MB, and at full load a snapshot is due every 6.7 s on each of seven
replicas. The state is already cut into canonical pieces (16,384 accounts to a chunk, balances apart
from ids), so the obvious layout stores each piece under its hash and writes the ones that changed.

## Options

- **Rewrite changed pieces** (commit `0420949`). Every snapshot is an outline and its pieces. Simple,
  and loading never applies anything.
- **Stack deltas on a base** (commit `a2d82ee`, kept). A snapshot names an earlier base and the
  segments' deltas since. It is verified by the digest of the result, so the packing needs no trust.

Both were measured with `examples/snapshot_cost.rs` on a quiet 32-core machine, alternately, three
times each. The figures are the worst run's. The first layout ran for 16 snapshots, since each is
like the last; the second for 65, a whole cycle. Both end with 11 snapshots kept.

| | rewrite, Zipf | rewrite, uniform | deltas, Zipf | deltas, uniform |
| --- | --- | --- | --- | --- |
| MB written per snapshot, mean | 80.1 | 80.1 | 2.0 | 2.9 |
| ms to write one, mean | 568 | 569 | 40 | 37 |
| ms to write one, worst | 890 | 900 | 839 | 726 |
| MB on disk for 11 snapshots | 1,250 | 1,250 | 577 | 636 |
| ms to load on 4 threads, range of the runs' means | 251 to 572 | 174 to 205 | 202 to 241 | 216 to 241 |
| p99 of a log's sync meanwhile, ms | 4.2 | 4.3 | 4.0 | 4.1 |

The rewriting layout's load times rest on two loads a run and are noisy. Its uniform column is the
fair one: deltas add about 40 ms to a load.

## Why deltas

They write 28 to 40 times less. Keeping every snapshot of a 3 TB ledger (50,000 of them) would take
4 TB rewritten, more than the ledger, and about 100 GB as deltas. A log's sync is no slower beside
one layout than beside the other, but it is beside a rewrite for 8% of the time and beside deltas for
0.6%.

## Wrong guesses

- **Skew should leave most pieces untouched.** It leaves none. Zipf 0.99 over ten million accounts
  has a long tail, and 400,000 draws hit all 611 balance chunks every time: 80.1 MB, exactly as under
  uniform traffic. Chunks would have to shrink to some
  tens of accounts before most were spared, and then the outline would be the cost.
- **Rebase when the deltas outweigh the base.** That is the textbook rule, and within twice the best
  schedule for bytes written. But it allowed about 140 deltas, and every restart pays for each. On a
  busy machine, loads over 100 deltas reached 552 ms against a median of 183. The cap of 64 costs
  1.2 MB a snapshot. The weighing remains for small states, where a base is often cheaper than a delta.

## Decided without building both

- **One file a piece, not packs.** A pack would make a rebase one sync, but an 80 MB one in the way of
  the log's, and old balances would pin the ids packed beside them. Files are synced 32 at a time, so
  that they share a commit of the file system's journal.
- **Rot.** Reading 450 MB back at each snapshot would undo the gain. Each snapshot checks every
  file's length and reads 8 MiB in turn, so a flipped bit is found within 56 snapshots and mended from
  memory. Reading back goes through the page cache, so rot under a cached page stays unseen until
  that page is evicted; a restore checks every byte regardless.
