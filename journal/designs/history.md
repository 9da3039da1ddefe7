# Reading and keeping history

In the crate `history`, `History` answers reads of old transactions, and `Maintenance` keeps their files
whole. [archive.md](archive.md) is the operator's view.

## Reading

A `History` is a view at one committed size: the unsealed end in memory, then sealed segments on the disk,
in the archive and on peers. Its one trusted value is the tree where they end, from which
[the reader](reader.md) proves all else. A page stops after examining 64 MiB.

Two things in a segment are under no signature:

- **Which stripes concern a bank.** A page skips stripes only in the last 32,768 segments that the
  replica has sealed or checked since it started.
- **Raft indexes and memberships.** A leader sends a lagging follower only segments that it sealed
  itself since it started. Otherwise the follower restores from a snapshot.

## The budget

Reads of history, feeds, the index, refills and the scrub run on threads of low priority. While
payments flow they share a quarter of the cores, one at least and two at most: each pauses until the
processor time that it used is paid for (`budget.rs`). Waiting for a disk costs nothing. Checks of segments get what reads leave, and an eighth more. Uploads,
checkpoints and the list of recoveries are exempt, and so is the refill of a follower that a majority can do without.

Links are shared by delay (`bandwidth.rs`). Bulk transfers go in short reads, under a window for each source that shrinks once they
queue for 8 ms, or for 25 ms while no payment flows. It never falls below 4 MB/s. Checks and refills keep to that least while the node fetches
runs of ids, reads back segments to drop them, or uploads a snapshot. Uploads of new segments, and reads for callers, are not held back.

## Keeping

Maintenance keeps nothing for each segment. All that it knows, and each job, is a set of seqnos, which for
a whole history is one range. The note `verified` holds these:

| set | segments that |
| --- | --- |
| `disk.verified` | were read and verified on this disk |
| `archive.archived` | some replica verified in the archive, so that they need no upload |
| `archive.leaned_on` | stand in for the disk's: this replica verified them there, or a peer did while it watched |
| `scrub.left` | this pass has yet to check |

Workers step on threads of their own, so one that hangs holds up neither the others nor a fence.

| worker | jobs, most urgent first |
| --- | --- |
| `disk` | read back what was just sealed; list; check copies that failed a read; verify or fetch what is missing; scrub |
| `lookout` | look at the marker, and for another history |
| `upload` | upload the newest segments; then unsealed entries |
| `archive` | a snapshot; list; copies that failed a read; drops; copies to lean on; older segments; copies that the listing shows to be new or changed; scrub |

Replicas ask each other for their `Holdings` once a second. From those come whose turn it is to upload,
where each begins a shared job, whom to fetch from, and what an emptied replica must know of the archive.

A whole check covers the checksums, every leaf, the index, the head, the delta, the manifest and each
block's signature. It executes nothing; `kedge audit` does.

### The note

At a start it is believed only if it is this replica's, the disk counts for this identity or the last one that it saw, and its tree is a
prefix of the committed one. If the disk has a gap, the archive or a peer proves that. A drop is noted, with the newest upload, before it is made. The note also holds how the disk
arrived, from which `rules::history::may_say_open` decides:

| arrival | how it is known | `open` once |
| --- | --- | --- |
| `Whole` | none of the below | it serves |
| `Behind` | a listing lacks a sealed segment for which the archive does not stand in | its history is complete; or every member lacks the rest too, and it has copied any files of that part which they hold and nobody can prove |
| `Emptied` | it did not count when the engine started | the same; but not while one of those files is damaged, or the archive is out of reach or known to hold more |

A listing goes by names. Where two claim the same seqnos, as after a loss, only the one that the tree proves counts.

The model finds history lost without any one of that rule's four safeguards.

### Unsealed entries

The *n*th [file](../../docs/formats/unsealed.md) of a segment starts where file *n* − lowbit(*n*) ended, so about
log₂ *n* cover it. An empty one follows each upload of sealed segments, so the first name in `unsealed/`
shows how far the archive reaches.

A replica that claims a reach watches every file that it rests on, a peer's too: its length at each look
and after each upload, and its bytes at 32 KiB a second. If one fails, it withdraws the claim.

Each replica counts how long every transaction has waited for the archive (`arrears.rs`), apart from the workers, which may
hang. That age makes an upload due, and past 15 s raises the alarm. Older segments that a listing shows, and nobody has
verified yet, are not counted.

Only committed entries go to `unsealed/`. So if that first file differs from a replica's own history, or lies
beyond it after a majority has confirmed its commit point, another history shares the archive. The replica
notes that in `kedge-archive-conflict`, which alarms both sides until the marker's generation changes. An idle
replica judges in the same way the [files beneath the first](../../docs/formats/unsealed.md) that a reader would look at.
