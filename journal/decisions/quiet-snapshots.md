# Snapshots that the log does not notice

## The problem

Ten minutes at 30,000 payments a second on 10 million accounts had a p99.9 of 88 ms, made by a few
seconds at 50 to 140 ms. At peak, the service stood still for a second now and then. Seven replicas
cut at the same seqno, so whatever a cut does, they all do at once, and on one machine to one disk.

Reading the code and a profile found four things.

| what | when | for each replica |
| --- | --- | --- |
| a new base | every 65th cut | 611 files of balances (80 MB), synced 32 at a time; about 1,200 files and 450 MB if it is the first since the accounts were opened |
| removing the old base | some cuts later | as many files in one loop, each a discard on a disk mounted that way |
| the scrub | after every cut | the segment just sealed (60 MB) read back and hashed again, at normal priority |
| hashing the tree again | every block | the sealer rebuilt from the leaves the inner nodes that the executor had just made |

The last two were not suspected. In a profile at peak on 200 accounts, SHA-256 outside the executor
was 12% of all samples on the threads that run the scrub (which the load's own hashing shares), and 4%
on the sealer's.

## Options for the base

Only the last was built.

- **Stagger the replicas.** Each burst would still be as large, and on separate machines it gains
  nothing.
- **A rolling base**, with a 64th of the chunks rewritten at each cut. It needs no copy of the balances,
  but every cut would sync ten more files on all replicas together, every restart would read 64 deltas,
  and a base would no longer be a state, which changes the format.
- **One wide delta in place of a base.** One file and no new format, but after a few cycles it holds
  every account, and a restart would decode twice as many balances.
- **A thread of its own.** It would race with the removal of pieces, since files are named by content
  and an unneeded one can become needed again. It would also need a clock to pace it.
- **Trickle it between cuts** (`6b27d58`, kept). The balances are copied at one cut and written over the
  next segments, while snapshots go on stacking deltas on the old base. Transactions set the pace, so it
  is one file at a time at 30,000 a second, batches at peak, and deterministic in the simulation. Old
  pieces are removed in the same way. The format is unchanged.

It costs a copy of the balances for some segments (80 MB), and a new base already has 8 deltas when it
is first used. It is begun that much earlier, so the most that a restart applies stays at 64.

## The ordinary cut

The scrub now leaves a segment that this replica has just sealed for its next daily round (`feb3720`).
The read came from the page cache, so it never showed what was on the disk. It did vouch for the
segment's index, without which a bank's pages cannot skip stripes; the sealer now does that. Copies to
the archive are still checked whole.

Blocks are hashed by the index's tiles, and the sealer takes those hashes (`6b4a795`). The sealer also
wakes every 20 ms, or when a reader waits, rather than for each block.

A cut still makes ten syncs, one after another: three to seal, two for the reach, two for the delta, and
three to publish and thin. The delta is written twice, in the segment and as a piece: 1.4 MB under Zipf.
They were left alone. The log makes as many syncs in a few hundredths of a second, and each one orders
something that a crash test depends on.

## What it gave

| `examples/snapshot_cost.rs`, Zipf | before, worst of three | after, one run, not alternated |
| --- | --- | --- |
| time at the cut, worst | 839 ms | 49 ms |
| most written for one segment | 80 MB | 11.5 MB |
| mean written for a segment | 2.0 MB | 2.0 MB |

Peak was timed alternately, 10 s a run, on a machine with slow processors and a contended host. The later
commit also has a follower hash a block while it settles it, and forks blocks from 96 KiB rather than from
2,048 leaves. These runs show no more than a likely gain.

| payments a second | `ae597ab` | `6b4a795` |
| --- | --- | --- |
| 10 million accounts, 114 bytes | 390,000, 398,000 | 369,000, 519,000 |
| 200 accounts, 299 bytes | 265,000 | 292,000 |

On the faster machine, with the write path's other changes (`40cd5c6`), the longest time with no
acknowledgement at peak on 10 million accounts was 69 to 189 ms, where it had been about a second.

Reopening seven replicas on a 2 GB history, alternately, three times each:

| seconds to the first payment | `ae597ab` | `40cd5c6` |
| --- | --- | --- |
| from the oldest snapshot | 0.52, 0.51, 0.55 | 0.51, 0.46, 0.59 |
| from the newest | 0.41, 0.39, 0.41 | 0.27, 0.31, 0.46 |

Why 300-byte payments are a third slower on 10 million accounts than on 200 was not found. The disk is
the suspect: those runs also write the accounts and a 450 MB base seven times, and this disk gave 2.5 to
3.0 GB/s for 6 GB but 1.8 for 26 GB.

## Wrong guesses

- **Every base is 450 MB.** Only the first is. What hurt in the others was the number of files.
- **Benchmarks on two machines of the same size compare.** One had older processors, and gave
  390,000 payments a second where another had given the same write path 1,100,000. Only alternate runs compare.
- **TigerBeetle's benchmark is lean by default.** It keeps each account's balance history unless told
  `--no-history`. Kedge keeps none, so the comparison now turns it off.
