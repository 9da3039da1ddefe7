# Keepers that were restored from backups forgot their fence

**Found by** a model, testing keepers. Three keepers had recorded a successor. Two of their data directories were put back, with the same log and no fence. They woke
each other with the other two, the old identity acknowledged a payment, and the rerun of the recovery dropped it as lossless.

**Cause.** The pledge beside the key showed only the log's end, so neither knew of its rollback.

**Fix.** The note has a revision, which rises with each change of the fence or the record. The pledge has it too before any answer shows the change. A note that is
behind its pledge is a loss, like a log that was cut. The ballot alone would not do, since a record or a withdrawal can come without a higher one.

**Cost.** One more sync at each keeper for the fence, and one for the record, on a recovery's path; not measured.

**Test.** `field/keepers/test_forgotten_fences.py`.
