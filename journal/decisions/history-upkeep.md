# Upkeep of history that claims only what it has read

## The problem

Three losses were reproduced on release 0.1.0, with default settings:

- Seven disks were emptied 3, 3 and 1 at a time, waiting for `open`. Of 12,000 payments in 600
  segments, 8,500 ended up on no replica: a replica said `open` with only a snapshot.
- A bit was flipped in each archived segment, and the service recovered onto new machines. All said
  `history_complete`, because a name in a listing counted as a copy. 11,600 of 12,000 were lost.
- Under a budget, an unmounted archive folder was made afresh, and the real copies dropped into it.

Maintenance also kept a record for each segment, read every summary again at each start before it
uploaded anything, and searched all records at each step. So the scrub was quadratic: 330 segments a
second at 5,000, and 7 at 210,000.

## What is remembered

| option | verdict |
| --- | --- |
| A record for each segment, saved in a file | Not built: memory and the note grow with the ledger. |
| One cursor, "verified up to here" | Not built: one bad segment, a refill or a budget each make holes. |
| Sets of seqno ranges | Chosen. A whole history is one range, and every job is a difference of two sets. |

## Whose word counts for the archive

If each replica reads each archived segment back, the archive serves seven times the ledger. If each
takes its peers' word, the second loss returns: the old machines had verified those copies before
the bits were flipped. So there are two sets. A peer's word stops further uploads and feeds
`unarchived`; only a replica's own read lets the archive stand in for its disk. The price is that an
emptied replica under a budget reads the whole archive once before it says `open`.

## A restart must not begin again, yet must notice tampering

0.1.0 scrubbed everything at each start, which is how damage to a stopped replica was found. A note
that is simply believed would say `history_complete` of deleted files. Each start now takes the scrub
a bounded step further (1,024 segments or 256 MiB) before it claims anything, and a fault there makes
the whole scrub due. A small ledger is thus checked whole, as before. In a large one, a file removed
from the middle is found only by a read or by the daily scrub.

## An archive that has gone backwards

| option | verdict |
| --- | --- |
| The marker holds how far the archive reaches | Not built: two uploaders can overwrite it out of order, which looks like a rollback, and under Object Lock each write is a version kept for years. |
| The newest segment must be there | Not built: one deleted file would stop all uploads until an operator came. |
| The newest segment or the newest run must be there | Chosen. A rollback takes both; losing one is damage, and is repaired. |

## `open`

Making an emptied replica wait to vote would have cost availability for hours at 3 TB. Only the word
waits. The model showed that each of four parts is needed: emptied disks wait; so do rolled-back
ones, which still count; the debt survives a restart; and a peer's silence does not mean that it
lacks the segment.

## Figures

All are from a 32-core machine whose load stood at 90 to 145 from other jobs, so times are rough and
processor time is the better guide. `docs/performance/history.md` has the tables.

The scrub is linear: 1.23 ms of processor time for each segment, on the disk and in the archive,
at 10,040 segments and at 64,854, and 1.40 ms at 407,447. Its effect on payments' p99.9 was not
measured, nor a refill's: at that load the tail belongs to the other jobs.

Refilling 1.5 GB on four replicas, three runs each:

| | MB/s |
| --- | --- |
| 0.1.0: one peer, one segment at a time, resting half of the time | 55 to 71 |
| all followers at once, eight segments in flight, no rest, synced steps of 512 KiB | 143 to 200 |
| the same with steps that grow to take 5 ms | 182 to 241 |

On that disk `dd` wrote 281 MB/s in synced steps of 512 KiB, 596 MB/s in steps of 4 MiB, and 1.5 GB/s
with one sync, which is why the steps now grow. The last two rows overlap, so with the processors so
busy that gain is not established.

## What I got wrong

- **`history_complete` before catching up.** An emptied replica had its history before the
  leader vouched for it. A test that went on to the next disk at that word closed the service.
- **Fetching from a refused archive without limit.** Under a budget, a replica whose archive had gone
  backwards fetched everything back, which at 3 TB fills the disk. It now stops at the budget.
- **Taking a gap for damage.** One failed read of a summary can leave all the rest of a walk unproved,
  and the scrub struck that off on every replica. Now a gap must last, while the archive answers.
- **A snapshot's pieces one at a time,** five requests each. With 1,250 pieces and a restart every
  20 s, an archive on S3 still had no snapshot after a minute. They now go 32 at once.
- **A new note made a pass due at once,** so everything was read twice: the figures above include that
  second pass. Verifying for the first time now counts as the first pass.
- **The first story for the waves lost nothing without the rule,** because a simulated refill is
  quicker than being cleared. It now keeps one segment out of reach for a second.

## A follower whose entries the leader cannot read

openraft stops at any error from the log reader, and sends an empty message for an empty answer. Telling
the follower to restore was not enough, by the library's source: the leader's progress for it would
stay before the bad segment. So the leader builds an empty snapshot at the last cut and purges up to
that segment, and the library's own path for purged entries takes over. The snapshot ends at a cut,
not at the applied entry, because a restore is only sure to bring a follower that far.
