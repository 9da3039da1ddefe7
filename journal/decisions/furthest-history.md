# Finding the end of the ledger in untidy files

## The problem

Version 0.1.0 took the ledger's end from one place: the open segments of the certificate's identity, on one
disk. Field cases on real processes showed what that missed.

- With every disk lost, a backup from before the last recovery and a complete archive, the newest
  certificate got `unknown_identity`.
- Backups piled into one folder keep old open segments. The reader began at the oldest, found that the next
  did not follow, and offered to accept the loss of everything after it.
- One planted head with a later epoch gave `stale_identity`, which told the operator to find another certificate.
- `audit` called a ledger sound that had half an open segment, or ended before its own snapshots.

## Where the archive keeps unsealed entries

| option | why not, or why |
| --- | --- |
| Overwrite a copy of the open segment | Bytes grow with the square of a segment's age, a bucket with Object Lock keeps every version, and a slow uploader can put an older copy over a newer one. |
| A pointer file to the newest upload | The same race, and one more file that can lie. |
| A folder for each identity | Sources list files, not folders, so a later identity could not be seen, and a certificate that was reissued does not say its epoch. This was the first proposal. |
| Immutable runs in one folder, with names that count down | Chosen. Object stores list only upwards, so the first page holds the newest epoch and its newest entries. |

At full load no entry waits long enough to be uploaded unsealed, so the newest run could be hours old, and
the segments after it many pages. An empty run after each sealed upload bounds that. It also carries the next
head, whose membership cannot be had from a summary. An archive from 0.1.0 has no runs, and costs one whole
listing if it is the only source.

Finding the end in a folder archive took 6 requests with 37 sealed segments, and 6 with 704
(`finding_the_end_takes_few_reads_however_many_segments_there_are`). Times were not measured.

## Ranking

Histories rank by the signed term and size of their last block. A log with no block takes the rank of the
sealed segment before it, so that segment must be there. Ranking it by its head would let one planted file win
and then fail.

Runs whose preceding segment never arrived are dropped with a warning. A disk's log is not, since a snapshot
may be all that it needs.

A fault is kept with what would make up for it: a seqno to reach, or a segment to find sealed. A drill
refuses on any fault that nothing made up for. A recovery that accepts a loss shows it as a warning.

## A planted successor

Anyone who can read the ledger can mint a key, endorse the true end and sign an opening. No check of the file
tells that from a real successor, and passing over a real one drops its payments. So:

- A head whose own endorsement does not verify is ignored.
- A node writes `reach` before it takes an entry under an identity. Where that note names the certificate's
  identity, one lone file of a later identity is ignored, with a warning.
- That rule at first forgot the moment after a recovery: the note still names the parent, and the planted file
  looks like a rival that opened first. An ancestor's note now serves an identity that has yet to open.
- Otherwise the refusal stands, and names the file.

We considered ignoring a lone file that joins no sealed segment even without the note. A cut backup of a real
successor looks the same, so we did not.

## Torn ends in an audit

A power cut and an interrupted copy leave the same bytes. A drill goes on with a warning, as a node does. An
audit fails, because a halved file must not pass and a node mends its own at its next start. It reads the file
again first, since a running node's last write may be under way. In an earlier epoch's file, a tear beyond the
endorsed end is passed: nothing that the ledger kept was there.

A cut between two entries cannot be seen at all. That is why `kedge backup` notes the log's last seqno, and why
an audit says so when no note vouches for the end.

## Several certificates in one file

0.1.0 took the first, so appending the new certificate gave `stale_identity`. Refusing every such file would
break those that began with the right one. Certificates already name their ledger and epoch, so the newest of
one ledger is taken and the others are dropped from the text that TLS is given. Any other mix is refused.

## Backups beside a running node

The first version copied snapshots and then the log, and only warned of a gap. Under a disk budget the node may
drop the segments after a snapshot meanwhile, which would leave a backup that no recovery can use. It now checks
by names that genesis or a snapshot leads to its log, before it replaces anything, and starts over if none does.

We also considered writing `reach` first, so that an interrupted run is known as one. That makes yesterday's good
backup look cut for the whole of today's run, so the note follows the log.
