# The pace of feeds of holds

## The problem

At 30,000 holds a second on a busy host, the p99 from hold to confirmation was 465 to 832 ms. In one run the feeds fell 15 s behind. The goal is 30 ms above the round trips.

## The profile

`perf` of three replicas and the banks, at 5,000 a second with a cut every 20,000 transactions, on a loaded machine. It includes the closing audit.

| threads | share |
| --- | --- |
| HTTPS, of nodes and banks | 45% |
| async workers, which run consensus | 41% |
| feeds, other reads and the index | 9% |
| sealing and snapshots | 4% |

Among the reads, copying and allocating took 8% each, and escaping JSON 5%. The first guess, that feeds lack processor time, was wrong for a quiet host. They wait.

## The roofline

- **Work.** 60,000 transactions a second are each listed for two banks. The two cores for reads allow 17 µs for each listing. The profile shows under 10 µs, with three indexes and the audit included.
- **Time.** A payment takes two commits and one confirmed read. A hold's commit took 14 ms at the median, and a feed waits half a round of 5 ms. So with these commits the median cannot go much below 31 ms. It is now 35.
- The p99 of one commit alone is 28 to 55 ms, with twelve nodes on one disk. No change to feeds can meet the goal there.

## What each change gains

`kedge bench holds --keepers 5`, on 32 cores with a quiet host, three times in turn. Each row adds one change, by switches in one build. Milliseconds to the confirmation.
The host was a little busy in the first run of "before". No hold expired in any run.

| 1 million accounts, 10 s | p50 | p99 | leader's cores | kept |
| --- | --- | --- | --- | --- |
| before | 54, 42, 42 | 274, 199, 227 | 4.97, 4.99, 4.92 | |
| 1. make only the leaves that a page lists | 43, 39, 43 | 215, 221, 243 | 5.03, 4.87, 4.92 | yes |
| 2. no proof of a cursor that was just given | 34, 35, 35 | 237, 251, 225 | 4.58, 4.58, 4.64 | yes |
| 3. read past a seal and a snapshot's writes | 34, 37, 36 | 72, 93, 77 | 4.56, 4.70, 4.71 | yes |
| 4. a budget for feeds of holds alone | 34, 35, 38 | 68, 72, 90 | 4.58, 4.57, 4.77 | no |

| 200 accounts, 20 s | p50 | p99 |
| --- | --- | --- |
| before | 62, 39, 40 | 340, 184, 195 |
| 1 and 2 | 40, 33, 32 | 200, 179, 157 |
| 1 to 4 | 37, 33, 33 | 89, 68, 76 |

1. Its gain is within the noise. It stays because pages and searches now choose leaves in one way.
2. Each page asked a second query, to prove that the ledger holds its cursor. That took another confirmation by a majority, a Merkle path and a signature. A replica now recalls its last 4,096 checkpoints.
   Any other cursor, and any at a mirror, is proved as before.
3. **This is most of the p99.** A segment is sealed every 3.3 s, and every read waits for it. The commit "Keep feeds going while a segment is sealed" could gain nothing, since the second query still waited.
   This trial is that commit, for feeds of holds only, with `Sealer::tend` also run under `slowly`.
   With it, seed 1 of `no_late_plan_or_change_of_nodes_undoes_another` failed: every keeper refused an approval "for version 12 of the directory, which is now at 11".
   It had only shifted the schedule onto [another bug](../bugs/a-plan-ahead-of-the-keepers.md), and stayed out until that was mended.
4. Its gain is within the noise. It was not tried beside heavy statements, where it should matter.

The third was measured again as it went in, together with [compressed blocks](packed-entries.md). No hold expired.

| 200 accounts, 20 s | p50 | p99 | longest |
| --- | --- | --- | --- |
| 1 and 2 | 42, 34, 37 | 315, 167, 195 | 573, 232, 293 |
| 1 to 3 | 36, 37, 34 | 77, 76, 66 | 124, 137, 115 |

## What remains

- The lag of seconds did not come back on a quiet host, even before these changes, so nothing shows that it is mended. A suspect: a feed that falls behind a seal reads and hashes the sealed segment for itself, so 14 feeds do that 14 times.
- Ten minutes, and 10 million accounts, were not run.
