# Finding the ledger's end

A [restore](restore.md) starts from a tail. None of the three ways to find one writes.

| function | for | finds |
| --- | --- | --- |
| `own_log` | a replica's start, `sidecars` | The anchor's open segments on one disk. It refuses a damaged log, one that ends before the `reach` note, and a stale anchor. |
| `intact_log` | a fenced replica's report | The same, with no look at other identities' files. |
| `furthest` | the last resort; `rehearse`, `audit`, `inspect` | The furthest history that the anchor signed, on any disks and archives. |

## The furthest history

1. Each source offers its open segments, its newest [unsealed files](../../docs/formats/unsealed.md), and the last sealed segment of
   any branch that leads beyond those, also where a successor's segments follow it. The four newest open segments that lie before its log are offered too, since they may be another history's. An archive also offers an [unconfirmed end](../../docs/formats/unsealed.md#unconfirmed-ends), and the runs that replicas have noted as a rival's. What the process has verified already is not read again.
2. Each offer is cut back to the blocks that the anchor [signed](#what-nobody-signed).
3. Each log is lengthened backwards by the others, until it follows a sealed segment. If unsealed files never do, the restore decides
   whether a snapshot makes up for that.
4. `rules::histories` ranks the rest: the best holds the highest signed commit point, and then has the greatest
   signed term and size.
5. Histories that conflict beyond what an election explains are *forks*. Disks win over the archive.
   Bisection by roots finds where they part, and a loss is recorded from there.

With a `gap`, which a recovery names after a failed restore, whatever still begins beyond it is left out. A segment that is damaged or lost gives way to the sealed one before.

The search also reports what the archive shows beyond the history found: the signed end of each run that is damaged, does not follow on or lies beyond a hole.

A replica asks a bucket at once for all that its last search asked, so a repeated search is one round trip. It remembers
no answers. `KEDGE_LOG=info,kedge_store::archive=debug` logs each request and its time.

A source is *unread* if any request to it failed, or if it is an archive without this ledger's marker both before and
after the search. Other faults become warnings; the offline commands refuse if no other source made up for one.

## What nobody signed

Anyone who can write to a copy can change these, and make its checksums right.

| field | what a recovery does |
| --- | --- |
| a membership | takes the replicas from the restored directory. Only a disk that counts keeps its own |
| a block's `closes` | derives it by executing the block |
| a head's format | takes the state's. Formats 1 to 3 stand as they are found, since earlier releases sealed them so |
| the term of a block's entry | cuts the copy before it, unless it is the signed one. In an ended epoch's sealed segments no term is judged |
| a head's link | drops the copy, unless its identity signed it |
| blank entries, and a head's `previous` and `earlier` | seals them as they are. An audit accepts a head that evidence covers |

The machine that found a history executes it before the fence. If that fails, as when recorded evidence does not match, it notes the copy as *refuted*.
The command then searches again, and that copy is cut where it failed, with a warning. If no other goes further, the loss begins there.

## Later identities

Anyone can mint a key and endorse an old one, so such files can only cause a refusal, which names the file.

| the file | result |
| --- | --- |
| is another ledger's, or has never elected a leader | ignored |
| lacks its own key's endorsement, or stands alone on a disk whose `reach` note names the anchor | warning `stray_file` |
| is damaged, and no such note is there | `ledger_damaged`, for that source only |
| is on a branch that `--supersede` names, that the anchor's line left by accepting a loss, or that it outlived | warning `history_diverged`; a fork if it parts from the anchor's own epoch |
| is the first open segment of an import of a service with several voters, and holds no payment | warning `history_diverged` |
| anything else | `stale_identity` |

A run of an identity that is neither later nor an ancestor is a fork, if it ends at a later time than the anchor's history.

[The journal](../decisions/histories-by-roots.md) has the reasons.

## A disputed archive

Replicas note another history's runs in `kedge-archive-conflict`, with where their own ledger ended. A clone notes the real
service's runs just as that notes the clone's, so the note alone does not say which is real.

| the archive's best history | a recovery takes |
| --- | --- |
| lacks a noted run | that history; the run is a fork until `kedge archive init` |
| holds them, and so does a disk that served | that history |
| holds them, and those sources end sooner | theirs; the archive's is a fork |
| holds them, and there are only backups | that history, with a warning. Until `kedge archive init`, the loss begins where the noting side ended, and `--floor` takes that side |

## Limits

- Any other planted successor is just what the operators would make by an import, or root when every key is lost. In the
  archive, or in a backup with no `reach` note, it must be moved away by hand.
- A log that was cut between two entries looks whole, unless a note, a snapshot or a receipt shows otherwise.
- A clone that only goes on from where the real history ends is no fork, and a shorter rival is not looked for,
  unless replicas have noted the conflict.
