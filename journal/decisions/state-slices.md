# Slices: the state rotates through the sealed segments

## The problem

A reopen from the oldest snapshot read every summary and every delta since: 32 s at 200 GB, and 205 s
at 69,000 segments. The newest evidence proves a state however it was put together, so the middle need
not be read if the recent segments hold enough. The rules are in `docs/formats/slices.md`, and the
figures in `docs/performance/snapshots.md`. Options below without figures were weighed on paper only.

## Where the rotation's own state lives

Every replica must seal the same bytes, so the cursor and the table must be recoverable.

- **In the state.** Snapshots, deltas and full replay would carry it for nothing. But the executor
  would have to keep it on the write path, and it sees no file offsets, so the table could not name a
  byte range.
- **Nowhere:** a part's turn as a function of the seqno. Elegant, but segments' names still have to be
  found, and slices cannot follow the bytes that parts really take.
- **In a manifest whose hash is in the evidence** (kept). It can hold offsets and hashes, so a restore
  reads no summary of the rotation. The price: a restore must get a manifest as well as a state, and
  segments after the last proven one go through the real sealer.

## Sizes

- Balances are zigzag varints, not the 8 bytes of their piece. That is a fixed encoding, unlike a
  compressor's. A rotation of 10 million accounts takes 23 to 32 segments; 80 MB would take 67.
- The allowance is counted in bytes. Counted in segments, a tiny last segment of an epoch could take a
  large part and leave a debt of hundreds of full segments.
- With 1 million accounts and 200 payments a segment, 2% would make a rotation of about 2,000 segments.
  The cap of 256 costs 22.8% there and gives 319 reads. A cap of 512 would save a third of those bytes
  and nearly double the reads; reads are what a reopen waits for.
- Naming all 256 segments in every manifest would take about 7 KB of each 61 KB segment. A manifest
  names 64 and reaches the rest through every 64th, at the cost of a second round of reads. It measured
  4.3 KB, the places of the terms included.
- Limits are sparse overrides, and the terms keep the limit that an account was opened with. Taking it
  out would save 8 of 37 bytes an account here, but the upgrade would rewrite every chunk of terms on
  the write path, and no piece of an older snapshot would stay current.

## What failed

- For a short while a restore took the manifest from the last segment unchecked. A replica with a
  corrupted balance had sealed a false one, took it again after rebuilding, and differed from its peers
  at every later cut. Four simulated stories caught it.
- The comparison of p99 with and without slices was spoilt: the host starved the three runs with slices
  2 to 9 times as much as those without. Even 200 accounts, whose slices are 24 KB, went from 7 to
  15 ms in one run and to 5.6 in another. At 10 million accounts the least disturbed run was 1.6 ms
  above the run before it, so a small cost is not ruled out: a seal now syncs 1.2 MB more beside the log.

## The spoilt comparison

A later one on a quiet machine is in `docs/performance/snapshots.md`.

These are milliseconds in three alternating runs of
`kedge bench payments --batch 1 --seconds 21` at 30,000 a second, against a build that writes no slices,
on 16 cores for each cluster. The runs with slices waited 168, 101 and 36 core-seconds for the host's
processors, and those without about 19 each.

| accounts | replicas | traffic | without slices | with slices |
| --- | --- | --- | --- | --- |
| 200 | 3 | Zipf | 7.0, 11.5, 7.2 | 15.0, 9.0, 5.6 |
| 200 | 3 | uniform | 7.0, 8.5, 7.4 | 15.0, 8.7, 5.9 |
| 10 million | 3 | Zipf | 8.3, 6.7, 6.6 | 13.6, 15.3, 8.2 |
| 10 million | 3 | uniform | 8.5, 6.6, 7.1 | 16.5, 14.9, 8.7 |
| 50 million | 1 | Zipf | 4.6, 6.9, 4.1 | 5.5, 5.2, 9.6 |
| 50 million | 1 | uniform | 4.5, 6.9, 4.0 | 4.2, 5.1, 9.6 |
