# A cold restore's memory and processor time

**The problem.** All of a restore grows with the accounts: 5 to 6 s at 100 million on four cores, half of it in the kernel. The goal is half
of 0.4.0's time and 50 bytes an account. A restore now takes 0.53 of that time, and a restart 0.59. The memory goal is missed, and a replica takes more than before.

**Method.** 10 million accounts in 2.3 GB of ledger with 24 recoveries, from the oldest snapshot, on four cores. "Before" is the commit that
gave `synth` random IBANs, whose restore is 0.4.0's. Except under "A real replica", the machine had ten times as much work as cores, so trust faults and processor time more than wall time.

## The roofline, estimated

| for each account | bytes | at | ns |
| --- | --- | --- | --- |
| copy from the page cache, and the frames' checksums | 40 | 10 GB/s | 4 |
| BLAKE3 of terms, balances, slices and deltas | 70 | 5 GB/s | 14 |
| clear new memory | 60 | 10 GB/s | 6 |
| unpack, and spell the terms out to hash them | 70 | 4 GB/s | 18 |
| hash the id, and place it in the index | | | 10 |

That is 52 ns, or 0.13 s on four cores for 10 million. But the disk needs 0.21 s for the 404 MB at 1.9 GB/s, and a link of 125 MB/s needs 3.2 s.

## Each change

`kedge rehearse`, three runs of each in turn. `MIMALLOC_PURGE_DELAY` and `MIMALLOC_ALLOW_THP` stood in for the node's settings.

| | user, s | kernel, s | thousand faults | peak, MiB |
| --- | --- | --- | --- | --- |
| before | 1.31–1.46 | 1.35–1.53 | 391 | 682–688 |
| only (a), freed memory is kept for a second | 1.18–1.30 | 0.70–0.77 | 197–210 | 737–754 |
| (a) and (b), huge pages | 1.13–1.20 | 0.58–1.05 | 2–5 | 878–886 |
| only (c), fewer copies and branches | 1.06–1.14 | 1.10–1.24 | 296–298 | 675–677 |
| (a) and (c) | 1.08–1.31 | 0.71–0.85 | 196–213 | 726–772 |
| all three | 0.97–1.05 | 0.14–0.45 | 1–3 | 843–881 |

**(a)** A node used to [start itself again](../bugs/reads-of-history.md) so that the allocator gave everything back at once. Only pages of history needed that. The
cause is in the allocator's source: each thread begins its search for free memory at another place, and pages are read on short-lived threads. Now those
reads count what they free, and each 16 MiB forces a collection (`reader/src/freed.rs`). That call is the project's only unsafe code. Changing the delay while
pages are made was rejected, since the allocator's options are not safe between threads. With 28 large pages at once, in three shapes and one run of each,
a replica grew by 157 to 243 MiB with the delay alone, and a debug build by 140 to 184 with the collections.

**(b)** A restore that is about to read 64 MiB of state turns huge pages on until it ends (`restore/src/huge_pages.rs`). Their gaps cost about 130 MiB here. Mappings of the
state's own would have none, but a chunk is far below 2 MiB, and dividing a mapping needs an allocator. Huge pages can disappoint on a virtual machine: in
one profile, clearing them took 53%, probably because the host had to back them first.

**(c)** Terms are hashed through 64 KiB, where each chunk was spelt out in 600 KB of new memory. Ids are copied at a fixed width, varints are read a word at a time, and the rows
that reach a column are found again only where an id ends.

**The profile afterwards,** of 1.09 s: unpacking terms 24%, the index about 23%, BLAKE3 13%, spelling terms out 7%, and the kernel's copying and clearing 3%.

## A real replica

`scripts/bench-cold` on a quiet machine with 32 cores, three runs of each in turn. Release 0.4.0 had the new ids patched into its `synth`. Phases count from the start of the restore.

| | restore, 0.4.0 | now | restart, 0.4.0 | now |
| --- | --- | --- | --- | --- |
| fetched, unpacked and hashed, s | 0.49–0.54 | 0.29–0.31 | 0.54–0.64 | 0.27–0.31 |
| joined and verified | 0.56–0.61 | 0.31–0.33 | | |
| indexed | 0.71–0.81 | 0.42–0.46 | 0.70–0.80 | 0.43–0.47 |
| the whole of `cluster up` | 3.66–3.94 | 2.96–3.28 | 0.78–0.91 | 0.49–0.53 |
| peak by then, MiB | 939–953 | 1,255–1,257 | 631–632 | 774–782 |

On the busy machine one restore of three was slower than before, at 1.07 s against 0.87 to 1.00.

In the same quiet runs, seven replicas at their peak took 1.01 to 1.05 million payments a second for 3 s, against 0.72 to 0.79. The largest needed up to 681 MiB, against 369. That
compares whole releases, and not (a) alone.

## What is left

1. **Index while fetching.** It is 0.10 to 0.16 s of the 0.45, and begins when all else has ended (`restore/src/replay.rs`). Hash the ids where `FullTerms::decode` and `Piece::decode`
   have them in cache, and fill the tables meanwhile. The index must be dropped if the digest fails.
2. **50 bytes an account.** It is 58.5: 23.5 of id, 3 for its product, 4 for its start, 12 in the index, and 8 for each of the executor's and the sealer's balances. A snapshot that is being
   written or seeded adds 8. Half a byte for each digit saves 10 (`books/src/state/terms.rs`), but `Terms::id` then lends no slice. Slots of 4 bytes save 6
   (`executor/table.rs`), but growing a table must then read its ids. With both it is 42.5, or 50.5.
3. **Stage everything before the approvals.** `node/src/replica/recovering/prefetch.rs` already restores the state after a dry run. `rehearse_from` in `search.rs` may restore a second time, and should
   wait for that one. Fetch the id filters there too (`ids/src/filter.rs`), write the first snapshot's terms, which are four fifths of its 463 MB and never change, and give `Progress` the bytes
   that the manifest names, for the time left. Only the open segment is then executed after the last approval.
4. **One fetch, from keepers and archive together.** `reader/src/spread.rs` divides reads among sources, so the early restore needs both in its `Sources`. At 125 MB/s only
   bytes count. An account costs 40 in this history, which is mostly openings. Snapshots and deltas hold terms plain, at 38 bytes. Pack both as `packed.rs` does.
5. **Seeding.** A replica that loads a snapshot for its mirrors now shares the terms with its own state, which should leave 8 bytes an account of the 38. That was not measured. An
   empty mirror is still held to 24 MB/s (`mirror/src/seeder/budget.rs`), and is sent plain terms.
6. **`synth` was not tuned.** It made this history in 22.5 s, and 0.4.0's in 30.0, once and side by side. Its executor's thread takes 32% of the samples and its sealer's 17%. The first opens accounts one by one; `Accounts::open_all` does it in bulk.
