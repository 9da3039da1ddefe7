# A full replay refused a backup whose newest snapshot had rotted

**Found by** a model, testing the fixes to archiving.

**How it showed.** No drill passed on such a backup, though its log was whole. After a disaster it cannot be copied again.

**Cause.** The check for a copy that is cut short wanted the snapshot, whatever the drill used.

**Fix.** With `--full-replay` that is a warning, `copy_damaged`. The refusal of any other drill names that option. A copy without `reach`
is still refused.

**Cost.** None.

**Test.** `test_a_copy_that_is_cut_short_in_the_order_of_its_names_fails_the_drill`.
