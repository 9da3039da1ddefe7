# `inspect` said nothing of a backup that was not whole

**Found by** a model, testing the operator's tools.

**How it showed.** A copy without `snapshots/` or `reach` got neither a refusal nor a warning, though `rehearse` refused it. The runbook files that page as the record of a drill.

**Cause.** Only `rehearse` checked a copy against the list of its contents.

**Fix.** `inspect` makes the same check, and gives its result as a warning. It is no refusal there, since a recovery does take such a copy.

**Cost.** `inspect` reads every segment of a backup.

**Test.** `test_a_copy_that_is_cut_short_in_the_order_of_its_names_fails_the_drill`.
