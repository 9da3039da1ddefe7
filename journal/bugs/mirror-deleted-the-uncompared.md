# A mirror deleted lost payments that it had not compared

**Found by** a model reading the mirror (the first), and by the model that fixed it (the others). Each was then shown on real processes.

**How it showed.** Every replica's disk and the archive were rolled back, and a mirror alone had some acknowledged payments. It later deleted
them as archived, since the archive had others at the same seqnos.

| when | left | cause | fix |
| --- | --- | --- | --- |
| The replicas could not read the segment to compare for five seconds, with or without a recovery since | 0 of 510 | Five unanswered tries counted as an answer | The files in question are never deleted, and are in the note `uncompared`, so `kedge lost` exits 1. The mirror asks on |
| The mirror ran on, cut off, and came back from a snapshot | 0 of 510 | It compared only after a start or a recovery | It does whenever its books begin afresh |
| The mirror was fed an entry that contradicted its log, after its first comparison | 750 of 3,500 | Only that file was set aside. The next ones had names that no new file took | A fork has it compare again, and it deletes nothing from the file that it is being fed on |
| The mirror ran on, and the other history's next block fitted the end of its log. A model attacking these fixes found it | 0 of 500 | A block is logged before it is executed. It made the file end in a root that the ledger holds, and brought that history's word on the archive | The first new block of each run must give its signed root before anything is logged |

A flag said whether the log had been compared. It is now a count of doubts, so a comparison that began before a doubt does not settle it.

**Considered.** Deleting nothing until all is answered is simpler, but a hole in the history lasts for ever, and the disk would fill.

**Cost.** Files that no replica can compare stay, outside the bound on the log, and cost a question a minute. At first it was one a second; a model showed that
three mirrors then kept a bank from any proof out of a slow archive. A mirror hashes the first block of each run twice. A mirror reads its log once
more each time that it begins from a snapshot.

**Tests.** `field/mirrors/test_mirror_keeps_lost.py`; all five failed first. The pause has `a_question_that_stays_open_is_asked_about_once_a_minute`.
