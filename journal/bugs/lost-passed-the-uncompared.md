# `kedge lost` passed what nobody had compared

**Found by** models that suspected the first two, and the model that fixed them. Each was then shown on real processes, after a rollback of every other disk.

| how it showed | cause | fix |
| --- | --- | --- |
| A restarted mirror held 510 lost payments, and the command exited 0, whether the replica ran or not | The note `uncompared` named a mirror's own files only after five unanswered questions. And the file being fed is compared only by the feed, which brings nothing while nobody pays | The note names all of them from the start, and whenever the books begin afresh, until they are compared and the feed has reached the log's end |
| A replica that a recovery left out listed 250 of 1,000, and did not say "may not be all". The ledger lacked the segment that it asked about | What was not answered counts as held. The branch's note says that it is not exact, but that only made its rows `may_be_kept` | Such a branch is named as a doubt |
| A mirror had 510 lost payments before a gap, which the replica could not compare. After a recovery the command exited 0 | For an ended identity the question was asked once, and the files were moved aside whatever came of it | It is asked as often as the others. If it stays open, `set-aside/uncompared` makes the command exit 1 |
| A mirror ran throughout, and the command exited 0 | A commit point that contradicts its books only raised an alarm | With that alarm, the note names all of its files |

**Cost.** Two small synced notes each time that a mirror starts or begins from a snapshot. The command exits 1 for a second or two then, and for as long as the mirror reaches no
replica. The third doubt lasts, since files that were moved aside are not asked about again.

A running mirror learns of a rollback at its next read or check, which comes about every ten seconds. A stopped one knows nothing of it, and needs `--after`.

**Tests.** `test_a_restarted_mirror_does_not_pass_a_log_that_it_has_not_compared`, `test_a_list_that_an_open_question_cut_short_says_so`,
`test_a_recovery_does_not_settle_what_nobody_could_compare` and `test_a_mirror_that_ran_throughout_does_not_pass_what_a_rollback_took`. Each fails without its fix.

**A race in a test's set-up.** `test_a_mirror_lists_what_a_rollback_took_although_the_link_ends_beyond_it` failed once on a busy machine. A mirror that starts before the
recovery's own snapshot is published takes the one before. It then finds a fork and sets its log aside, and the command exits 1 and asks for `--after`. Started early on
purpose, it did so in 14 runs of 15. The test now waits for that snapshot.

## What an attack on this found

**Found by** a model, testing these fixes.

**A regression.** A mirror that restarted on a nearly full disk never trimmed its log. It had to rewrite its note before the log counted as reconciled, a full disk took no note, and
only a reconciled log is trimmed. Now a refused note is tried again each second, and holds trimming up only if a replica has left a question open, as before.
`test_a_mirror_that_restarts_on_a_nearly_full_disk_trims_its_log` shows it.

**Two that are open,** with no fix tried. `field/mirrors/test_mirror_notes.py` has both as expected failures.

- A parent's feed counts as a comparison, though no replica has confirmed it. The note should be cleared only after a barrier.
- Nothing clears `set-aside/uncompared`, so a mirror that gave up while the archive was away is never passed. That came with this fix, which stays, since a false pass gets a disk wiped.

A model that attacked that mend found that it swallowed the refusal, so a full mirror raised no alarm. It is reported again; only that model's script shows this. The same script found that
a wholly full mirror is passed, since a missing note counts as compared. That is open, with no fix tried, and has an expected failure in the same file.
