# Telling histories apart, and unread sources from empty ones

## The problem

Aimed cases on real processes broke the search for the ledger's end in four ways.

- An unmounted archive, a mistyped prefix or a second of `SlowDown` read as empty. The refusal advised a loss that dropped
  41,000 archived payments.
- Cloned replicas that shared the archive had a higher term and size, and beat a real disk.
- A dead branch with a higher epoch made the newest certificate stale.
- A loss was recorded at the end of the chosen log, although another branch had parted long before.

All four compared numbers that a clone or a rolled-back service shares with the real one.

## Unread

| option | why or why not |
| --- | --- |
| Pass each error up from where it arises | The search drops errors on purpose in a dozen places, since a bad file must not block it. One missed place brings the fault back. |
| Wrap each source, and note any failure but "not found" | Chosen. No caller can swallow it. |

A folder that is not mounted fails nothing, so an archive must also bear its marker, before and after the search.
An archive of 0.1.0 has files and no marker: the offline commands go on with a warning.

## Ranking

The best history holds the highest signed commit point. By block headers alone that follows from term and size, if Raft's
invariants held. It matters for a mirror, whose commit point is signed apart from its blocks.

The first rule called a deposed leader's tail explained only if its term was lower than the winner's. In Raft's Figure 8 it is
higher, and that would have recorded a loss of what was never committed. Now the terms need only differ.

Where commit points contradict each other nothing in the files says which is real, so the order of the sources decides, and
the fork is reported. A comparison that cannot be read counts as agreement, or one lost segment would make two copies of
a history look like two. In the bisection it counts as a difference, which records the loss too early and never too late.

## Abandoned branches

Ignoring every later epoch that does not descend from the anchor was the first idea. It lets an operator who picks the dead
branch's certificate drop the live one in silence, and does nothing for a clone that ran a recovery. So a branch is abandoned if
the anchor's line accepted a loss where they part and it did not; else if the disk ran the anchor last; else if the anchor has
the later transaction. Clocks only choose between a refusal and a warning, and times never fall along a history.

## Reading it once

With 30 to 45 MB of runs in the archive, every search read and verified them all: 2.2 to 3.9 s, several times in each recovery,
so that two lost sites took 10 s. The first runs had missed this, because a segment had just been sealed.

A cache of runs by name would still read them once on a machine that holds the same entries in memory. Instead the search is given
the logs that the process has verified. A file whose last block is among them costs a read of its end, and a longer one is read from
that block on. Any mismatch falls back to the whole read, which is how a fork still shows.

## A backup from before the recovery

With no archive, the new certificate proves nothing in such a backup. Falling back to the replaced certificate would rest on a
retired key's signature alone, so that stays the operator's choice. The command keeps the opening and up to 48 MB of the last
segments beside the certificate, which join any backup that is that recent.
