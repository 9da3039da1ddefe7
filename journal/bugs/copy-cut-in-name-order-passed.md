# A copy of a backup that was cut in the order of its names passed the drill

**Found by** a model, testing the operator's tools.

**How it showed.** `tar --sort=name` was cut in the open segment. The drill passed at seqno 2,410 of 2,910, with only `log_torn`. Cut
before `snapshots/`, it passed with no warning.

**Cause.** Only `reach` showed a cut, and it sorts after `ledger/`. A folder without it must pass, since the first release's backups were
made with `cp`. Nothing named the snapshots.

**Fix.** A backup has the note `contents`, which sorts first. A copy with it must have `reach`, and the newest snapshot with every piece.
By reading, a failed read of a full open segment also passed for its absence, which turned off the check for a missing next one.

**Limit.** A copy that is cut before both notes, in some other order, is refused if its log is torn. Otherwise its files are just those of a
backup made with `cp`, so it passes with a warning. Refusing every such copy of a later format was not tried.

**Test.** `test_a_copy_that_is_cut_short_in_the_order_of_its_names_fails_the_drill`.
