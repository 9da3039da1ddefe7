# A recovery left a hole, or was refused, although a mirror held everything

**Found by** a model, testing recoveries with random disasters. In each case the archive had a gap or a bad file, or was gone, and a mirror ran.
The tests are in `field/mirrors/test_holes_and_mirrors.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A replica survived, far behind. The archive's backlog of 4,000 payments became a hole; with that replica off, it did not | mirrors were read for gaps only if no disk had served | a hole in the chosen history, however it shows, has every mirror that answered read once more, and the history chosen again |
| The same, with three mirrors that had restarted and led further than the one with the backlog | only the three furthest were read | the same |
| The dry run passed, and every run was refused as `ledger_damaged` behind its fence | the clean machines had fetched the log that began beyond the gap. They kept it by its holder and its end, though the holder had since found an earlier start | they ask the holder whether their copy still begins as its own does |
| The same, with one segment of the archive cut short | gaps went by names, and a rehearsal that failed otherwise was passed over | a segment of which the rehearsal finds no sound copy is a gap. A mirror bridges it, or the loss from there is offered |
| The archive was lost with the replicas, and a running mirror counted for nothing, though it had a snapshot from under a minute ago | it had deleted the log after that snapshot, since the archive had it | what follows its newest snapshot is kept |

Rot that the restore does not meet has [its own entry](rot-that-a-restore-skips.md).

**Cost.** A recovery from files whose history has a hole, even an old one, makes one more merge, of all mirrors. Each machine that fetched the
history ahead makes one more connection and call to its holder. Neither was timed. A mirror keeps up to a minute more of its log, and at most 512 MiB.
